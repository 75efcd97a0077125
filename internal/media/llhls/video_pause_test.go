package llhls

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// decodeSegments returns the hashes of the pictures in the segment files.
func decodeSegments(t *testing.T, segments []segment) []string {
	playlist, file := &Playlist{served: segments}, slices.Clone(segments[0].init.data)
	for _, listed := range segments {
		pieces, _ := playlist.findFile(listed.describeFile(SegmentFile, len(listed.parts)))
		file = append(file, slices.Concat(pieces...)...)
	}
	return mediatest.HashDecodedFrames(t, file)[0]
}

func TestPauseOfTheVideoLeavesNoGapInItsTrack(t *testing.T) {
	for _, name := range []string{"video-pauses", "video-pauses-in-gop", "video-pauses-in-b-frames", "h265-pauses-after-idr"} {
		t.Run(name, func(t *testing.T) {
			if name != "video-pauses" {
				testenv.SkipSlowTest(t)
			}
			t.Parallel()
			input := mediatest.Samples[name].Encode(t)
			segments := packageChunks(t, mediatest.SplitLog(t, input), hls.Sequence{})
			end := listTrackFragments(t, segments[0], demux.VideoTrack)[0].BaseTime
			for _, listed := range segments {
				tracks := listTrackFragments(t, listed, demux.VideoTrack)
				require.NotEmpty(t, tracks, "a segment has no video: %d", listed.Media)
				require.True(t, listed.parts[0].isIndependent, "a player cannot join at segment %d", listed.Media)
				for _, track := range tracks {
					require.LessOrEqual(t, track.BaseTime, end+partTargetTicks)
					end = track.BaseTime
					for _, sample := range track.Samples {
						end += uint64(sample.Duration)
					}
				}
			}
			// Each stored picture is decoded in order, and each other one repeats one of them.
			stored := mediatest.HashDecodedFrames(t, input)[0]
			remaining := stored
			for _, hash := range decodeSegments(t, segments) {
				require.Contains(t, stored, hash)
				if len(remaining) > 0 && hash == remaining[0] {
					remaining = remaining[1:]
				}
			}
			require.Empty(t, remaining)
		})
	}
}

func TestSegmentOmitsThePartsWithoutAFrame(t *testing.T) {
	input := mediatest.Samples["video-only-pauses"].Encode(t)
	segments := packageChunks(t, mediatest.SplitLog(t, input), hls.Sequence{})
	require.True(t, slices.ContainsFunc(segments[2].parts, func(next part) bool { return next.isEmpty }))
	require.Equal(t, mediatest.HashDecodedFrames(t, input)[0], decodeSegments(t, segments))
}

func TestKnownIssuePauseAfterAnOpenGOPIsFilled(t *testing.T) {
	knownissue.ExpectFailure(t, "K1940", "the duration of the parts in the pause")
	input := mediatest.RunReference(t, strings.Fields("-f lavfi -i testsrc2=size=64x36 -f lavfi -i sine -t 9 -c:v libx264 -g 50 -x264-params open-gop=1:b-adapt=0 -c:a aac -f mpegts -")...)
	chunks := mediatest.SplitLog(t, mediatest.EditFrames(t, input, demux.VideoTrack, func(index int, payload *mpegts.Payload) {
		if index >= 75 {
			payload.Data = nil
		}
	}))
	p := newPackager([]hls.RecentSegment{{Mark: chunks[0].ChunkHeader}})
	for _, frame := range mediatest.Demultiplex(t, chunks...) {
		require.NoError(t, p.addFrame(&frame))
	}
	require.Greater(t, p.segments[1].duration, 3*time.Second, "the duration of the parts in the pause")
}

// encodeIdleScreen returns 3 pictures every 4 s, with B-frames, beside audio.
func encodeIdleScreen(t *testing.T) []protocol.Chunk {
	const arguments = "-f lavfi -i testsrc2=size=64x36:rate=30 -f lavfi -i sine -t 24 -vf select=lt(mod(n\\,120)\\,3) -fps_mode passthrough -enc_time_base:v 1:90000 " +
		"-c:v libx264 -threads 1 -preset fast -g 6 -c:a aac -aac_coder fast -f mpegts -"
	return mediatest.SplitLog(t, mediatest.RunReference(t, strings.Fields(arguments)...))
}

func TestBurstPresentsNoPictureBeforeItsTime(t *testing.T) {
	chunks := encodeIdleScreen(t)
	storedTicks := map[string]int64{}
	for _, frame := range mediatest.Demultiplex(t, chunks...) {
		var sample strings.Builder
		require.NoError(t, frame.WriteSample(&sample))
		storedTicks[sample.String()] = frame.PresentationTicks
	}
	copyCounts := map[int64]int{}
	for _, listed := range packageChunks(t, chunks, hls.Sequence{}) {
		for _, track := range listTrackFragments(t, listed, demux.VideoTrack) {
			ticks := int64(track.BaseTime % timelineDistanceTicks)
			for _, sample := range track.Samples {
				require.Contains(t, storedTicks, string(sample.Payload))
				require.GreaterOrEqual(t, sample.PTSOffset, int32(0))
				expected, actual := storedTicks[string(sample.Payload)], ticks+int64(sample.PTSOffset)
				require.GreaterOrEqual(t, actual, expected-mpegts.ClockRate/100)
				if actual == expected {
					copyCounts[actual]++
				}
				ticks += int64(sample.Duration)
			}
		}
	}
	require.Greater(t, slices.Max(slices.Collect(maps.Values(copyCounts))), 1, "no burst has a picture that is due after it")
}

func TestKnownIssueBurstFollowsEachEarlierPicture(t *testing.T) {
	knownissue.ExpectFailure(t, "K2074", "the presentation time of a keyframe")
	var highestTicks int64
	for _, listed := range packageChunks(t, encodeIdleScreen(t), hls.Sequence{}) {
		for _, track := range listTrackFragments(t, listed, demux.VideoTrack) {
			ticks := int64(track.BaseTime)
			for _, sample := range track.Samples {
				presentationTicks := ticks + int64(sample.PTSOffset)
				require.True(t, sample.IsNonSyncSample || presentationTicks > highestTicks, "the presentation time of a keyframe")
				highestTicks, ticks = max(highestTicks, presentationTicks), ticks+int64(sample.Duration)
			}
		}
	}
}
