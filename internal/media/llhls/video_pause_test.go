package llhls

import (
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
