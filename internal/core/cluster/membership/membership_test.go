package membership_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func (c *testCluster) countStoredRegisters(id topology.NodeID) (count int) {
	for _, entry := range c.GetNode(id).Disk.ListRegisters() {
		if _, isRegister := lease.DecodeStoredRegister(entry); isRegister {
			count++
		}
	}
	return count
}

func TestTakeoversStayFastWhileAllAcceptorsAreReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5)
	c.Network.Latency = 60 * time.Millisecond
	added := c.createNodes("fghij")
	c.startNodes("fghij")
	load := c.startTakeovers(300, 10*time.Millisecond)
	c.RunFor(3 * time.Second)
	require.False(t, c.nodes["f/1"].lease.GetStatus().IsCaughtUp, "a node outside the map is not ready")
	require.NoError(t, c.addNodes("a/1", added))
	c.waitUntilBalanced("a/1")
	require.NoError(t, c.changeNodes("a/1", testNode.DrainNodes, "abcde"))
	c.waitUntilBalanced("a/1")
	load.checkHistory()
	require.Less(t, load.maxDuration, 1500*time.Millisecond)
	require.Zero(t, c.GetCounter("baton_lease_round_timeouts_total"))
	require.Zero(t, c.countStoredRegisters("a/1"))
	t.Log("longest takeover:", load.maxDuration)
}

func TestMoveWaitsForNewNodeAndSurvivesItsInitiator(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5)
	require.NoError(t, c.addNodes("a/1", c.createNodes("f")))
	c.GetNode("a/1").Crash()
	c.RunFor(10 * time.Second)
	progress := c.getProgress("b/1")
	require.EqualValues(t, 2, progress.MapVersion)
	require.Equal(t, listIDs("af"), progress.AwaitedNodes)
	require.Positive(t, progress.PendingShardCount)

	c.startNodes("f")
	c.waitUntilBalanced("b/1")
	c.GetNode("a/1").Disk.Wipe()
	c.startNodes("a")
	c.waitUntil(func() bool { return c.nodes["a/1"].lease.GetStatus().IsCaughtUp })
	require.Equal(t, c.getMap("b/1"), c.getMap("a/1"))
	require.Len(t, c.nodes["a/1"].lease.ListLocalShards(), c.getProgress("b/1").Nodes[0].ShardCount)
}

func TestOldGroupKeepsItsStateUntilTheHandover(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3)
	require.NoError(t, c.addNodes("a/1", c.createNodes("defghijklmnopq")))
	c.Network.Filter = func(packet world.Packet) world.Action { // No move starts before the drain.
		if fmt.Sprintf("%T", packet.Message) == "*membership.statusRequest" {
			return world.Drop
		}
		return world.Deliver
	}
	c.startNodes("defghijklmnopq")
	c.RunFor(2 * time.Second)
	require.NoError(t, c.changeNodes("a/1", testNode.DrainNodes, "abc"))
	c.Network.Filter = nil
	var moving *topology.Map
	c.waitUntil(func() bool {
		return slices.ContainsFunc(listIDs("abc"), func(id topology.NodeID) bool { moving = c.getMap(id); return moving.IsMoving() })
	})
	// The map's own group keeps a majority, so it could choose a version that ends the move.
	shardIndex := slices.IndexFunc(moving.Shards, func(shard topology.Shard) bool {
		isMember := func(id topology.NodeID) bool { return slices.Contains(shard.Group.Members, id) }
		return shard.Move != nil && len(slices.DeleteFunc(slices.Clone(moving.GetAcceptors("map")), isMember)) >= shard.Group.CountMajority()
	})
	members := moving.Shards[shardIndex].Group.Members
	for _, id := range members {
		c.Network.Isolate(id)
	}
	c.RunFor(10 * time.Second)
	c.Network.Heal()
	c.waitUntil(func() bool { return slices.Contains(c.nodes[members[0]].lease.ListLocalShards(), shardIndex) })
}

func TestRecordedChangeSpreadsWithoutItsBroadcast(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5)
	c.GetNode("a/1").Env.Topology.OnChange(func(*topology.Map) { c.Network.Isolate("a/1") })
	require.NoError(t, c.changeNodes("a/1", testNode.DrainNodes, "a"))
	c.waitUntil(func() bool { return c.getMap("b/1").Nodes[0].State == topology.NodeDraining })
}

func TestConcurrentChangesAreAllApplied(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5)
	doneCount := 0
	for index, node := range c.createNodes("fgh") {
		c.Nodes[index].Run(func() {
			c.nodes[c.Nodes[index].ID].AddNodes([]topology.Node{node}, func(err error) {
				require.NoError(t, err)
				doneCount++
			})
		})
	}
	c.waitUntil(func() bool { return doneCount == 3 && len(c.getMap("e/1").Nodes) == 8 })
}

func TestUnsafeChangesAreRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5)
	require.ErrorContains(t, c.changeNodes("a/1", testNode.DrainNodes, "abc"), "leave 2 active sites")
	require.ErrorContains(t, c.changeNodes("a/1", testNode.RemoveNodes, "b"), "must be draining")
	require.ErrorContains(t, c.addNodes("a/1", []topology.Node{{ID: "b/1", Site: "b", Region: "other"}}), "already a member")
	require.ErrorContains(t, c.addNodes("a/1", []topology.Node{{ID: "b/2", Site: "b", Region: "other"}}), "both region")
	region := c.GetNode("b/1").Region
	require.ErrorContains(t, c.addNodes("a/1", []topology.Node{{ID: "f/1", Site: "f", Region: strings.ToUpper(region)}}), "is also spelled")
	require.ErrorContains(t, c.addNodes("a/1", []topology.Node{{ID: "B/2", Site: "B", Region: region}}), `site "B" is also spelled "b"`)
	require.ErrorContains(t, c.declareLost("a/1", "b"), "is running")
	for _, id := range listIDs("cde") {
		c.GetNode(id).Crash()
	}
	c.RunFor(20 * time.Second)
	require.ErrorContains(t, c.declareLost("a/1", "cde", "sites:c+d+e"), "never have a majority")
	require.ErrorContains(t, c.declareLost("a/1", "e", "unreachable:d"), "reply from a majority")
	c.startNodes("c")
	require.ErrorContains(t, c.declareLost("a/1", "e"), "[d/1] did not report")
	require.NoError(t, c.declareLost("a/1", "e", "unreachable:d"))
	require.ErrorContains(t, c.declareLost("a/1", "d"), "--accept-data-loss")
	require.NoError(t, c.declareLost("a/1", "d", "unrepaired:e"))
	c.waitUntilBalanced("a/1")
	require.ErrorContains(t, c.addNodes("a/1", []topology.Node{c.GetNode("e/1").Node}), "new name")
	require.ErrorContains(t, c.changeNodes("a/1", testNode.UndrainNodes, "e"), "new name")
}

func TestDeclaringLostUnblocksEveryGroup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3)
	load := c.startTakeovers(16, 100*time.Millisecond)
	c.RunFor(3 * time.Second)
	c.GetNode("c/1").Crash()
	c.GetNode("b/1").Restart()
	c.RunFor(20 * time.Second)
	require.Equal(t, lease.Status{AwaitedNodes: listIDs("c")}, c.nodes["b/1"].lease.GetStatus())
	replacement := c.createNodes("d")
	require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(c.addNodes("a/1", replacement)))

	c.GetNode("a/1").Env.Topology.OnChange(func(*topology.Map) { c.Network.Isolate("a/1") })
	require.NoError(t, c.declareLost("a/1", "c"))
	c.GetNode("a/1").Restart()
	c.Network.Heal()
	load.checkHistory()
	require.True(t, c.getProgress("a/1").NeedsSite)

	c.startNodes("cd")
	require.NoError(t, c.addNodes("a/1", replacement))
	c.waitUntilBalanced("a/1")
	load.checkHistory()
	require.Empty(t, c.nodes["c/1"].lease.ListLocalShards(), "a lost node never rejoins")
}

func (c *testCluster) acceptRecord(proposal record.Record) (outcome lease.Outcome) {
	require.NoError(c.t, c.runOperation("a/1", func(n testNode, done func(error)) {
		n.lease.Accept("news", proposal, func(vote lease.Vote) {
			outcome = vote.Outcome
			done(nil)
		})
	}))
	return outcome
}

func TestPauseDuringACountDoesNotDelayARemovalFurther(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	sealed := record.Descriptor{ID: record.SegmentID{Epoch: 1}, End: 100, Replicas: []record.Replica{{Node: "a/1"}, {Node: "d/1"}}}
	c.acceptRecord(record.Record{Revision: record.Revision{Epoch: 1, Version: 1}, SealedEnd: 100, Sealed: []record.Descriptor{sealed}})
	require.NoError(t, c.changeNodes("a/1", testNode.DrainNodes, "d"))
	require.NoError(t, c.changeNodes("a/1", testNode.RemoveNodes, "d"))
	c.RunFor(15 * time.Second)
	paused := c.GetNode("c/1")
	c.Network.Filter = func(packet world.Packet) world.Action {
		if packet.From.Node == paused.ID && fmt.Sprintf("%T", packet.Message) == "*lease.readRequest" {
			c.Network.Filter = nil
			c.AfterFunc(0, paused.Pause)
		}
		return world.Deliver
	}
	c.waitUntil(paused.IsPaused)
	c.RunFor(5 * time.Minute)
	paused.Resume()
	c.RunFor(5 * time.Second)
	c.acceptRecord(record.Record{Revision: record.Revision{Epoch: 1, Version: 2}, StartOffset: 100, SealedEnd: 100})
	c.RunFor(30 * time.Second)
	require.Equal(t, topology.NodeRemoved, c.getMap("b/1").Nodes[3].State)
}

func TestRemovalWaitsUntilNoSegmentListsTheNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	sealed := record.Descriptor{ID: record.SegmentID{Epoch: 1}, End: 100, Replicas: []record.Replica{{Node: "a/1"}, {Node: "d/1"}}}
	c.acceptRecord(record.Record{Revision: record.Revision{Epoch: 1, Version: 1}, SealedEnd: 100, Sealed: []record.Descriptor{sealed}})
	require.NoError(t, c.changeNodes("a/1", testNode.DrainNodes, "d"))
	require.NoError(t, c.changeNodes("a/1", testNode.RemoveNodes, "d"))
	requireOneSegment := func() {
		c.RunFor(15 * time.Second)
		node := c.getProgress("b/1").Nodes[3]
		require.Equal(t, []any{"removing", 0, 1}, []any{node.State, node.ShardCount, node.SegmentCount})
	}
	requireOneSegment()
	require.NoError(t, c.runOperation("a/1", func(n testNode, done func(error)) { n.lease.CreateDescriptor("news", sealed, done) }))
	requireOneSegment()

	open := record.Descriptor{ID: record.SegmentID{Epoch: 1, Version: 2}, Start: 100, Replicas: sealed.Replicas}
	require.Equal(t, lease.Preempted, c.acceptRecord(record.Record{Revision: open.ID, Open: &open}), "new segment on a leaving node")

	c.Network.Block("a/1", "c/1") // The stale register of c/1 must not prevent the removal.
	moved := record.Descriptor{ID: sealed.ID, End: 100, Version: 1, Replicas: []record.Replica{{Node: "a/1"}, {Node: "b/1"}}}
	require.NoError(t, c.runOperation("a/1", func(n testNode, done func(error)) { n.lease.SwapDescriptor("news", moved, done) }))
	c.Network.Heal()
	c.waitUntil(func() bool { return c.getMap("b/1").Nodes[3].State == topology.NodeRemoved })
}

func TestRemovalPreemptsAProposerThatBuildsOnAHiddenRecord(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	require.NoError(t, c.changeNodes("a/1", testNode.DrainNodes, "d"))
	c.waitUntilBalanced("a/1")
	sealed := record.Descriptor{ID: record.SegmentID{Epoch: 1}, End: 100, Replicas: []record.Replica{{Node: "a/1"}, {Node: "d/1"}}}
	retained := record.Record{Revision: record.Revision{Epoch: 1, Version: 1}, SealedEnd: 100, Sealed: []record.Descriptor{sealed}}
	require.Equal(t, lease.Granted, c.acceptRecord(retained))

	c.Network.Isolate("a/1")
	trimmed := record.Record{Revision: record.Revision{Epoch: 2, Version: 1}, StartOffset: 100, SealedEnd: 100}
	require.Equal(t, lease.NoQuorum, c.acceptRecord(trimmed))
	require.NoError(t, c.runOperation("d/1", func(n testNode, done func(error)) {
		n.lease.Prepare("news", 3, lease.Claim{}, func(vote lease.Vote) {
			require.Equal(t, lease.Vote{Outcome: lease.Granted, Record: retained, Promised: 3}, vote)
			done(nil)
		})
	}))
	c.Network.Heal()
	for _, id := range listIDs("bc") { // Catch-up copies the unchosen trim to the other acceptors.
		c.GetNode(id).Restart()
		c.RunFor(2 * time.Second)
	}

	require.NoError(t, c.changeNodes("a/1", testNode.RemoveNodes, "d"))
	c.waitUntil(func() bool { return c.getMap("a/1").Nodes[3].State == topology.NodeRemoved })
	retained.Revision.Epoch = 3
	require.Equal(t, lease.Preempted, c.acceptRecord(retained), "a chosen record lists the removed node")
}

func TestUndrainRestoresTheOriginalGroups(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 5)
	require.NoError(t, c.changeNodes("a/1", testNode.DrainNodes, "e"))
	c.waitUntil(func() bool { return c.getMap("a/1").IsMoving() })
	require.ErrorContains(t, c.addNodes("a/1", []topology.Node{c.GetNode("e/1").Node}), "undrain it")
	require.NoError(t, c.changeNodes("a/1", testNode.UndrainNodes, "e"))
	c.waitUntilBalanced("a/1")
	require.Len(t, c.nodes["e/1"].lease.ListLocalShards(), testShardCount)
}

// replaceNodeWithoutPublishing replaces a/1 by d/1. It returns the node that had the end of the moves
// chosen, and that crashed before it could publish that map.
func (c *testCluster) replaceNodeWithoutPublishing() (proposer *world.Node, version uint64) {
	replacement := c.createNodes("d")
	c.startNodes("d")
	c.GetNode("a/1").Crash()
	c.RunFor(20 * time.Second)
	require.NoError(c.t, c.declareLost("b/1", "a"))
	for _, node := range c.Nodes[1:] {
		node.Env.Topology.OnChange(func(current *topology.Map) {
			hasLostMember := func(shard topology.Shard) bool { return slices.Contains(shard.Group.Members, "a/1") }
			if proposer == nil && !current.IsMoving() && !slices.ContainsFunc(current.Shards, hasLostMember) {
				proposer = node
				c.Network.Isolate(node.ID)
			}
		})
	}
	require.NoError(c.t, c.addNodes("b/1", replacement))
	c.waitUntil(func() bool { return proposer != nil })
	version = c.getMap(proposer.ID).Version
	proposer.Crash()
	return proposer, version
}

// declareSecondLoss overrides the refusal of a second unrepaired site. It requires that the flag has no other
// effect: no node may lack data, so the declaration marks none as intact.
func (c *testCluster) declareSecondLoss(via topology.NodeID, site string) {
	require.ErrorContains(c.t, c.declareLost(via, site), "not repaired")
	c.AfterEvent = func() {
		for _, node := range c.Nodes {
			require.False(c.t, node.IsRunning() && c.nodes[node.ID].lease.MayLackData(), "node %s may lack data", node.ID)
		}
	}
	require.NoError(c.t, c.declareLost(via, site, "unrepaired:a"))
	c.AfterEvent = nil
}

func TestSecondLossIsAcceptedAfterAnUnpublishedEndOfAllMoves(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3)
	proposer, version := c.replaceNodeWithoutPublishing()
	survivors := slices.DeleteFunc(listIDs("bcd"), func(id topology.NodeID) bool { return id == proposer.ID })
	c.GetNode(survivors[0]).Restart()
	c.RunFor(20 * time.Second)
	require.True(t, c.getMap(survivors[1]).IsMoving())

	c.declareSecondLoss(survivors[1], proposer.Site)
	c.waitUntil(func() bool { return c.getMap(survivors[0]).Version >= version })
}

func TestNewMemberVotesAfterTheOldGroupHasLostItsMajority(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3)
	c.Network.Filter = func(packet world.Packet) world.Action {
		if packet.To == "d/1" && (c.getMap("b/1").Version > 2 || c.getMap("c/1").Version > 2) { // Version 3 starts the moves.
			return world.Drop
		}
		return world.Deliver
	}
	proposer, version := c.replaceNodeWithoutPublishing()
	c.Network.Filter = nil
	c.RunFor(20 * time.Second)
	require.True(t, c.getMap("d/1").IsMoving())
	require.Empty(t, c.nodes["d/1"].lease.ListLocalShards())

	survivor := slices.DeleteFunc(listIDs("bc"), func(id topology.NodeID) bool { return id == proposer.ID })[0]
	c.declareSecondLoss(survivor, proposer.Site)
	c.waitUntil(func() bool { return c.getMap("d/1").Version >= version })
	require.Len(t, c.nodes["d/1"].lease.ListLocalShards(), testShardCount)
}

func TestSecondLossIsRefusedDuringAMove(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 6)
	c.crashNodes("a")
	c.crashNodes("c")
	require.NoError(t, c.declareLost("b/1", "a", "unreachable:c"))
	c.waitUntil(func() bool { return c.getMap("b/1").IsMoving() })
	require.ErrorContains(t, c.declareLost("b/1", "c"), "[a/1] are lost, and their data is not repaired")
}
