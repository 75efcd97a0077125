package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// newMovedCluster has a record, and has finished its move. Only markerHolders have taken part in it.
func newMovedCluster(t *testing.T, markerHolders ...topology.NodeID) movingCluster {
	c := newMovingCluster(t)
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(5, 1)))
	c.applyMap(c.moving, append(markerHolders, nodeA, nodeB, nodeC)...)
	finished := *c.moving
	finished.Version, finished.Shards = 3, []topology.Shard{{Group: c.moving.Shards[0].Group}}
	c.applyMap(&finished, append(markerHolders, nodeA, nodeB, nodeC, proposerP, proposerQ)...)
	return c
}

// eraseNodes also lets the map reach every node.
func (c movingCluster) eraseNodes(nodes ...topology.NodeID) {
	for _, id := range nodes {
		c.restartEmpty(id)
	}
	c.Network.Filter = nil
	for _, id := range []topology.NodeID{nodeX, nodeY, nodeZ} {
		c.GetNode(id).Run(func() { c.services[id].ExchangeMaps(proposerP) })
	}
	c.RunFor(10 * time.Second)
}

func (c *testCluster) restartWithBootstrapFile(nodes ...topology.NodeID) {
	for _, id := range nodes {
		c.GetNode(id).Crash()
		c.GetNode(id).CanBootstrap = true
		c.GetNode(id).Start()
	}
	c.RunFor(10 * time.Second)
}

func (c *testCluster) requireVotesAboveLostEpochs() {
	c.t.Helper()
	vote := c.runPrepare(proposerQ, 5)
	require.Equal(c.t, Preempted, vote.Outcome)
	require.Equal(c.t, Granted, c.runPrepare(proposerQ, vote.Promised+2*minEpochGap).Outcome)
	for id, service := range c.services {
		require.Zero(c.t, service.GetStatus().LostShardCount, "node=%s", id)
	}
}

func TestMovedShardVotesAfterAnAcceptedLoss(t *testing.T) {
	for _, usesBootstrapFile := range []bool{false, true} {
		c := newMovedCluster(t, nodeX, nodeY, nodeZ)
		c.eraseNodes(nodeX, nodeY, nodeZ)
		require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 1).Outcome)
		for _, id := range []topology.NodeID{nodeX, nodeY, nodeZ} {
			if usesBootstrapFile {
				c.restartWithBootstrapFile(id)
			} else {
				c.GetNode(id).Run(c.services[id].AcceptDataLoss)
			}
		}
		c.RunFor(10 * time.Second)
		c.requireVotesAboveLostEpochs()
	}
}

func TestOneBootstrapFileDoesNotReplaceALostMarker(t *testing.T) {
	c := newMovedCluster(t, nodeX, nodeY)
	c.GetNode(nodeZ).Run(func() { c.services[nodeZ].local.FirstGeneration = 2 }) // As after a prefetch: z/1 is intact, and lacks the marker.
	c.eraseNodes(nodeX, nodeY)
	c.restartWithBootstrapFile(nodeX)
	require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 1).Outcome)
	for _, id := range []topology.NodeID{nodeX, nodeY, nodeZ} {
		require.True(t, c.isCaughtUp(id), "node=%s", id)
		require.Equal(t, 1, c.services[id].GetStatus().LostShardCount, "node=%s", id)
	}

	c.GetNode(nodeX).Restart() // That ends its acceptance.
	c.restartWithBootstrapFile(nodeY)
	require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 1).Outcome)
	c.restartWithBootstrapFile(nodeX)
	c.requireVotesAboveLostEpochs()
}

func TestAcceptedLossAwaitsAMemberThatMayHaveTheMarker(t *testing.T) {
	c := newMovedCluster(t, nodeX, nodeY, nodeZ)
	c.GetNode(nodeZ).Crash()
	c.eraseNodes(nodeX, nodeY)
	c.restartWithBootstrapFile(nodeX, nodeY)
	require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 1).Outcome)
	c.GetNode(nodeZ).Start()
	c.RunFor(10 * time.Second)
	require.Equal(t, newRecord(5, 1), c.runRead(proposerQ).Record)
}
