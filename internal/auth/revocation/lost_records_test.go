package revocation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// splitByRole returns the three acceptors of a page in a cluster of four nodes, and the other node.
func (c *testCluster) splitByRole(pageName string) (acceptors []*world.Node, survivor *world.Node) {
	for _, node := range c.Nodes {
		if slices.Contains(node.InitialMap.GetAcceptors(pageName), node.ID) {
			acceptors = append(acceptors, node)
		} else {
			survivor = node
		}
	}
	return acceptors, survivor
}

// eraseAndBootstrap follows "Lost records" in docs/operations.md.
func (c *testCluster) eraseAndBootstrap(nodes []*world.Node) {
	for _, node := range nodes {
		node.Crash()
		node.Disk.Wipe()
	}
	for _, canBootstrap := range []bool{false, true} {
		for _, node := range nodes {
			node.Crash()
			node.CanBootstrap = canBootstrap
			node.Start()
		}
		c.RunFor(3 * time.Second)
	}
}

func (c *testCluster) revokeInTurn(node *world.Node, tokenIDs ...string) {
	for _, tokenID := range tokenIDs {
		require.NoError(c.t, c.startRevocation(node, tokenID)())
	}
}

func TestRevocationAppliesAfterTheRegisterWasLost(t *testing.T) {
	c := newClusterWithMap(t, 1, world.NewMap(4, 1, testShardCount))
	acceptors, _ := c.splitByRole(rootName)
	c.revokeInTurn(acceptors[0], "a", "b", "c")
	c.RunFor(time.Second)
	c.eraseAndBootstrap(acceptors)
	c.revokeInTurn(acceptors[0], "new")
	c.requireListsAfter(time.Second, "a", "b", "c", "new")
}

func TestReturningCopyIsMergedWithTheRegisterThatReplacedIt(t *testing.T) {
	for newCount := 1; newCount <= 4; newCount++ { // The register's version is below that of the copy, equal, or above.
		t.Run(fmt.Sprint("new_count=", newCount), func(t *testing.T) {
			c := newClusterWithMap(t, 1, world.NewMap(4, 1, testShardCount))
			acceptors, survivor := c.splitByRole(rootName)
			c.revokeInTurn(acceptors[0], "a", "b")
			c.RunFor(time.Second)
			survivor.Crash()
			c.eraseAndBootstrap(acceptors)
			newIDs := generateIDs("new", newCount)
			for _, tokenID := range newIDs {
				_ = c.startRevocation(acceptors[0], tokenID)() // It is stored even if it is not confirmed.
			}
			survivor.Start()
			c.requireListsAfter(pollInterval, append(newIDs, "a", "b")...)
		})
	}
}

func TestListIsFreshAgainAfterAnOverflowPageWasLost(t *testing.T) {
	c := newClusterWithMap(t, 1, world.NewMap(4, 1, testShardCount))
	pageName := formatPageName("key", 0)
	acceptors, survivor := c.splitByRole(pageName)
	require.NoError(t, c.startRevocations(survivor, "key", time.Hour, generateIDs("a", maxPageEntryCount+1)...)())
	require.NoError(t, c.startRevocations(survivor, "key", time.Hour, "b")())
	c.RunFor(time.Second)
	c.eraseAndBootstrap(acceptors)
	require.NoError(t, c.startRevocations(acceptors[0], "key", time.Hour, "new")())
	c.RunFor(2 * freshnessTimeout)
	for _, node := range c.Nodes {
		require.False(t, c.verifiers[node].isStale, "node=%s", node.ID)
		require.Contains(t, c.verifiers[node].pages[pageName], "new", "node=%s", node.ID)
	}
}
