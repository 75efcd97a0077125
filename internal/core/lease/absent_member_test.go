package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// The erased members cannot tell this from a new cluster with an absent node. See journal/absent-initial-nodes.md.
func TestErasedMembersWithBootstrapFilesAwaitTheSurvivor(t *testing.T) {
	c := newCluster(t, 5)
	c.restrictLinks(proposerP, nodeC, nodeD, nodeE)
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1)))
	erased := []topology.NodeID{nodeA, nodeB, nodeC, nodeD}
	c.GetNode(nodeE).Crash()
	for _, id := range erased {
		node := c.GetNode(id)
		node.Crash()
		node.Disk.Wipe()
		node.CanBootstrap = true
	}
	for _, id := range erased {
		c.GetNode(id).Start()
	}
	c.RunFor(10 * time.Second)
	require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 2).Outcome)
	require.Equal(t, []topology.NodeID{nodeE}, c.services[nodeA].GetStatus().AwaitedNodes)
}
