package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func (c *liveCluster) awaitError(start func(done func(error))) error {
	result := errNoReply
	start(func(err error) { result = err })
	c.waitUntil("the request completes", func() bool { return !errors.Is(result, errNoReply) })
	return result
}

// The owner's node answers only the fence of the stream, and another replica has rebooted, so only the live log is blocked.
func TestBlockedLiveLogBlocksNoReplacement(t *testing.T) {
	for name, replace := range liveReplacements {
		t.Run(name, func(t *testing.T) {
			c := startLiveCluster(t, func(config *ClusterConfig) { config.Map = world.NewMap(5, 1, 4) })
			m, log := c.startAheadSession(c.issueFirstKey())
			c.RunFor(time.Second)
			c.Network.Filter = func(packet world.Packet) world.Action {
				fence, isFence := packet.Message.(*segment.Fence)
				_, isReply := packet.Message.(*segment.FenceReply)
				if packet.From.Node == packet.To || packet.From.Node != m.node.ID && packet.To != m.node.ID || isReply || isFence && fence.Key.Stream == "s" {
					return world.Deliver
				}
				return world.Drop
			}
			c.Nodes[2].Restart()
			c.waitUntil("the node catches up", func() bool { return c.isCaughtUp(c.Nodes[2]) })
			startedAt := c.Now()
			require.NoError(t, c.awaitError(func(done func(error)) { replace(c, done) }))
			require.Less(t, c.Now()-startedAt, maxResumeTime)
			require.NotNil(t, log.GetRecord().Open)

			m.sendChunks(protocol.FlagLive, 8, 9)
			c.RunFor(3 * time.Second)
			require.EqualValues(t, 800, m.status.LiveOffset)
			c.Network.Filter = nil
			c.waitUntil("the live log is sealed", func() bool { return log.GetRecord().Open == nil })
			if name == "deletion" {
				c.waitUntil("the live log is deleted", func() bool { return c.stream.CheckLiveCleanup() == nil })
			} else {
				c.RunFor(time.Minute)
				m.requireChunks(c.readLiveLog(log)[:3], 5, 8)
			}
		})
	}
}

func TestLiveLogThatCanStillCommitBlocksAnEnd(t *testing.T) {
	c := startLiveCluster(t)
	_, log := c.startAheadSession(0)
	c.Network.Filter = func(packet world.Packet) world.Action {
		if fence, isFence := packet.Message.(*segment.Fence); isFence && fence.Key.Stream == log.Name && packet.To != c.Nodes[1].ID {
			return world.Drop
		}
		return world.Deliver
	}
	err := c.awaitError(func(done func(error)) { c.endStream(c.Nodes[1], c.stream, 0, done) })
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
}

func (c *liveCluster) issueFirstKey() (generation uint64) {
	c.stream.ObserveDelete() // The first key deletes a stream that does not exist.
	generation, err := awaitCall(c, func(e *engine.Engine, done func(uint64, error)) { e.Ingest.IssueKey("s", done) })
	require.NoError(c.t, err)
	return generation
}
