package membership_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// newRelease4Cluster returns a cluster that release 4 created, and whose nodes all run that release.
func newRelease4Cluster(t *testing.T, siteCount int) *testCluster {
	c := newClusterWithMap(t, 1, world.NewMap(siteCount, 1, testShardCount).WithMinRelease(topology.Release4))
	for _, node := range c.Nodes {
		c.restartWithRelease(string(node.ID[:1]), topology.Release4)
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

func (c *testCluster) waitForRelease5(sites string) {
	c.t.Helper()
	c.waitUntil(func() bool {
		return !slices.ContainsFunc(listIDs(sites), func(id topology.NodeID) bool { return !c.GetNode(id).Env.HasMinRelease(topology.Release5) })
	})
}

func TestNewClusterStartsAtTheCurrentRelease(t *testing.T) {
	t.Parallel()
	newCluster(t, 1, 3).requireMinRelease("abc", topology.CurrentRelease)
}

func TestMinReleaseRisesWithTheLastNodeAndOutlastsRestarts(t *testing.T) {
	t.Parallel()
	c := newRelease4Cluster(t, 6)
	c.restartWithRelease("abcde", topology.Release5)
	c.RunFor(time.Minute)
	c.requireMinRelease("abcdef", topology.Release4)
	c.restartWithRelease("f", topology.Release5)
	c.waitForRelease5("abcdef")
	c.crashNodes("abcdef")
	c.startNodes("a")
	c.requireMinRelease("a", topology.Release5)
}

func TestStoppedNodeDelaysTheRaiseUntilItIsLost(t *testing.T) {
	t.Parallel()
	c := newRelease4Cluster(t, 5)
	c.restartWithRelease("bcde", topology.Release5)
	c.RunFor(10 * time.Second)
	c.crashNodes("e")
	c.RunFor(10 * time.Second)
	c.restartWithRelease("a", topology.Release5)
	c.RunFor(time.Minute)
	c.requireMinRelease("abcd", topology.Release4)
	require.NoError(t, c.declareLost("a/1", "e"))
	c.waitForRelease5("abcd")
}

func TestAddedNodeLearnsTheMinRelease(t *testing.T) {
	t.Parallel()
	c := newRelease4Cluster(t, 3)
	c.restartWithRelease("abc", topology.Release5)
	c.waitForRelease5("abc")
	require.NoError(t, c.addNodes("a/1", c.createNodes("d")))
	c.startNodes("d")
	c.waitUntilBalanced("a/1")
	c.requireMinRelease("abcd", topology.Release5)
}

func TestInitialMapDoesNotRaiseTheMinReleaseOfAUsedStore(t *testing.T) {
	t.Parallel()
	c := newRelease4Cluster(t, 3)
	c.Nodes[0].InitialMap = c.Nodes[0].InitialMap.WithMinRelease(topology.Release5)
	c.restartWithRelease("a", topology.Release5)
	c.RunFor(time.Minute)
	c.requireMinRelease("abc", topology.Release4)
}

// requireRefusal checks that a/1 exchanges no message with older, and admits it again after an upgrade.
func (c *testCluster) requireRefusal(older topology.NodeID) {
	c.t.Helper()
	monitor := c.nodes["a/1"].monitor
	c.waitUntil(func() bool { return monitor.IsRefused(older) })
	deliveryCount, sentCount := c.GetNode("a/1").Env.Router.CountDeliveries(older), 0
	c.Network.Filter = func(packet world.Packet) world.Action {
		if packet.From.Node == "a/1" && packet.To == older {
			sentCount++
		}
		return world.Deliver
	}
	c.RunFor(time.Minute)
	require.False(c.t, monitor.GetStatus(older).IsReachable)
	require.Equal(c.t, deliveryCount, c.GetNode("a/1").Env.Router.CountDeliveries(older))
	require.Zero(c.t, sentCount)
	c.restartWithRelease(string(older[:1]), topology.Release5)
	c.waitUntil(func() bool { return monitor.GetStatus(older).IsReachable })
	require.False(c.t, monitor.IsRefused(older))
}

func TestRelease4IsRefusedAfterTheRaise(t *testing.T) {
	t.Parallel()
	c := newRelease4Cluster(t, 3)
	c.restartWithRelease("ab", topology.Release5)
	c.waitUntil(func() bool { return c.nodes["a/1"].monitor.GetStatus("c/1").IsReachable })
	oldDisk := c.GetNode("c/1").Disk.TakeSnapshot()
	c.restartWithRelease("c", topology.Release5)
	c.waitForRelease5("abc")
	c.crashNodes("c")
	c.GetNode("c/1").Disk.RestoreSnapshot(oldDisk)
	c.restartWithRelease("c", topology.Release4)
	c.requireRefusal("c/1")
	c.GetNode("c/1").Run(func() { c.nodes["c/1"].lease.HandleConnect("a/1") })
	c.RunFor(100 * time.Millisecond) // One round trip and a sync, which is less than the interval of gossip.
	c.requireMinRelease("abc", topology.Release5)
}

func TestNodeWithoutAReleaseIsAlwaysRefused(t *testing.T) {
	t.Parallel()
	c := newRelease4Cluster(t, 3)
	c.restartWithRelease("a", topology.Release5)
	c.restartWithRelease("c", 0)
	c.requireRefusal("c/1")
	c.requireMinRelease("a", topology.Release4)
}

func TestNodeWithAnOutdatedMapDoesNotRaiseTheMinRelease(t *testing.T) {
	t.Parallel()
	c := newRelease4Cluster(t, 3)
	oldDisk := c.GetNode("a/1").Disk.TakeSnapshot()
	added := c.createNodes("d")
	c.restartWithRelease("d", topology.Release4)
	require.NoError(t, c.addNodes("a/1", added))
	c.waitUntilBalanced("a/1")
	c.Network.Filter = func(packet world.Packet) world.Action {
		if packet.To == "a/1" && fmt.Sprintf("%T", packet.Message) == "*lease.mapNotice" {
			return world.Drop
		}
		return world.Deliver
	}
	c.crashNodes("a")
	c.GetNode("a/1").Disk.RestoreSnapshot(oldDisk)
	c.restartWithRelease("abc", topology.Release5)
	c.RunFor(time.Minute)
	require.Len(t, c.getMap("a/1").Nodes, 3)
	c.requireMinRelease("abc", topology.Release4)
}
