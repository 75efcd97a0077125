package srt

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
)

func TestMuxerCopiesNoFrameOfAnOddStream(t *testing.T) {
	for shape := range mediatest.OddShapes {
		frames := mediatest.ListOddFrames(shape)
		var reference mpegts.Muxer
		var expected []byte
		for _, frame := range frames {
			expected = reference.AppendPayload(expected, frame.Payload)
		}
		synctest.Test(t, func(t *testing.T) {
			allocatedBytes := mediatest.CountAllocatedBytes(func() {
				require.NoError(t, new(frameMuxer).writeFrames(frames, func(burst []byte) error {
					require.True(t, len(burst) <= burstPackets*maxPayloadBytes && bytes.HasPrefix(expected, burst), shape)
					expected = expected[len(burst):]
					return nil
				}))
			})
			require.Empty(t, expected, shape)
			require.Less(t, allocatedBytes, 1<<20+2048*len(frames), shape)
		})
	}
}

func TestLossReportsRepeatAPacketABoundedNumberOfTimes(t *testing.T) {
	first, startTime := circular.New(0, packet.MAX_SEQUENCENUMBER), time.Now()
	output := &sender{connection: new(connection), firstNumber: first, unacked: []sentPacket{{firstTime: startTime, lastTime: startTime}}}
	output.writePacket = func([]byte) {}
	repeatCount := 0
	for elapsed := time.Millisecond; elapsed < peerTimeout; elapsed += time.Millisecond {
		output.retransmitRanges([]circular.Number{first, first.Add(maxUnackedPackets)}, startTime.Add(elapsed))
		if output.unacked[0].lastTime.Equal(startTime.Add(elapsed)) {
			repeatCount++
		}
	}
	require.InDelta(t, 13, repeatCount, 2)
}
