package repair_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		if packet.From.Node != upgraded.ID {
			removeLaterFields(packet)
		}
		return blocksRepair && (hasType(packet, "*read.fetchReply") || hasType(packet, "*read.fetchPiece"))
	})
	for _, older := range c.Nodes {
		if older != upgraded {
			older.Restart()
			c.engines[older].Membership.CountBacklog = func(done func(repair.Backlog, bool)) { done(repair.Backlog{}, false) }
			c.RunFor(time.Minute)
		}
	}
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
