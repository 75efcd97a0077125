package membership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// newRelease3Cluster returns a cluster that release 3 created, and whose nodes all run that release.
func newRelease3Cluster(t *testing.T, siteCount int) *testCluster {
	c := newClusterWithMap(t, 1, world.NewMap(siteCount, 1, testShardCount).WithMinRelease(0))
	for _, node := range c.Nodes {
		c.restartWithRelease(string(node.ID[:1]), topology.Release3)
	}
	c.RunFor(10 * time.Second)
	return c
}

func (c *testCluster) restartWithRelease(sites string, release topology.Release) {
	for _, id := range listIDs(sites) {
		c.GetNode(id).Release = release
		c.GetNode(id).Restart()
	}
}

func (c *testCluster) requireMinRelease(sites string, expected topology.Release) {
	c.t.Helper()
	for _, id := range listIDs(sites) {
		require.Equal(c.t, expected, c.getMap(id).GetMinRelease(), "node %s", id)
	}
}

func (c *testCluster) waitForRelease4(sites string) {
	c.t.Helper()
	c.waitUntil(func() bool {
		return !slices.ContainsFunc(listIDs(sites), func(id topology.NodeID) bool { return !c.GetNode(id).Env.HasMinRelease(topology.Release4) })
	})
}

func TestNewClusterStartsAtTheCurrentRelease(t *testing.T) {
	t.Parallel()
	newCluster(t, 1, 3).requireMinRelease("abc", topology.CurrentRelease)
}

func TestMinReleaseRisesWithTheLastNodeAndOutlastsRestarts(t *testing.T) {
	t.Parallel()
	c := newRelease3Cluster(t, 6)
	c.restartWithRelease("abcde", topology.Release4)
	c.RunFor(time.Minute)
	c.requireMinRelease("abcdef", topology.Release3)
	c.restartWithRelease("f", topology.Release4)
	c.waitForRelease4("abcdef")
	c.crashNodes("abcdef")
	c.startNodes("a")
	c.requireMinRelease("a", topology.Release4)
}

func TestStoppedNodeDelaysTheRaiseUntilItIsLost(t *testing.T) {
	t.Parallel()
	c := newRelease3Cluster(t, 5)
	c.restartWithRelease("bcde", topology.Release4)
	c.RunFor(10 * time.Second)
	c.crashNodes("e")
	c.RunFor(10 * time.Second)
	c.restartWithRelease("a", topology.Release4)
	c.RunFor(time.Minute)
	c.requireMinRelease("abcd", topology.Release3)
	require.NoError(t, c.declareLost("a/1", "e", false))
	c.waitForRelease4("abcd")
}

func TestAddedNodeLearnsTheMinRelease(t *testing.T) {
	t.Parallel()
	c := newRelease3Cluster(t, 3)
	c.restartWithRelease("abc", topology.Release4)
	c.waitForRelease4("abc")
	require.NoError(t, c.addNodes("a/1", c.createNodes("d")))
	c.startNodes("d")
	c.waitUntilBalanced("a/1")
	c.requireMinRelease("abcd", topology.Release4)
}

func TestInitialMapDoesNotRaiseTheMinReleaseOfAUsedStore(t *testing.T) {
	t.Parallel()
	c := newRelease3Cluster(t, 3)
	c.Nodes[0].InitialMap = c.Nodes[0].InitialMap.WithMinRelease(topology.Release4)
	c.restartWithRelease("a", topology.Release4)
	c.RunFor(time.Minute)
	c.requireMinRelease("abc", topology.Release3)
}
