package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/witness"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func (c *testCluster) waitUntilVotingInAllShards(id topology.NodeID) {
	c.t.Helper()
	c.waitUntil(func() bool {
		return len(c.nodes[id].lease.ListLocalShards()) == testShardCount && c.getMap(id).Shards[0].Group.Generation > 1
	})
}

func TestProcessRestartJustBeforeAMoveAwaitsNoDeadSite(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5)
	c.crashNodes("c")
	require.NoError(t, c.changeNodes("a/1", testNode.DrainNodes, "de"))
	c.waitUntil(func() bool { return c.nodes["d/1"].lease.GetLocalValue("map").Version == 2 })
	require.False(t, c.getMap("b/1").IsMoving())
	c.GetNode("b/1").KillProcess()
	c.startNodes("b")
	c.waitUntilVotingInAllShards("b/1")
}

func TestMemberThatMissedAMoveReplacesAFailedSite(t *testing.T) {
	t.Parallel()
	for _, isRebooted := range []bool{false, true} {
		c := newCluster(t, 1, 5)
		load := c.startTakeovers(16, 100*time.Millisecond)
		c.Network.Isolate("c/1")
		require.NoError(t, c.changeNodes("a/1", testNode.DrainNodes, "de"))
		c.waitUntilBalanced("a/1")
		c.crashNodes("a")
		if isRebooted {
			c.GetNode("c/1").Restart()
			c.Network.Heal()
			c.RunFor(20 * time.Second)
			require.Empty(t, c.nodes["c/1"].lease.ListLocalShards(), "its disk may be rolled back")
			c.startNodes("a")
		}
		c.Network.Heal()
		c.waitUntilVotingInAllShards("c/1")
		load.checkHistory()
	}
}

func TestShardsSurviveTheLossOfADominantRegion(t *testing.T) {
	t.Parallel()
	nodes := world.NewMap(5, 1, 1).Nodes
	for index, region := range "wwwsn" {
		nodes[index].Region = string(region)
	}
	c := newClusterWithMap(t, 1, topology.NewMap(nodes, testShardCount))
	load := c.startTakeovers(16, 100*time.Millisecond)
	c.waitUntilBalanced("d/1")
	c.crashNodes("abc")
	load.checkHistory()
	require.NoError(t, c.declareLost("d/1", "abc", "sites:a+b+c"))
}

func TestDrainNeedsTwoOtherRunningSites(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3)
	require.NoError(t, c.addNodes("a/1", c.createNodes("de")))
	require.ErrorContains(t, c.changeNodes("a/1", testNode.DrainNodes, "ab"), `only the sites ["c"]`)
	c.startNodes("de")
	c.waitUntilBalanced("a/1")
	require.NoError(t, c.changeNodes("a/1", testNode.DrainNodes, "ab"))
}

// drainInTurn moves every shard once for each element of siteLists. An empty one undrains d and e.
func (c *testCluster) drainInTurn(siteLists ...string) {
	for _, sites := range siteLists {
		if sites == "" {
			require.NoError(c.t, c.changeNodes("a/1", testNode.UndrainNodes, "de"))
		} else {
			require.NoError(c.t, c.changeNodes("a/1", testNode.DrainNodes, sites))
		}
		c.waitUntilBalanced("a/1")
	}
}

func TestMemberThatWasStoppedDuringMovesReplacesAFailedSite(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ attended, missed []string }{
		{missed: []string{"de"}},
		{missed: []string{"de", "", "de"}},
		{attended: []string{"de", ""}, missed: []string{"de"}},
	} {
		c := newCluster(t, 1, 5)
		load := c.startTakeovers(16, 100*time.Millisecond)
		c.drainInTurn(test.attended...)
		c.GetNode("c/1").KillProcess()
		c.drainInTurn(test.missed...)
		c.crashNodes("a")
		c.startNodes("c")
		c.waitUntil(func() bool {
			return c.getMap("c/1").Version == c.getMap("b/1").Version && !c.GetNode("c/1").HasUnsyncedRegisters()
		})
		c.GetNode("c/1").KillProcess()
		c.startNodes("c")
		c.waitUntilVotingInAllShards("c/1")
		load.checkHistory()
	}
}

func TestDiskThatMissedABootIsNotAdmittedToALaterGroup(t *testing.T) {
	t.Parallel()
	for _, missed := range [][]string{nil, {"de", ""}} {
		c := newCluster(t, 1, 5)
		node := c.GetNode("c/1")
		node.KillProcess()
		memory, snapshot := node.WitnessMemory, node.Disk.TakeSnapshot()
		c.drainInTurn(missed...)
		node.WitnessMemory = make(witness.Words, memory.Len())
		node.Start()
		c.RunFor(5 * time.Second)
		node.KillProcess()
		c.drainInTurn("de")
		node.Start()
		c.waitUntilVotingInAllShards("c/1")

		c.crashNodes("a")
		node.KillProcess()
		node.Disk.RestoreSnapshot(snapshot)
		node.WitnessMemory = memory
		node.Start()
		c.RunFor(20 * time.Second)
		require.Empty(t, c.nodes["c/1"].lease.ListLocalShards())
	}
}
