package membership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// These are the kinds of package lease's acceptRequest and pageReply.
const acceptKind, pageKind = 21, 30

// newDrainedCluster returns acceptorCount acceptors, and the drained node z/1.
func newDrainedCluster(t *testing.T, acceptorCount int) *testCluster {
	c := newCluster(t, 1, acceptorCount)
	require.NoError(t, c.addNodes("a/1", c.createNodes("z")))
	require.NoError(t, c.changeNodes("a/1", testNode.DrainNodes, "z"))
	c.startNodes("z")
	return c
}

// proposeOnly delivers a version of a record to the acceptors in sites, and keeps them from passing it on.
func (c *testCluster) proposeOnly(sites string, version uint64, sealed ...record.Descriptor) {
	c.Network.Filter = func(packet world.Packet) world.Action {
		if kind := packet.Message.Route().Kind; kind == pageKind || kind == acceptKind && !slices.Contains(listIDs(sites), packet.To) {
			return world.Drop
		}
		return world.Deliver
	}
	proposal := record.Record{Revision: record.Revision{Epoch: 1, Version: version}, Sealed: sealed, SealedEnd: 100}
	if len(sealed) == 0 {
		proposal.StartOffset = proposal.SealedEnd
	}
	require.NoError(c.t, c.runOperation("a/1", func(n testNode, done func(error)) { n.lease.Accept("news", proposal, func(lease.Vote) { done(nil) }) }))
	sites = "abcde" // The filter delivers later proposals to all acceptors.
}

var segmentOnDrainedNode = record.Descriptor{End: 100, Replicas: []record.Replica{{Node: "a/1"}, {Node: "z/1"}}}

func TestRemovalFinishesWithADeadAcceptor(t *testing.T) {
	t.Parallel()
	for _, acceptorCount := range []int{3, 5} {
		c := newDrainedCluster(t, acceptorCount)
		c.proposeOnly("abcde", 1, segmentOnDrainedNode)
		c.crashNodes("b")
		require.NoError(t, c.changeNodes("a/1", testNode.RemoveNodes, "z"))
		c.RunFor(30 * time.Second)
		require.False(t, c.getMap("a/1").IsLost("z/1"))
		c.proposeOnly("abcde", 2)
		c.waitUntil(func() bool { return c.getMap("a/1").IsLost("z/1") })
	}
}

func TestDrainHasSegmentCountsWithADeadAcceptor(t *testing.T) {
	t.Parallel()
	c := newDrainedCluster(t, 3)
	c.crashNodes("b")
	for deadline := c.Now() + time.Minute; !c.getProgress("z/1").HasSegmentCounts; {
		require.Less(t, c.Now(), deadline)
	}
}

func TestUnchosenRecordHidesNoSegmentFromAMajority(t *testing.T) {
	t.Parallel()
	c := newDrainedCluster(t, 3)
	c.proposeOnly("ab", 1, segmentOnDrainedNode)
	c.proposeOnly("a", 2)
	c.crashNodes("b")
	require.NoError(t, c.changeNodes("a/1", testNode.RemoveNodes, "z"))
	c.waitUntil(func() bool { return c.getMap("a/1").IsLost("z/1") })
	require.EqualValues(t, 100, c.nodes["c/1"].lease.GetLocalRecord("news").StartOffset, "b/1 and c/1 would restore version 1")
}

func TestProgressNamesTheNodesThatTakeNoCopies(t *testing.T) {
	t.Parallel()
	c := newDrainedCluster(t, 3)
	c.GetNode("c/1").Disk.IsFull, c.GetNode("z/1").Disk.IsFull = true, true
	c.nodes["b/1"].monitor.RecordStorageState(env.Sender{Node: "b/1", Boot: c.GetNode("b/1").Env.Boot}, peers.StorageState{LacksSpareSpace: true})
	c.RunFor(10 * time.Second)
	require.Equal(t, listIDs("bc"), c.getProgress("a/1").FullNodes)
}

func TestRemovalAvoidsADeadNodeThatWouldGetItsShards(t *testing.T) {
	t.Parallel()
	for _, siteCount := range []int{5, 6, 7} {
		c := newCluster(t, 1, siteCount)
		c.crashNodes("b")
		require.NoError(t, c.changeNodes("c/1", testNode.DrainNodes, "a"))
		load := c.startTakeovers(50, 50*time.Millisecond)
		require.NoError(t, c.changeNodes("c/1", testNode.RemoveNodes, "a"))
		c.waitUntil(func() bool { return c.getMap("c/1").IsLost("a/1") })
		c.startNodes("b")
		c.waitUntilBalanced("c/1")
		load.checkHistory()
	}
}

func TestDrainAwaitsADeadNodeWithoutThreeOtherSites(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	c.crashNodes("b")
	require.NoError(t, c.changeNodes("c/1", testNode.DrainNodes, "a"))
	c.RunFor(30 * time.Second)
	require.Equal(t, listIDs("b"), c.getProgress("c/1").AwaitedNodes)
	for _, shard := range c.getMap("c/1").Shards {
		require.Len(t, shard.Group.Members, 3)
	}
	c.startNodes("b")
	c.waitUntilBalanced("c/1")
}
