package revocation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueRestartNeedsNoQuorumOfTheRevocationList(t *testing.T) {
	knownissue.ExpectFailure(t, "K22", "the node serves no stream")
	c := newTestCluster(t)
	acceptors := c.Nodes[0].InitialMap.GetAcceptors(rootName)
	for _, id := range acceptors[:3] {
		c.GetNode(id).Crash()
	}
	node := c.GetNode(acceptors[3])
	node.KillProcess()
	node.Start()
	require.True(t, c.RunUntil(time.Minute, func() bool { return !c.verifiers[node].isStale }), "the node serves no stream")
}

func TestKnownIssuePartitionedNodeStopsHonoringARevokedToken(t *testing.T) {
	knownissue.ExpectFailure(t, "K31", "the node still accepts the token")
	c := newTestCluster(t)
	majority, others := c.splitNodes()
	c.blockLinks(majority, others)
	require.NoError(t, c.startRevocation(majority[0], "a")())
	refusesToken := func() bool { return c.verifiers[others[0]].isStale || c.countEntries(others[0]) > 0 }
	require.True(t, c.RunUntil(2*pollInterval, refusesToken), "the node still accepts the token")
}
