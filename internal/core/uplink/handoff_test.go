package uplink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResendOfAHandoffUsesEveryInitialWindowForItsOldestChunk(t *testing.T) {
	const backlog, roundTrip, keyframeBytes = 320 * time.Millisecond, 120 * time.Millisecond, 312_500
	// Slow start sends 10 and then 20 segments on each connection. The keyframe has 216, and any other chunk 44.
	for keyframeIndex, windowCount := range map[int]time.Duration{0: 2, 1: 2, 10: 1} {
		start := modelStart{CountStandbyConnections(keyframeBytes, DefaultSegmentBytes, roundTrip), backlog, keyframeIndex}
		m := runModelFrom(t, start, 0, 6_000_000, 10*time.Second, modelLink{bitsPerSecond: 1e9, roundTrip: roundTrip})
		require.Less(t, m.getDelay(0, 1), backlog+windowCount*roundTrip, "keyframe_index=%d", keyframeIndex)
		require.Len(t, m.sockets, 1, "keyframe_index=%d", keyframeIndex)
	}
}
