package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRemovalWaitsForDirectInput(t *testing.T) {
	t.Parallel()
	c := newDrainedCluster(t, 3)
	hasDirectInput := true
	c.nodes["z/1"].monitor.HasDirectInput = func() bool { return hasDirectInput }
	c.RunFor(5 * time.Second)
	require.NoError(t, c.changeNodes("a/1", testNode.RemoveNodes, "z"))
	c.RunFor(30 * time.Second)
	require.False(t, c.getMap("a/1").IsLost("z/1"))
	require.Equal(t, listIDs("z"), c.getProgress("a/1").DirectInputNodes)
	hasDirectInput = false
	c.waitUntil(func() bool { return c.getMap("a/1").IsLost("z/1") })
}
