package llhls

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

func packageChunks(t *testing.T, chunks []protocol.Chunk, sequence hls.Sequence) []segment {
	return runPackager(t, newPackager([]hls.RecentSegment{{Mark: chunks[0].ChunkHeader, Sequence: sequence}}), chunks)
}

func runPackager(t *testing.T, p *packager, chunks []protocol.Chunk) []segment {
	for _, frame := range mediatest.Demultiplex(t, chunks...) {
		require.NoError(t, p.addFrame(&frame))
	}
	p.finish(true)
	require.Zero(t, p.mainBytes+p.audio.byteCount)
	return p.segments
}

func TestSegmentsHaveEveryFrameWhereverANodeStarts(t *testing.T) {
	for _, name := range []string{
		"regular", "video-only", "audio-only", "h265-open-gop", "two-audio-tracks", "constant-mux-rate", "timestamp-wrap", "jump-ahead-in-gop", "frame-in-three-pes", "m2ts",
	} {
		t.Run(name, func(t *testing.T) {
			if name != "regular" {
				testenv.SkipSlowTest(t)
			}
			t.Parallel()
			input := mediatest.Samples[name].Encode(t)
			chunks := mediatest.SplitLog(t, input)
			segments := packageChunks(t, chunks, hls.Sequence{})
			require.Len(t, segments, mediatest.Samples[name].SegmentCount)
			file := slices.Clone(segments[0].init.data)
			for index, listed := range segments {
				require.True(t, listed.parts[0].isIndependent)
				for _, next := range listed.parts {
					require.LessOrEqual(t, next.duration, mpegts.ConvertTicks(partTargetTicks))
					file = append(file, next.data...)
				}
				start := slices.IndexFunc(chunks, func(chunk protocol.Chunk) bool { return chunk.Offset == listed.Mark.Offset })
				var duration time.Duration
				for lateIndex, actual := range packageChunks(t, chunks[start:], listed.Sequence) {
					if expected := segments[index+lateIndex]; duration >= mpegts.ConvertTicks(maxAudioIntervalTicks) {
						require.Equal(t, []any{expected.describeFile(PartFile, 0), expected.init, expected.parts}, []any{actual.describeFile(PartFile, 0), actual.init, actual.parts})
					}
					duration += actual.duration.Round(time.Millisecond)
				}
			}
			expected, actual := mediatest.HashDecodedFrames(t, input), mediatest.HashDecodedFrames(t, file)
			expected = expected[:min(len(expected), 2)]
			if segments[len(segments)-1].Discontinuity > 0 { // Silence completes the first timeline, and changes the decoding of the next frame.
				requireStoredAudio(t, chunks, segments)
				expected, actual = expected[:1], actual[:1]
			}
			require.Equal(t, expected, actual)
		})
	}
}

// A packager without an earlier audio format is that of a node which finds the earlier audio trimmed.
func TestURLHasTheSameBytesWhereverANodeStarts(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, name := range []string{"audio-pauses", "late-declared-audio", "late-undeclared-audio", "video-pauses"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			chunks := mediatest.SplitLog(t, mediatest.Samples[name].Encode(t), mediatest.Samples["regular"].Encode(t))
			var playlists []*Playlist
			for _, listed := range packageChunks(t, chunks, hls.Sequence{}) {
				start := slices.IndexFunc(chunks, func(chunk protocol.Chunk) bool { return chunk.Offset == listed.Mark.Offset })
				segments := packageChunks(t, chunks[start:], listed.Sequence)
				playlists = append(playlists, &Playlist{segments: segments, served: segments, isEnded: true})
			}
			sharedCount := 0
			for _, source := range playlists {
				for _, fileName := range fileNamePatternInText.FindAllString(formatPlaylist(source), -1) {
					file, found := ParseFile(fileName)
					require.True(t, found, fileName)
					expected, _ := source.findFile(file)
					require.NotEmpty(t, expected, fileName)
					for _, other := range playlists {
						actual, _ := other.findFile(file)
						if other != source && actual != nil {
							require.True(t, bytes.Equal(slices.Concat(expected...), slices.Concat(actual...)), "two nodes serve different bytes for %s", fileName)
							sharedCount++
						}
					}
				}
			}
			require.Greater(t, sharedCount, 10)
		})
	}
}

func TestPlaylistMarksANewSessionAndItsFormat(t *testing.T) {
	segments := packageChunks(t, mediatest.SplitLog(t, mediatest.Samples["regular"].Encode(t), mediatest.Samples["video-only"].Encode(t)), hls.Sequence{Media: 7, Discontinuity: 2})
	text := formatPlaylist(&Playlist{segments: segments, isEnded: true})
	before, after, found := strings.Cut(text, "#EXT-X-DISCONTINUITY\n")
	require.True(t, found, text)
	require.Contains(t, before, "#EXT-X-MEDIA-SEQUENCE:7\n#EXT-X-DISCONTINUITY-SEQUENCE:2\n")
	for _, half := range []string{before, after} {
		require.Equal(t, []int{1, 4}, []int{strings.Count(half, "#EXT-X-MAP"), strings.Count(half, "#EXTINF:2.0")}, half)
	}
	require.Equal(t, 30, strings.Count(text, "#EXT-X-PART:"))
	require.True(t, strings.HasSuffix(text, "#EXT-X-ENDLIST\n"))
}

func TestSegmentBeforeADiscontinuityIsListedAsCompleteOnlyWithItsTag(t *testing.T) {
	input := mediatest.Samples["regular"].Encode(t)
	var demuxer demux.Demuxer
	p, previous := new(packager), []segment(nil)
	for _, chunk := range mediatest.SplitLog(t, input, input) {
		var frames []demux.Frame
		require.NoError(t, demuxer.AddChunk(chunk, mediatest.CollectFrames(&frames)))
		for _, frame := range frames {
			require.NoError(t, p.addFrame(&frame))
			segments := p.listLiveSegments()
			require.GreaterOrEqual(t, len(segments), len(previous))
			for index, earlier := range previous {
				require.GreaterOrEqual(t, len(segments[index].parts), len(earlier.parts))
				require.True(t, segments[index].isComplete || !earlier.isComplete)
			}
			previous = segments
			if len(segments) >= 4 {
				text := formatPlaylist(&Playlist{segments: segments})
				require.Equal(t, segments[3].isComplete, strings.Contains(text, "#EXT-X-DISCONTINUITY\n"), text)
			}
		}
	}
	require.Len(t, previous, 8)
}

func TestPlaylistNamesTheOmittedTracks(t *testing.T) {
	for name, isOmitted := range map[string]bool{"regular": false, "two-audio-tracks": true} {
		segments := packageChunks(t, mediatest.SplitLog(t, mediatest.Samples[name].Encode(t)), hls.Sequence{})
		require.Equal(t, isOmitted, strings.Contains(formatPlaylist(&Playlist{segments: segments}), "\n# Omitted tracks: audio 2 (AAC)\n"), name)
	}
}

// hls.js would start without the video track, and stop at the second segment.
func TestPlaylistOmitsAFirstSegmentWithoutAPicture(t *testing.T) {
	chunks := encoder{seconds: 7, frameRate: 25, batchSeconds: 0.02, keyframeSeconds: 2}.encodeLog(t)[25:]
	chunks[0].Flags = protocol.FlagDiscontinuity | protocol.FlagSplit // As after a broadcast timeout within a GOP.
	playlist := newPlaylist(packageChunks(t, chunks, hls.Sequence{}), 0, true)
	require.Len(t, playlist.served, 4)
	require.Equal(t, playlist.served[1:], playlist.segments)
}
