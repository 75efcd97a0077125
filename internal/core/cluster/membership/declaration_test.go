package membership_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/membership"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func (c *testCluster) crashNodes(sites string) {
	for _, id := range listIDs(sites) {
		c.GetNode(id).Crash()
	}
	c.RunFor(5 * time.Second)
}

func (c *testCluster) isCaughtUp(id topology.NodeID) bool {
	return c.nodes[id].lease.GetStatus().IsCaughtUp
}

func TestConcurrentDeclarationsDoNotBothTakeEffect(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		c := newCluster(t, seed, 5)
		c.Network.Latency = 60 * time.Millisecond
		c.backlog.UnderReplicatedSegments = 1
		c.isErasable = true
		c.crashNodes("de")
		results := map[topology.NodeID]error{}
		for index, target := range listIDs("de") {
			c.Nodes[index].Run(func() {
				c.nodes[c.Nodes[index].ID].DeclareLost([]topology.NodeID{target}, nil, func(err error) { results[target] = err })
			})
			c.RunFor(time.Duration(seed) * 10 * time.Millisecond)
		}
		c.waitUntil(func() bool { return len(results) == 2 })
		c.waitUntil(func() bool { return len(c.nodes["c/1"].lease.ListPendingLosses()) == 0 })
		require.False(t, results["d/1"] == nil && results["e/1"] == nil, "seed=%d", seed)
		for target, err := range results {
			require.Equal(t, err == nil, c.getMap("c/1").IsLost(target), "seed=%d", seed)
		}
	}
}

func TestDeclarationThatOnlyItsCoordinatorAppliedStillCounts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5)
	c.isErasable = true
	c.crashNodes("de")
	c.GetNode("a/1").Env.Topology.OnChange(func(*topology.Map) { c.Network.Isolate("a/1") })
	require.NoError(t, c.declareLost("a/1", "e"))
	c.GetNode("b/1").Restart()
	c.GetNode("c/1").Restart()
	c.startNodes("e")
	require.ErrorContains(t, c.declareLost("b/1", "d"), "another command may be declaring [e/1]")
	require.ErrorContains(t, c.declareLost("b/1", "a", "sites:a+d"), "[obstacle sites:a+e]")
	require.NoError(t, c.declareLost("b/1", "a", "sites:a+e"))
}

func TestDeclarationThatHasSpreadSurvivesACrashOfItsCoordinator(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5)
	c.backlog.UnderReplicatedSegments = 1
	c.isErasable = true
	c.crashNodes("de")
	coordinator := c.GetNode("a/1")
	coordinator.Disk.RegisterSyncLatency = 100 * time.Millisecond
	coordinator.Run(func() { c.nodes["a/1"].DeclareLost(listIDs("e"), nil, func(error) {}) })
	c.waitUntil(func() bool { return c.getMap("b/1").IsLost("e/1") })
	coordinator.Restart()
	require.True(t, c.getMap("a/1").IsLost("e/1"), "it would report a refusal, after which a conflicting declaration passes")
}

func TestNodeThatAnotherReachesIsNotDeclaredLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3)
	c.Network.Block("a/1", "c/1")
	c.RunFor(5 * time.Second)
	require.ErrorContains(t, c.declareLost("a/1", "c"), "is running")
}

func TestDeclarationNeedsTheFlagWhileAnotherNodeIsEmpty(t *testing.T) {
	t.Parallel()
	for _, hasBootstrapFile := range []bool{false, true} {
		t.Run(fmt.Sprint("bootstrap=", hasBootstrapFile), func(t *testing.T) {
			c := newCluster(t, 1, 3)
			c.crashNodes("ab")
			c.GetNode("a/1").Disk.Wipe()
			c.GetNode("a/1").CanBootstrap = hasBootstrapFile
			c.startNodes("a")
			for _, via := range listIDs("ac") {
				require.ErrorContains(t, c.declareLost(via, "b"), "[a/1] may have lost data")
			}
			require.ErrorContains(t, c.declareLost("c/1", "b", "unconfirmed", "unread", "unrestored:c/1"), "[obstacle unrestored:a/1]")
			require.NoError(t, c.declareLost("c/1", "b", "unrestored:a"))
			c.waitUntil(func() bool { return c.isCaughtUp("a/1") })
		})
	}
}

func TestDeclarationNeedsTheFlagUntilAReplacedDiskHasItsSegments(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3)
	c.crashNodes("a")
	c.GetNode("a/1").Disk.Wipe()
	c.startNodes("a")
	c.waitUntil(func() bool { return c.isCaughtUp("a/1") })
	c.crashNodes("b")
	c.GetNode("a/1").Restart()
	require.ErrorContains(t, c.declareLost("c/1", "b"), "[a/1] may have lost data")
}

func TestLossIsIncompleteUntilItsSegmentsAreRepaired(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 6)
	sealed := record.Descriptor{ID: record.SegmentID{Epoch: 1}, End: 100, Replicas: []record.Replica{{Node: "e/1"}, {Node: "f/1"}}}
	c.acceptRecord(record.Record{Revision: record.Revision{Epoch: 1, Version: 1}, SealedEnd: 100, Sealed: []record.Descriptor{sealed}})
	c.crashNodes("f")
	require.NoError(t, c.declareLost("a/1", "f"))
	requireIncomplete := func() {
		c.RunFor(15 * time.Second)
		node := c.getProgress("b/1").Nodes[5]
		require.Equal(t, []int{0, 1}, []int{node.ShardCount, node.SegmentCount})
		c.crashNodes("e")
		require.ErrorContains(t, c.declareLost("a/1", "e"), "not repaired")
		c.startNodes("e")
	}
	requireIncomplete()

	sealed.Replicas, c.backlog.UnderReplicatedSegments = sealed.Replicas[:1], 1 // Repair has no target, and drops the replica.
	c.acceptRecord(record.Record{Revision: record.Revision{Epoch: 1, Version: 2}, SealedEnd: 100, Sealed: []record.Descriptor{sealed}})
	requireIncomplete()

	c.backlog.UnderReplicatedSegments = 0
	c.waitUntil(func() bool { return c.getMap("a/1").Nodes[5].IsRepaired })
	c.crashNodes("e")
	require.NoError(t, c.declareLost("a/1", "e"))
}

func TestRemovedNodeDeclaresNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5)
	require.NoError(t, c.changeNodes("b/1", testNode.DrainNodes, "a"))
	c.waitUntilBalanced("a/1")
	for _, id := range listIDs("bcde") { // Members refuse the connections of a removed node.
		c.Network.Block("a/1", id)
		c.Network.Block(id, "a/1")
	}
	require.NoError(t, c.changeNodes("b/1", testNode.RemoveNodes, "a"))
	c.waitUntil(func() bool { return c.getMap("b/1").IsLost("a/1") })
	c.RunFor(5 * time.Second)
	require.ErrorContains(t, c.declareLost("a/1", "e"), "reply from a majority")

	c.GetNode("a/1").Run(func() { c.nodes["a/1"].lease.DeclareLost(listIDs("e")) }) // An earlier release stored it.
	added := c.createNodes("f")
	for _, id := range listIDs("bcde") {
		c.Network.Block(id, "f/1")
	}
	c.startNodes("f")
	c.waitUntil(func() bool { return c.getMap("f/1").Version > 1 })
	c.Network.Heal()
	require.NoError(t, c.addNodes("b/1", added))
	c.waitUntilBalanced("b/1")
	require.False(t, c.getMap("f/1").IsLost("e/1"))
}

func TestEmptyNodeVotesOnlyIfItsLossIsNamed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3)
	c.isErasable = true
	c.crashNodes("ab")
	c.GetNode("a/1").Disk.Wipe()
	c.startNodes("a")
	require.NoError(t, c.declareLost("c/1", "b", "unconfirmed", "unrestored:c"))
	require.False(t, c.RunUntil(time.Minute, func() bool { return c.isCaughtUp("a/1") }))
	require.NoError(t, c.declareLost("c/1", "b", "unrestored:a/1"))
	c.waitUntil(func() bool { return c.isCaughtUp("a/1") })
}

func TestRefusalListsEveryObstacleThatIsNotWaived(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 7)
	c.crashNodes("efg")
	c.GetNode("e/1").Disk.Wipe()
	c.startNodes("e")
	for _, test := range []struct{ waived, expected []string }{
		{nil, []string{"sites:f+g", "unrestored:e/1"}},
		{[]string{"sites:e+f", "unrestored:e", "unconfirmed"}, []string{"sites:f+g"}},
		{[]string{"sites:e+f+g", "unrestored:d/1", "damaged:e/1"}, []string{"unrestored:e/1"}},
	} {
		var refusal *membership.ObstacleError
		require.ErrorAs(t, c.declareLost("a/1", "fg", test.waived...), &refusal)
		require.Equal(t, fmt.Sprint(test.expected), fmt.Sprint(refusal.Obstacles))
	}
	require.NoError(t, c.declareLost("a/1", "fg", "sites:f+g", "unrestored:e/1"))
}

func TestMalformedWaiversAreRefused(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"", "true", "all", "damaged", "unrestored", "unconfirmed:", "unconfirmed:z/1", "sites:a+z", "last-copies", "last-copies:-1", "unread:a"} {
		_, err := membership.ParseWaivers([]string{"unread", text}, world.NewMap(3, 1, 1))
		require.ErrorContains(t, err, fmt.Sprintf("obstacle %q", text))
	}
}

func TestNodeThatMissedItsDeclarationRefersToAnotherNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5)
	c.Network.Isolate("a/1")
	c.RunFor(5 * time.Second)
	require.NoError(t, c.declareLost("b/1", "a"))
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(c.declareLost("a/1", "a")))
}
