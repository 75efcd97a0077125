package read_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// detectionTime is the least that a publisher needs to reach its standby after its owner has failed.
const detectionTime = 350 * time.Millisecond

func TestReplicaThatTakesOverPushesAheadOfTheNextSubscription(t *testing.T) {
	t.Parallel()
	for replicaIndex := 1; replicaIndex <= 2; replicaIndex++ {
		c := startSeededCluster(t, 1, 2, getDefaultOptions)
		p := c.startPublisher("a/1", streamName)
		readers := c.startFollowers(p, c.findSiteWithoutReplica(p.state.Segment)...)
		c.RunFor(maxLatency / 2) // Both replicas have a chunk that the owner has not committed.
		c.GetNode("a/1").Crash()
		c.RunFor(detectionTime)
		p.connectTo(p.state.Segment.Replicas[replicaIndex].Node)
		c.RunFor(2 * time.Second)
		p.stopGenerating()
		for _, r := range readers {
			require.LessOrEqual(t, c.getMaxLag(p, r), maxLatency+10*time.Millisecond)
		}
	}
}

func TestBackupsSendNoChunkAndEndWithTheOwnersSilence(t *testing.T) {
	c := startCluster(t, 1)
	p := c.startPublisher("a/1", streamName)
	node := c.findSiteWithoutReplica(p.state.Segment)[0]
	bytesBySite := c.countWideAreaBytes()
	r := c.startFollowers(p, node)[0]
	c.Network.Block("a/1", node)
	c.RunFor(10 * time.Second)
	c.Network.Heal()
	c.RunFor(2 * time.Second)
	require.LessOrEqual(t, c.getMaxLag(p, r), 600*time.Millisecond)
	require.LessOrEqual(t, bytesBySite[c.GetNode(node).Site], int(p.acked)*6/5) // A second copy would add 70%.

	c.Network.Filter = func(packet world.Packet) world.Action {
		if isEgressPacket(packet) && !strings.Contains(fmt.Sprintf("%T", packet.Message), "committedOffset") {
			require.ElementsMatch(t, []topology.NodeID{"a/1", node}, []topology.NodeID{packet.From.Node, packet.To}, "%T", packet.Message)
		}
		return world.Deliver
	}
	c.RunFor(5 * time.Second)
}

func TestFollowersLeaveAReplicaThatTrails(t *testing.T) {
	c := startCluster(t, 2)
	p := c.startPublisher("a/1", streamName)
	trailing := p.state.Segment.Replicas[2].Node
	readers := c.startFollowers(p, c.listSiteNodes(c.GetNode(trailing).Site)...)
	c.Network.Filter = func(packet world.Packet) world.Action {
		if message, isAppend := packet.Message.(*segment.Append); isAppend && packet.To == trailing && len(message.Chunks) > 0 {
			return world.Drop
		}
		return world.Deliver
	}
	c.RunFor(600 * time.Millisecond)
	fetchCount := c.GetCounter("baton_read_fetches_total")
	c.RunFor(time.Second)
	require.Equal(t, fetchCount, c.GetCounter("baton_read_fetches_total"))
	p.stopGenerating()
	for _, r := range readers {
		require.LessOrEqual(t, c.getMaxLag(p, r), targetLag)
	}
}

func TestFollowerKeepsItsSourceUntilABetterOneDelivers(t *testing.T) {
	c := startCluster(t, 2)
	p := c.startPublisher("a/1", streamName)
	nodes := c.findSiteWithoutReplica(p.state.Segment)
	c.startFollowers(p, nodes...)
	_, relay := c.findPushRoute(nodes[0])
	c.GetNode(relay).Crash()
	r := c.startFollowers(p, nodes[1-slices.Index(nodes, relay)])[0]

	// The relay returns, and its new read lane delivers nothing at first.
	c.Network.Filter = func(packet world.Packet) world.Action {
		if packet.To == relay && packet.Message.Route().Lane == env.LaneRead {
			return world.Hold
		}
		return world.Deliver
	}
	c.GetNode(relay).Start()
	c.RunFor(time.Second)
	c.Network.Release(nil)
	c.Network.Filter = nil
	c.RunFor(time.Second)
	require.LessOrEqual(t, c.getMaxLag(p, r), maxLatency+10*time.Millisecond)

	acked, bytesBySite := p.acked, c.countWideAreaBytes()
	c.RunFor(2 * time.Second)
	require.EqualValues(t, p.acked-acked, bytesBySite[c.GetNode(relay).Site])
}

func hasTrueField(packet world.Packet, name string) bool {
	field := reflect.ValueOf(packet.Message).Elem().FieldByName(name)
	return field.IsValid() && field.Bool()
}
