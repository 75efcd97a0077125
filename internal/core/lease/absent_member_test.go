package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// replaceDisk stops a node, and leaves it an empty disk.
func (c *testCluster) replaceDisk(id topology.NodeID, hasBootstrapFile bool) {
	node := c.GetNode(id)
	node.Crash()
	node.Disk.Wipe()
	node.CanBootstrap = hasBootstrapFile
}

// startClusterWithoutE returns a group of five that has chosen a record on a, b and c, while e has never started.
func startClusterWithoutE(t *testing.T) *testCluster {
	c := newStartingCluster(t, 1, 5, 1)
	c.replaceDisk(nodeE, true)
	for _, id := range []topology.NodeID{nodeA, nodeB, nodeC, nodeD} {
		c.waitUntilCaughtUp(id)
	}
	c.restrictLinks(proposerP, nodeA, nodeB, nodeC)
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1)))
	return c
}

func TestGroupOfFiveFormsWithoutOneMemberWhichJoinsLater(t *testing.T) {
	c := startClusterWithoutE(t)
	c.GetNode(nodeE).Start()
	c.waitUntilCaughtUp(nodeE)
	require.Equal(t, newRecord(1, 1).Revision, c.services[nodeE].GetLocalRecord(testStream).Revision)
	require.False(t, c.services[nodeE].MayLackData())
}

func TestMajorityAloneFormsNoGroup(t *testing.T) {
	for memberCount, absent := range map[int][]topology.NodeID{3: {nodeC}, 5: {nodeD, nodeE}} {
		c := newStartingCluster(t, 1, memberCount, 1)
		for _, id := range absent {
			c.replaceDisk(id, true)
		}
		c.RunFor(10 * time.Second)
		require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 1).Outcome)
		require.Equal(t, absent, c.services[nodeA].GetStatus().AwaitedNodes)
	}
}

func TestStaleBootstrapFilesFormNoSecondGroupWithALateNode(t *testing.T) {
	c := startClusterWithoutE(t)
	c.GetNode(nodeC).Crash()
	c.replaceDisk(nodeA, true)
	c.replaceDisk(nodeB, true)
	c.Network.Block(nodeD, nodeB) // Nothing revokes the file of b.
	for _, id := range []topology.NodeID{nodeA, nodeB, nodeE} {
		c.GetNode(id).Start()
	}
	c.RunFor(10 * time.Second)
	require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 1).Outcome)
	require.False(t, c.isCaughtUp(nodeA) || c.isCaughtUp(nodeB))

	c.Network.Heal()
	c.GetNode(nodeC).Start()
	c.waitUntilAllCaughtUp()
	require.Equal(t, newRecord(1, 1).Revision, c.services[nodeA].GetLocalRecord(testStream).Revision)
}

func TestEmptyPeersWithoutBootstrapFilesFormNoGroup(t *testing.T) {
	c := startClusterWithoutE(t)
	c.GetNode(nodeC).Crash()
	for _, id := range []topology.NodeID{nodeA, nodeB, nodeD} {
		c.replaceDisk(id, false)
	}
	for _, id := range []topology.NodeID{nodeA, nodeB, nodeD, nodeE} {
		c.GetNode(id).Start()
	}
	c.RunFor(10 * time.Second)
	require.False(t, c.isCaughtUp(nodeE))
}
