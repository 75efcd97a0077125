package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// newThreeSiteCluster makes the coordinator the last node, so that the other two serve all requests.
func newThreeSiteCluster(t *testing.T) (c *testCluster, coordinator *world.Node) {
	clusterMap := world.NewMap(3, 1, 1)
	for clusterMap.GetShardIndex(stream)%3 != slices.Index(clusterMap.GetAcceptors(stream), clusterMap.Nodes[2].ID) {
		clusterMap = world.NewMap(3, 1, clusterMap.ShardCount+1)
	}
	c = newClusterWithMap(t, clusterMap)
	require.Same(t, c.Nodes[2], c.findCoordinator())
	return c, c.Nodes[2]
}

func TestCoordinatorThatWasCutOffRepairsTheSegmentsThatItMissed(t *testing.T) {
	c, coordinator := newThreeSiteCluster(t)
	c.Network.Isolate(coordinator.ID)
	c.RunFor(20 * time.Second)
	c.publishSegments(1)
	c.RunFor(2 * time.Minute)
	interim := c.findCoordinator()
	interim.KillProcess()
	interim.Start()
	c.RunFor(time.Minute)
	c.Network.Heal()
	c.RunFor(30 * time.Second)
	require.True(t, c.hasCopies(3))
}

func TestEraseCheckUsesNoScanFromBeforeTheLastRunOfTheNode(t *testing.T) {
	c, coordinator := newThreeSiteCluster(t)
	erased := c.Nodes[1]
	erased.KillProcess()
	c.waitUntil(func() bool { return c.checkErase(erased) == "" })
	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		return packet.To == coordinator.ID && (hasType(packet, "*segment.Append") || hasType(packet, "*read.fetchReply") || hasType(packet, "*read.fetchPiece"))
	})
	erased.Start()
	c.RunFor(300 * time.Millisecond)
	c.publishSegments(1)
	erased.KillProcess()
	c.requireEraseRefused(erased, "1 sealed segments")
}
