package segment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestTrailingReplicaGetsEachWatermarkOnlyWhileItHasReaders(t *testing.T) {
	const chunkCount, chunkDuration = 16, 50 * time.Millisecond
	s := openChosenSegment()
	s.writeKeyframe(100)
	trailing, hasReaders, appendCount := s.writer.optional, false, 0
	require.NotEqual(t, s.writer.own, trailing)
	s.replicas[trailing.Node].HasReaders = func(string) bool { return hasReaders }
	s.Network.Filter = func(packet world.Packet) world.Action {
		if message, isAppend := packet.Message.(*Append); isAppend && packet.To == trailing.Node {
			require.Empty(t, message.Chunks)
			appendCount++
		}
		return world.Deliver
	}
	s.GetNode("a/1").Run(func() { trailing.link.Start(flow.PriorityOptional, 1<<30) }) // It fills the window.
	countAppends := func() int {
		appendCount = 0
		for range chunkCount {
			s.writeKeyframe(100)
		}
		return appendCount
	}
	require.EqualValues(t, chunkCount*chunkDuration/trailingWatermarkInterval, countAppends())

	hasReaders = true
	countAppends()
	require.True(t, trailing.hasReaders, "the replica has no chunk to acknowledge")
	require.Equal(t, chunkCount, countAppends())
	watermark, _ := s.replicas[trailing.Node].GetWatermark(s.writer.key)
	require.Equal(t, s.writer.GetCommitted(), watermark)
}
