package membership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShardsMoveAgainAfterAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	for survivorIndex := range 4 { // One of them is no acceptor of the map's register.
		c := newCluster(t, 1, 4)
		drainAndUndrain := func() {
			require.NoError(t, c.changeNodes("a/1", testNode.DrainNodes, "b"))
			c.waitUntilBalanced("a/1")
			require.NoError(t, c.changeNodes("a/1", testNode.UndrainNodes, "b"))
			c.waitUntilBalanced("a/1")
		}
		drainAndUndrain()
		c.RunFor(time.Second)
		erased := slices.Delete(slices.Clone(c.Nodes), survivorIndex, survivorIndex+1)
		for _, node := range erased {
			node.Crash()
			node.Disk.Wipe()
		}
		for _, canBootstrap := range []bool{false, true} {
			for _, node := range erased {
				node.Crash()
				node.CanBootstrap = canBootstrap
				node.Start()
			}
			c.RunFor(10 * time.Second)
		}
		drainAndUndrain()
	}
}
