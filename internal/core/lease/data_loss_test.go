package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

func TestGroupWithoutAnIntactMajorityDoesNotAnswer(t *testing.T) {
	for _, erased := range [][]topology.NodeID{{nodeA, nodeB}, {nodeA, nodeB, nodeC}} {
		c := newCluster(t, 3)
		c.restrictLinks(proposerP, nodeA, nodeB)
		require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1)))
		for _, id := range erased {
			c.restartEmpty(id)
		}
		c.RunFor(10 * time.Second)
		require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 1).Outcome)
		require.Equal(t, 1, c.services[nodeA].GetStatus().LostShardCount)

		for _, id := range erased {
			c.GetNode(id).Crash()
			c.GetNode(id).CanBootstrap = true
			c.GetNode(id).Start()
		}
		c.waitUntilAllCaughtUp()
	}
}

func TestBootstrapFileIsIgnoredIfAPeerKnowsAnEarlierDisk(t *testing.T) {
	c := newCluster(t, 3)
	for _, id := range []topology.NodeID{nodeA, nodeB} {
		c.GetNode(id).Crash()
		c.GetNode(id).Disk.Wipe()
		c.GetNode(id).CanBootstrap = true
		c.GetNode(id).Start()
	}
	c.RunFor(10 * time.Second)
	require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 1).Outcome)
}

func TestAcceptorGetsTheRecordsThatItMissed(t *testing.T) {
	c := newCluster(t, 3)
	c.restrictLinks(proposerP, nodeA, nodeB)
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1)))
	c.waitUntil(func() bool { return c.services[nodeC].GetLocalRecord(testStream).Revision == newRecord(1, 1).Revision })
}
