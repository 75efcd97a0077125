package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

const nodeX, nodeY, nodeZ topology.NodeID = "x/1", "y/1", "z/1"

// movingCluster moves its only shard from a/1, b/1 and c/1 to x/1, y/1 and z/1.
type movingCluster struct {
	*testCluster
	moving *topology.Map
}

// newMovingCluster drops all map notices, so that a test decides which nodes have the new map.
func newMovingCluster(t *testing.T) movingCluster {
	c := newCluster(t, 3)
	initial := c.Nodes[0].InitialMap
	shard := topology.Shard{Group: topology.Group{Generation: 2, Members: []topology.NodeID{nodeX, nodeY, nodeZ}}, Move: &topology.Move{From: initial.Shards[0].Group}}
	moving := initial
	for _, id := range shard.Group.Members {
		node := c.AddNode(topology.Node{ID: id, Site: string(id), Region: string(id)}, initial)
		node.Start()
		moving, shard.Move.Boots = moving.WithNodes([]topology.Node{node.Node}), append(shard.Move.Boots, node.Env.Boot)
	}
	moving.Version, moving.Shards = 2, []topology.Shard{shard}
	filterMessages(c, func(world.Packet, *mapNotice) world.Action { return world.Drop })
	return movingCluster{c, moving}
}

func (c movingCluster) applyMap(chosen *topology.Map, nodes ...topology.NodeID) {
	for _, id := range nodes {
		c.GetNode(id).Run(func() { c.services[id].PublishMap(chosen) })
	}
	c.RunFor(time.Second)
}

func TestHandoverMergesMajorityOfRetiredGroup(t *testing.T) {
	c := newMovingCluster(t)
	c.applyMap(c.moving, nodeC, nodeX, nodeY, nodeZ, proposerQ)
	require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 1).Outcome)
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1)))
	c.applyMap(c.moving, nodeB)
	require.Equal(t, NoQuorum, c.runAccept(proposerP, newRecord(1, 2)))
	require.Equal(t, Vote{Outcome: Preempted, Record: newRecord(1, 1), Promised: 1}, c.runPrepare(proposerQ, 1))

	c.Network.Filter = nil
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 2)), "the round follows the shard")
}

func TestHandoverDiscardsSupersededReport(t *testing.T) {
	c := newMovingCluster(t)
	c.applyMap(c.moving, nodeA, nodeX, nodeY, nodeZ, proposerQ)
	c.restartEmpty(nodeA)
	c.waitUntilCaughtUp(nodeA)
	c.restrictLinks(proposerP, nodeA, nodeC)
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1)))
	c.applyMap(c.moving, nodeB)
	require.False(t, c.services[nodeX].canVote(0))
	c.applyMap(c.moving, nodeA)
	require.Equal(t, newRecord(1, 1), c.runRead(proposerQ).Record)
}

func TestRetirementSurvivesDiskLoss(t *testing.T) {
	c := newMovingCluster(t)
	c.applyMap(c.moving, nodeA, nodeB, nodeX, nodeY, nodeZ)
	c.restartEmpty(nodeA)
	require.Equal(t, NoQuorum, c.runAccept(proposerP, newRecord(1, 1)))
}

func TestOldMemberCatchesUpBeforeHandover(t *testing.T) {
	c := newMovingCluster(t)
	image := c.GetNode(nodeA).Disk.TakeSnapshot()
	c.restrictLinks(proposerP, nodeA, nodeB)
	c.runAccept(proposerP, newRecord(1, 1))
	c.GetNode(nodeB).Pause()
	c.restartWithDisk(nodeA, image)
	c.applyMap(c.moving, nodeA, nodeC, nodeX, nodeY, nodeZ, proposerQ)
	c.GetNode(nodeB).Resume()
	require.Equal(t, newRecord(1, 1), c.runRead(proposerQ).Record)
}

func TestMoveDoesNotWaitForDeadNewMember(t *testing.T) {
	c := newMovingCluster(t)
	c.runAccept(proposerP, newRecord(1, 1))
	c.GetNode(nodeZ).Crash()
	c.applyMap(c.moving, nodeA, nodeB, nodeX, nodeY, proposerQ)
	require.True(t, c.runRead(proposerQ).IsChosen)

	finished := *c.moving
	finished.Version, finished.Shards = 3, []topology.Shard{{Group: c.moving.Shards[0].Group}}
	c.GetNode(nodeZ).Start()
	c.applyMap(&finished, nodeA, nodeB, nodeX, nodeY, nodeZ)
	require.True(t, c.services[nodeZ].canVote(0), "the marker is inherited through catch-up")
	require.Equal(t, newRecord(1, 1), c.services[nodeZ].GetLocalRecord(testStream))
	require.Empty(t, c.listTreeEntries(nodeA))
}

func TestMarkerIsInheritedOnlyFromAMemberThatHasIt(t *testing.T) {
	c := newMovingCluster(t)
	c.runAccept(proposerP, newRecord(1, 1))
	c.applyMap(c.moving, nodeA, nodeB, nodeX)
	for _, id := range []topology.NodeID{nodeA, nodeB, nodeX} {
		c.GetNode(id).Pause()
	}
	finished := *c.moving
	finished.Version, finished.Shards = 3, []topology.Shard{{Group: c.moving.Shards[0].Group}}
	c.applyMap(c.moving, nodeY, nodeZ)
	c.applyMap(&finished, nodeY, nodeZ)
	require.False(t, c.services[nodeZ].canVote(0))
	c.GetNode(nodeX).Resume()
	c.waitUntil(func() bool { return c.services[nodeZ].canVote(0) })
	require.Equal(t, newRecord(1, 1), c.services[nodeZ].GetLocalRecord(testStream))
}

func TestNewMemberThatStoppedAfterItsPrefetchIsIntact(t *testing.T) {
	c := newMovingCluster(t)
	c.runAccept(proposerP, newRecord(1, 1))
	c.GetNode(nodeZ).Run(func() { c.services[nodeZ].PrefetchShard(0) })
	c.RunFor(time.Second)
	c.GetNode(nodeZ).Crash()
	c.applyMap(c.moving, nodeA, nodeB, nodeX, nodeY)
	finished := *c.moving
	finished.Version, finished.Shards = 3, []topology.Shard{{Group: c.moving.Shards[0].Group}}
	c.restartEmpty(nodeY)
	c.GetNode(nodeZ).Start()
	c.applyMap(&finished, nodeX, nodeY, nodeZ, proposerQ)
	require.Equal(t, newRecord(1, 1), c.runRead(proposerQ).Record)
}

func TestRestartedNewMemberCatchesUp(t *testing.T) {
	c := newMovingCluster(t)
	c.applyMap(c.moving, nodeA, nodeB, nodeX, nodeY, nodeZ, proposerP, proposerQ)
	c.restrictLinks(proposerP, nodeX, nodeY)
	require.Equal(t, Granted, c.runPrepare(proposerP, 1).Outcome)
	c.restartEmpty(nodeX)
	c.applyMap(c.moving, nodeX)
	c.restrictLinks(proposerQ, nodeX, nodeZ)
	require.Equal(t, Preempted, c.runPrepare(proposerQ, 1).Outcome)
}

func TestEditedInitialMapIsRefused(t *testing.T) {
	var err error
	w := world.New(world.Config{Map: world.NewMap(3, 1, 1), OnStart: func(node *world.Node) { _, err = NewService(node.Env, node.Registers) }})
	w.RunFor(time.Second)
	w.Nodes[0].InitialMap = world.NewMap(5, 1, 1)
	w.Nodes[0].Restart()
	require.ErrorContains(t, err, "assigns shards differently")
}

func TestNewMemberWithAnotherBaseBootCatchesUp(t *testing.T) {
	c := newMovingCluster(t)
	shard := c.moving.Shards[0]
	for _, id := range shard.Group.Members {
		shard.Move.BaseBoots = append(shard.Move.BaseBoots, c.services[id].GetBaseBoot())
	}
	c.applyMap(c.moving, nodeA, nodeB, nodeX, nodeY, nodeZ, proposerP, proposerQ)
	c.restrictLinks(proposerP, nodeX, nodeY)
	require.Equal(t, Granted, c.runPrepare(proposerP, 1).Outcome)
	c.restartEmpty(nodeX)
	c.applyMap(c.moving, nodeX)
	c.restrictLinks(proposerQ, nodeX, nodeZ)
	require.Equal(t, Preempted, c.runPrepare(proposerQ, 1).Outcome)
}

func TestRedirectedRoundDoesNotKeepItsStragglerTimeout(t *testing.T) {
	c := newMovingCluster(t)
	c.restrictLinks(proposerP, nodeA, nodeC)
	c.runAccept(proposerP, newRecord(1, 1))
	c.Network.Block(proposerQ, nodeC)
	waitForError := startOperation(c.testCluster, proposerQ, func(s *Service, done func(error)) {
		s.Read(testStream, func(_ Snapshot, err error) { done(err) })
	})
	c.waitUntil(func() bool { return c.services[proposerQ].listRounds()[0].tally.hasMajority() })
	c.applyMap(c.moving, proposerQ, nodeA, nodeB, nodeC, nodeX, nodeY, nodeZ)
	require.NoError(t, waitForError())
}

// startSlowHandover loses the pages of the handover for the given duration.
func (c movingCluster) startSlowHandover(duration time.Duration) {
	c.runAccept(proposerP, newRecord(1, 1))
	end := c.Now() + duration
	filterMessages(c.testCluster, func(world.Packet, *pageReply) world.Action {
		if c.Now() < end {
			return world.Drop
		}
		return world.Deliver
	})
	c.GetNode(proposerQ).Run(func() { c.services[proposerQ].PublishMap(c.moving) })
}

func TestRoundOutlastsASlowHandover(t *testing.T) {
	c := newMovingCluster(t)
	c.startSlowHandover(2 * RoundTimeout)
	require.Equal(t, newRecord(1, 1), c.runRead(proposerQ).Record)
}

func TestRoundDoesNotAwaitAHandoverWithoutAMajority(t *testing.T) {
	c := newMovingCluster(t)
	c.startSlowHandover(time.Minute)
	c.RunFor(time.Second)
	c.GetNode(nodeA).Crash()
	c.GetNode(nodeB).Crash()
	startedAt := c.Now()
	require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 2).Outcome)
	require.Less(t, c.Now()-startedAt, 3*RoundTimeout/2)
}

func TestNewMemberThatMissedTheMoveJoinsOnlyWithTheNamedBaseBoot(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		c := newMovingCluster(t)
		c.RunFor(time.Second)
		c.GetNode(nodeZ).KillProcess()
		if isRebooted {
			c.GetNode(nodeZ).WitnessMemory = nil
		}
		c.applyMap(c.moving, nodeA, nodeB, nodeX, nodeY)
		finished := *c.moving
		finished.Version, finished.Shards = 3, []topology.Shard{{Group: c.moving.Shards[0].Group}}
		c.GetNode(nodeX).Crash()
		c.GetNode(nodeZ).Start()
		c.applyMap(&finished, nodeY, nodeZ)
		require.Equal(t, !isRebooted, c.services[nodeZ].canVote(0))
	}
}
