package media_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

func TestKeyframeIsFlaggedWhereverTheInputStalls(t *testing.T) {
	input := mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 30, 25))
	for stallOffset := 0; stallOffset < len(input); stallOffset += mpegts.PacketBytes {
		synctest.Test(t, func(t *testing.T) {
			var keyframeTimes []time.Duration
			chunker := media.NewStrictChunker(func(chunk media.Chunk) error {
				if chunk.Flags&protocol.FlagKeyframe != 0 {
					keyframeTimes = append(keyframeTimes, chunk.Timestamp)
				}
				return nil
			}, ignoreWarning)
			for _, part := range [][]byte{input[:stallOffset], input[stallOffset:]} {
				_, _ = chunker.Write(part) // Close returns the same error.
				time.Sleep(time.Second)
			}
			require.NoError(t, chunker.Close())
			require.Equal(t, []time.Duration{0, time.Second}, keyframeTimes, "stall_offset=%d", stallOffset)
		})
	}
}
