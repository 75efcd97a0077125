package hls

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// removePadding returns files without the silence at the end of each timeline.
func removePadding(t *testing.T, log Log, segments []Segment, files [][]byte) (unpadded [][]byte) {
	for index, segment := range segments {
		content, err := NewService(log).PrepareSegment(t.Context(), "news", segment.Start, segment.End)
		require.NoError(t, err)
		require.LessOrEqual(t, len(content.padding), 16*packetBytes)
		unpadded = append(unpadded, files[index][:len(files[index])-len(content.padding)])
	}
	return unpadded
}

func TestAudioOfAnInterruptedTimelineEndsWithItsVideo(t *testing.T) {
	testenv.SkipSlowTest(t)
	const videoFrameTicks = mpegts.ClockRate / 25
	input, paddedCount := encodeInput(t, 8, 50), 0
	for endIndex := len(input) / packetBytes / 3; endIndex < len(input)/packetBytes; endIndex += 7 {
		log, _, err := publishInput(t, input[:endIndex*packetBytes], false)
		require.NoError(t, err)
		_, files := downloadReplay(t, log)
		last := files[len(files)-1]
		ends := trackEnds{video: mpegts.Track{PID: videoPID}, audio: mpegts.Track{PID: audioPID}}
		for packet := range slices.Chunk(mpegts.Packet(slices.Concat(files...)), packetBytes) {
			ends.addPacket(packet)
		}
		ends.completeAudio()
		require.InDelta(t, ends.decodeTicks+videoFrameTicks, ends.audioEndTicks, aacFrameTicks, "end_index=%d", endIndex)
		if !slices.Equal(last[len(last)-packetBytes:], input[(endIndex-1)*packetBytes:endIndex*packetBytes]) {
			paddedCount++
		}
	}
	require.Positive(t, paddedCount)
}
