package repair_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/membership"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// Each node is the only upgraded one once, so the stream's shard and the map's register both lack an upgraded acceptor in some case.
func TestLossIsMarkedRepairedInShardsWithoutAnUpgradedAcceptor(t *testing.T) {
	for upgradedIndex := range 7 {
		t.Run(strconv.Itoa(upgradedIndex), func(t *testing.T) { requireRepairWithOneUpgradedNode(t, upgradedIndex) })
	}
}

func requireRepairWithOneUpgradedNode(t *testing.T, upgradedIndex int) {
	c := newClusterWithMap(t, world.NewMap(7, 1, 8))
	sealed := c.publishSegments(2)
	c.RunFor(3 * time.Minute)
	lost, upgraded, blocksRepair := c.GetNode(sealed.Replicas[0].Node), c.Nodes[upgradedIndex], true
	if lost == upgraded {
		lost = c.GetNode(sealed.Replicas[1].Node)
	}
	c.downgradeOtherNodes(upgraded, func(packet world.Packet) bool {
		return blocksRepair && (hasType(packet, "*read.fetchReply") || hasType(packet, "*read.fetchPiece"))
	})
	lost.Crash()
	c.RunFor(time.Minute)
	require.NoError(t, c.attemptDeclaration(lost))
	isRepaired := func() bool {
		node, _ := upgraded.Env.Topology.Map().FindNode(lost.ID)
		return node.IsRepaired
	}
	c.RunFor(3 * time.Minute)
	require.False(t, isRepaired())
	blocksRepair = false
	c.waitUntil(isRepaired)
	require.True(t, c.hasCopies(3))
}

// downgradeOtherNodes makes every node but upgraded appear to run the first release, and drops the packets of isDropped.
func (c *testCluster) downgradeOtherNodes(upgraded *world.Node, isDropped func(world.Packet) bool) {
	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		if packet.From.Node != upgraded.ID {
			removeLaterFields(packet)
		}
		return isDropped(packet)
	})
	for _, older := range c.Nodes {
		if older != upgraded && older.IsRunning() {
			older.Restart()
			c.engines[older].Membership.CountBacklog = func(done func(repair.Backlog, bool)) { done(repair.Backlog{}, false) }
			c.RunFor(time.Minute)
		}
	}
}

func TestDeclarationNamesAnUnrecoverableStreamWithoutAnUpgradedAcceptor(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(9, 1, 8))
	c.setDisksFull(true)
	c.Nodes[0].Disk.IsFull, c.Nodes[1].Disk.IsFull = false, false
	c.RunFor(5 * time.Second)
	c.publishSegments(2)
	c.Nodes[0].Crash()
	c.Nodes[1].Crash()
	c.setDisksFull(false)
	c.RunFor(5 * time.Second)
	c.runOperation(func(e *engine.Engine, done func(error)) {
		e.Membership.DeclareLost([]topology.NodeID{c.Nodes[0].ID, c.Nodes[1].ID}, true, done)
	})
	c.RunFor(time.Minute)
	acceptors := c.Nodes[2].Env.Topology.Map().GetAcceptors(stream)
	upgraded := c.Nodes[2+slices.IndexFunc(c.Nodes[2:], func(node *world.Node) bool { return !slices.Contains(acceptors, node.ID) })]
	c.downgradeOtherNodes(upgraded, func(world.Packet) bool { return false })
	var progress membership.Progress
	for range 2 { // The first call starts the count.
		upgraded.Run(func() {
			c.engines[upgraded].Membership.GetProgress(func(result membership.Progress, _ error) { progress = result })
		})
		c.RunFor(15 * time.Second)
	}
	require.Equal(t, stream, progress.Nodes[0].UnrecoverableStream)
}
