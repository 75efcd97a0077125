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
