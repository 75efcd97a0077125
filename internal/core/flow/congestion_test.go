package flow_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// startCongestedCluster holds all appends for a second, after which it also drops the packets that isDropped selects.
func startCongestedCluster(t *testing.T, isDropped func(c *cluster, packet world.Packet) bool) *cluster {
	t.Parallel()
	c := startCluster(t, 1, 5, 1, 1, func(byte, byte) time.Duration { return 80 * time.Millisecond })
	for _, node := range c.Nodes {
		c.offerStreams(node, 2, time.Second, 0)
	}
	c.RunFor(8 * time.Second)
	dropsAt := c.Now() + time.Second
	c.Network.Filter = func(packet world.Packet) world.Action {
		if _, isAppend := packet.Message.(*segment.Append); isAppend {
			return world.Hold
		}
		if c.Now() >= dropsAt && isDropped(c, packet) {
			return world.Drop
		}
		return world.Deliver
	}
	c.RunFor(time.Second)
	return c
}

func (c *cluster) requireRecovery() {
	c.Network.Filter = nil
	c.Network.Release(func(world.Packet) bool { return true })
	c.RunFor(8 * time.Second)
	for _, s := range c.streams {
		require.NoError(c.test, s.err)
	}
	require.Less(c.test, c.streams.getMaxBacklog(), time.Second)
}

func hasType(packet world.Packet, typeNames ...string) bool {
	return slices.Contains(typeNames, fmt.Sprintf("%T", packet.Message))
}

func TestCongestionWithoutPongsCausesNoRollOrExpiry(t *testing.T) {
	c := startCongestedCluster(t, func(_ *cluster, packet world.Packet) bool { return hasType(packet, "*peers.pong") })
	rollCount := c.GetCounter("baton_segment_rolls_total")
	c.RunFor(2 * time.Second)
	for _, node := range c.Nodes { // A reader does this.
		node.Run(func() { c.engines[node].Ingest.ResolveRecord("stream0", func(record.Record, error) {}) })
	}
	c.RunFor(2 * time.Second)
	require.Equal(t, rollCount, c.GetCounter("baton_segment_rolls_total"))
	c.requireRecovery()
}

func TestCongestedOwnerThatHearsOnePeerKeepsItsSessions(t *testing.T) {
	c := startCongestedCluster(t, func(c *cluster, packet world.Packet) bool {
		return packet.To == c.Nodes[0].ID && packet.From.Node != c.Nodes[1].ID
	})
	c.RunFor(4 * time.Second)
	c.requireRecovery()
}

func TestCongestedOwnerRepeatsTheLeaseRoundOfARoll(t *testing.T) {
	c := startCongestedCluster(t, func(_ *cluster, packet world.Packet) bool { return hasType(packet, "*lease.roundReply") })
	c.Nodes[1].Run(c.engines[c.Nodes[1]].Peers.StartDraining)
	c.RunFor(4 * time.Second)
	c.requireRecovery()
}

func TestOwnerThatIsIsolatedDuringCongestionClosesItsSessions(t *testing.T) {
	c := startCongestedCluster(t, func(*cluster, world.Packet) bool { return false })
	c.Network.Isolate(c.Nodes[0].ID)
	c.RunFor(1500 * time.Millisecond)
	require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(c.streams[0].err))
}
