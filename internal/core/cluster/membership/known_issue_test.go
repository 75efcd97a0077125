package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueRemovalFinishesWithADeadAcceptor(t *testing.T) {
	knownissue.ExpectFailure(t, "K24", "f/1 is not removed")
	c := newCluster(t, 1, 6)
	require.NoError(t, c.changeNodes("a/1", testNode.DrainNodes, "f"))
	c.waitUntilBalanced("a/1")
	c.crashNodes("b")
	require.NoError(t, c.changeNodes("a/1", testNode.RemoveNodes, "f"))
	require.True(t, c.RunUntil(time.Minute, func() bool { return c.getMap("a/1").IsLost("f/1") }), "f/1 is not removed")
}
