package lease

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/witness"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestKillBetweenTheFirstSyncAndTheWitnessUpdateNeedsNoCatchUp(t *testing.T) {
	c := newCluster(t, 3)
	require.Equal(t, Granted, c.runPrepare(proposerP, 1).Outcome)
	c.GetNode(nodeC).Crash()
	node, incarnations := c.GetNode(nodeA), c.services[nodeA].shards[0].current.Incarnations
	for range 2 {
		node.KillProcess()
		memory := slices.Clone(node.WitnessMemory.(witness.Words))
		node.Start()
		c.waitUntil(func() bool { return !node.HasUnsyncedRegisters() })
		node.WitnessMemory = memory
	}
	node.KillProcess()
	node.Start()
	c.waitUntilCaughtUp(nodeA)
	require.Equal(t, incarnations, c.services[nodeA].shards[0].current.Incarnations)
	require.Equal(t, Preempted, c.runPrepare(proposerQ, 1).Outcome)
}

func TestWitnessThatMissedABootDoesNotReplaceCatchUp(t *testing.T) {
	c := newCluster(t, 3)
	c.RunFor(time.Second)
	node := c.GetNode(nodeA)
	node.KillProcess()
	memory, snapshot := node.WitnessMemory, node.Disk.TakeSnapshot()
	node.WitnessMemory = nil
	node.Start()
	c.waitUntilCaughtUp(nodeA)
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1)))

	node.KillProcess()
	node.Disk.RestoreSnapshot(snapshot)
	node.WitnessMemory = memory
	node.Start()
	c.waitUntilCaughtUp(nodeA)
	require.Equal(t, newRecord(1, 1), c.services[nodeA].GetLocalRecord(testStream))
}

// An admitted member resumes with incarnation 0, also after a crash between its registration and the sync of it.
func TestSupersededNoticeProvesARollbackOnlyAfterAStoredRegistration(t *testing.T) {
	for incarnation, isRolledBack := range []bool{false, true} {
		c := newCluster(t, 3)
		c.RunFor(time.Second)
		node := c.GetNode(nodeA)
		node.KillProcess()
		node.Start()
		c.waitUntilCaughtUp(nodeA)
		service := c.services[nodeA]
		self := service.shards[0].current
		require.True(t, service.hasInheritedBaseBoot())
		self.Incarnations[self.selfIndex] = uint64(incarnation)
		node.Run(func() {
			service.handleSupersededNotice(env.Sender{Node: nodeB}, &supersededNotice{Group: self.getID(), Incarnation: uint64(incarnation) + 1})
		})
		require.False(t, service.hasInheritedBaseBoot())
		require.Equal(t, isRolledBack, service.MayLackData(), "incarnation=%d", incarnation)
	}
}

func TestWitnessIsClearedUnlessAFailedDiskNeverStartedTheWrite(t *testing.T) {
	for name, test := range map[string]struct {
		fail      func(*world.Disk, *Service)
		isCleared bool
	}{
		"write after a failure":  {func(disk *world.Disk, s *Service) { disk.Fail(); s.saveMap() }, false},
		"write during a failure": {func(disk *world.Disk, s *Service) { s.saveMap(); disk.Fail() }, true},
		"refused write":          {func(disk *world.Disk, s *Service) { disk.RegisterQueueBytes = 0; s.saveMap() }, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.RunFor(time.Second)
			service := c.services[nodeA]
			test.fail(c.GetNode(nodeA).Disk, service)
			c.waitUntil(func() bool { return service.GetStatus().StoreError != nil })
			require.Equal(t, test.isCleared, service.env.Witness.GetRegisterVersion() == 0)
		})
	}
}

// In both executions c/1 is down, and a/1 and b/1 have the same registers. No answer is correct for both.
func TestShardBlocksForBothARebootedAndARolledBackAcceptor(t *testing.T) {
	var survivingEntries []any
	for _, expected := range []record.Record{newRecord(1, 1), newRecord(1, 2)} {
		c := newCluster(t, 3)
		c.runAccept(proposerP, newRecord(1, 1))
		c.RunFor(time.Second)
		snapshot := c.GetNode(nodeA).Disk.TakeSnapshot()
		c.Network.Isolate(nodeB)
		require.Equal(t, Granted, c.runAccept(proposerP, expected))
		c.GetNode(nodeC).Crash()
		c.restartWithDisk(nodeA, snapshot)
		c.Network.Heal()
		c.RunFor(10 * time.Second)
		survivingEntries = append(survivingEntries, []any{c.listTreeEntries(nodeA), c.listTreeEntries(nodeB)})
		require.Equal(t, NoQuorum, c.runPrepare(proposerQ, 1).Outcome)
		c.GetNode(nodeC).Start()
		c.waitUntilAllCaughtUp()
		require.Equal(t, expected, c.runRead(proposerQ).Record)
	}
	require.Equal(t, survivingEntries[0], survivingEntries[1])
}
