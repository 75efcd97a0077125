package hls

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestJumpOfOnlyTheAudioEndsTheTimeline(t *testing.T) {
	log, _, err := publishInput(t, mediatest.ShiftAudio(mediatest.Samples["regular"].Encode(t), 5, -3*mpegts.ClockRate), true)
	require.NoError(t, err)
	segments, files := downloadReplay(t, log)
	require.Len(t, segments, 4)
	lastTicks := map[uint16]int64{}
	for _, file := range files[:3] {
		requireContinuousTimestamps(t, file, lastTicks)
	}
	require.Greater(t, segments[3].Discontinuity, segments[2].Discontinuity)
}

func TestConnectionWithoutParameterSetsGetsThoseOfTheOneBefore(t *testing.T) {
	testenv.SkipSlowTest(t)
	const keyframeInterval = 50
	input, log := mediatest.Samples["h264-sets-once"].Encode(t), new(memoryLog)
	splitIndex := len(input) / 3 / packetBytes * packetBytes
	synctest.Test(t, func(t *testing.T) {
		for index, part := range [][]byte{input[:splitIndex], input[splitIndex:]} {
			chunker := media.NewStrictChunker(log.storeChunk, func(string) {})
			if index > 0 {
				chunker.MarkContinuation()
			}
			_, _ = chunker.Write(part) // Close returns the same error.
			require.NoError(t, chunker.Close())
		}
	})
	_, files := downloadReplay(t, log.apply("E"))
	require.Len(t, files, 4)
	require.Equal(t, hashFrames(t, input)["video"][2*keyframeInterval:], hashFrames(t, slices.Concat(files[2:]...))["video"])
}

func TestJumpAtTheFirstAudioFrameOfASegmentIsRemoved(t *testing.T) {
	testenv.SkipSlowTest(t)
	input := mediatest.Samples["regular"].Encode(t)
	// The step is below the duration of an AAC frame, so some jump is at the first audio frame of a segment.
	for startSeconds := 3.5; startSeconds < 4.5; startSeconds += 0.02 {
		log, _, err := publishInput(t, mediatest.ShiftAudio(input, startSeconds, -3*mpegts.ClockRate), true)
		require.NoError(t, err)
		requireAscendingDecodeTimes(t, log)
	}
}

func TestLastSegmentIsServedWhileThePreviousOneIsUnreadable(t *testing.T) {
	log, _, err := publishInput(t, mediatest.Samples["regular"].Encode(t), true)
	require.NoError(t, err)
	segments, files := downloadReplay(t, log)
	last := len(segments) - 1
	file, err := downloadSegment(t, outageLog{log, segments[last].Start}, segments[last])
	require.NoError(t, err)
	require.Equal(t, files[last], file)
}
