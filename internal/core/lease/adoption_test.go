package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// stopAsRelease2 leaves the node's store as release 2 would have.
func (c *testCluster) stopAsRelease2(node *world.Node) {
	rewritten := storedMap{Format: release3StoreFormat, Chosen: c.services[node.ID].chosenMap}
	node.Run(func() {
		node.Registers.Write([]env.KeyValue{{Key: mapKey, Value: encodeValue(rewritten)}}, func(error) { node.Crash() })
	})
	c.waitUntil(func() bool { return !node.IsRunning() })
}

func TestAdoptedStoreOfANamesakeExchangesNothing(t *testing.T) {
	foreign := newCluster(t, 3)
	require.Equal(t, Granted, foreign.runAccept(proposerP, newRecord(9, 1)))
	foreign.GetNode(nodeA).Run(func() { foreign.services[nodeA].DeclareLost([]topology.NodeID{nodeC}) })
	foreign.RunFor(time.Second)
	foreign.stopAsRelease2(foreign.GetNode(nodeA))

	c := newCluster(t, 3)
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1)))
	c.GetNode(nodeB).Run(func() { c.services[nodeB].RaiseMinRelease(topology.Release4) })
	c.RunFor(time.Second)
	c.restartWithDisk(nodeA, foreign.GetNode(nodeA).Disk.TakeSnapshot())
	for range 2 {
		c.RunFor(time.Minute)
		require.ErrorContains(t, c.services[nodeA].GetStatus().StoreError, "another cluster's or obsolete")
		require.Equal(t, newRecord(1, 1), c.runRead(proposerQ).Record)
		require.False(t, c.services[nodeB].isLost(nodeC))
		c.GetNode(nodeA).Restart()
	}
}

func TestStoresOfRelease2AreAdoptedByAnUpgradeOfAllNodes(t *testing.T) {
	c := newCluster(t, 3)
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1)))
	c.RunFor(time.Second)
	for _, node := range c.Nodes {
		c.stopAsRelease2(node)
	}
	for _, node := range c.Nodes {
		node.Start()
		c.RunFor(5 * time.Second)
	}
	c.waitUntilAllCaughtUp()
	c.GetNode(nodeA).Crash()
	c.GetNode(nodeB).Run(func() { c.services[nodeB].RaiseMinRelease(topology.CurrentRelease) })
	c.RunFor(time.Second)
	c.GetNode(nodeA).Start()
	c.waitUntilCaughtUp(nodeA)
	require.Equal(t, newRecord(1, 1), c.runRead(proposerQ).Record)
}
