package read_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

type link struct{ from, to topology.NodeID }

// recordReadLanes returns a live set of the read lanes between sites that carry a message.
func (c *cluster) recordReadLanes() map[link]bool {
	lanes := map[link]bool{}
	c.Network.Filter = func(packet world.Packet) world.Action {
		if packet.Message.Route().Lane == env.LaneRead && c.GetNode(packet.From.Node).Site != c.GetNode(packet.To).Site {
			lanes[link{packet.From.Node, packet.To}] = true
		}
		return world.Deliver
	}
	return lanes
}

func TestLiveChunksOpenNoWideAreaLane(t *testing.T) {
	c := startCluster(t, 6)
	openLanes := c.recordReadLanes()
	c.RunFor(11 * time.Second) // Each open lane is renewed.
	require.LessOrEqual(t, len(openLanes), 7*len(c.Nodes))

	usedLanes := c.recordReadLanes()
	p := c.startPublisher("a/1", streamName)
	readers := c.startFollowers(p, c.listNodes()...)
	for _, node := range c.listSiteNodes("a") {
		p.connectTo(node)
		c.RunFor(time.Second)
	}
	p.stopGenerating()
	for _, r := range readers {
		require.LessOrEqual(t, c.getMaxLag(p, r), targetLag)
	}
	for used := range usedLanes {
		require.True(t, openLanes[used], "%v", used)
	}
}

func TestSourceReplacesAFailedGateway(t *testing.T) {
	c := startCluster(t, 6)
	p := c.startPublisher("a/1", streamName)
	nodes := c.findSiteWithoutReplica(p.state.Segment)
	readers := c.startFollowers(p, nodes...)
	_, gateway := c.findPushRoute(nodes[0])
	c.GetNode(gateway).Pause()
	c.RunFor(3 * time.Second)
	p.stopGenerating()
	for index, r := range readers {
		if nodes[index] != gateway {
			require.LessOrEqual(t, c.getMaxLag(p, r), 600*time.Millisecond)
		}
	}
	require.Zero(t, c.GetCounter("baton_read_upstream_timeouts_total"))
}
