package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func TestLaterStartsDoNotConfirmAnUndetectedRollback(t *testing.T) {
	for name, stopNode := range map[string]func(*world.Node){"reboot": (*world.Node).Crash, "process restart": (*world.Node).KillProcess} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithMap(t, world.NewMap(3, 1, 2))
			restored, holder, absent := c.Nodes[0], c.Nodes[1], c.Nodes[2]
			absent.Crash()
			c.RunFor(20 * time.Second)
			snapshot := restored.Disk.TakeSnapshot()
			c.publishSegments(1)
			holder.Crash()
			restored.Crash()
			restored.Disk.RestoreSnapshot(snapshot)
			c.RunFor(time.Second)
			absent.Start()
			for range 3 {
				restored.Start()
				c.RunFor(time.Minute)
				require.ErrorContains(t, c.attemptDeclaration(holder), "[a/1 c/1] may have lost data: they rebooted")
				stopNode(restored)
			}
		})
	}
}

func TestRollbackOfAnOpenSegmentMakesADeclarationNeedTheFlag(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	holder, restored := c.Nodes[0], c.Nodes[1]
	c.Nodes[2].Disk.IsFull = true
	c.RunFor(5 * time.Second)
	snapshot := restored.Disk.TakeSnapshot()
	c.openSegment(record.SessionAttributes{})
	c.RunFor(2 * time.Second)
	holder.Crash()
	restored.Crash()
	restored.Disk.RestoreSnapshot(snapshot)
	restored.Start()
	c.RunFor(time.Minute)
	require.ErrorContains(t, c.attemptDeclaration(holder), "[b/1] may have lost data")
}

func TestAuditDoesNotConfirmADiskBeforeItsRegistersHaveCaughtUp(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 1))
	holder, restored, absent := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	issueKey := func() uint64 {
		generation, err := awaitResult(c, func(e *engine.Engine, done func(uint64, error)) { e.Ingest.IssueKey(stream, done) })
		require.NoError(t, err)
		return generation
	}
	revoked := issueKey()
	c.RunFor(time.Minute)
	absent.KillProcess()
	c.RunFor(time.Minute)
	snapshot := restored.Disk.TakeSnapshot()
	current, err := awaitResult(c, func(e *engine.Engine, done func(uint64, error)) { e.Ingest.ResetKey(stream, revoked, done) })
	require.NoError(t, err)
	c.RunFor(3 * time.Minute)
	restored.Crash()
	restored.Disk.RestoreSnapshot(snapshot)
	c.filterPackets(world.Drop, func(packet world.Packet) bool { // Audits use the control lane, and registers the bulk lane.
		return packet.From.Node == holder.ID && packet.Message.Route().Lane == env.LaneBulk
	})
	absent.Start()
	restored.Start()
	c.RunFor(time.Minute)
	holder.KillProcess()
	c.RunFor(5 * time.Second)
	require.ErrorContains(t, c.attemptDeclaration(holder), "[b/1] may have lost data: they rebooted")

	c.Network.Filter = nil
	holder.Start()
	c.RunFor(time.Minute)
	holder.Crash()
	c.RunFor(5 * time.Second)
	require.NoError(t, c.awaitDeclaration(holder))
	require.Equal(t, current, issueKey())
}

func TestStaleMinorityDoesNotConfirmARebootedDisk(t *testing.T) {
	c := newCluster(t)
	restored, holder, restarted := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	c.Network.Isolate(c.Nodes[3].ID)
	c.Network.Isolate(c.Nodes[4].ID)
	restarted.Disk.IsFull = true
	c.RunFor(20 * time.Second)
	snapshot := restored.Disk.TakeSnapshot()
	c.publishSegments(1)
	holder.Crash()
	restored.Crash()
	restarted.KillProcess()
	restored.Disk.RestoreSnapshot(snapshot)
	c.RunFor(time.Second)
	c.Network.Heal()
	restored.Start()
	restarted.Start()
	c.RunFor(3 * time.Minute)
	require.ErrorContains(t, c.attemptDeclaration(holder), "[a/1] may have lost data: they rebooted")
}

func TestAuditConfirmsTheDisksAfterAPowerLoss(t *testing.T) {
	c := newCluster(t)
	c.publishSegments(1)
	for _, node := range c.Nodes {
		node.Crash()
	}
	c.RunFor(time.Second)
	for _, node := range c.Nodes {
		node.Start()
	}
	c.RunFor(30 * time.Second)
	c.Nodes[0].Crash()
	c.Nodes[1].KillProcess()
	c.Nodes[1].Start()
	c.RunFor(5 * time.Second)
	require.NoError(t, c.awaitDeclaration(c.Nodes[0]))
}

func TestFlagRecoversFromAPowerLossThatDestroyedASite(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	c.openSegment(record.SessionAttributes{})
	for _, node := range c.Nodes {
		node.Crash()
	}
	c.RunFor(time.Second)
	c.Nodes[1].Start()
	c.Nodes[2].Start()
	c.RunFor(30 * time.Second)
	require.ErrorContains(t, c.attemptDeclaration(c.Nodes[0]), "[b/1 c/1] may have lost data: they rebooted")
	c.overrideDeclaration(c.Nodes[0].ID)
	c.RunFor(30 * time.Second)
	c.requireReadable(0)
}

func TestWitnessDetectsARollbackThatLosesOnlyAppends(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	holder, restored, absent := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	absent.KillProcess()
	c.RunFor(time.Minute)
	c.openSegment(record.SessionAttributes{})
	c.RunFor(2 * time.Second)
	snapshot := restored.Disk.TakeSnapshot()
	holder.Run(func() { c.owner.Write(protocol.NewChunk(segmentBytes, make([]byte, chunkBytes))) })
	c.RunFor(2 * time.Second)
	require.EqualValues(t, segmentBytes+chunkBytes, c.encoder.acked)
	holder.Crash()
	restored.KillProcess()
	restored.Disk.RestoreSnapshot(snapshot)
	c.RunFor(time.Second)
	restored.Start()
	absent.Start()
	c.RunFor(time.Minute)
	require.ErrorContains(t, c.attemptDeclaration(holder), "[b/1] may have lost data that is not restored")
}

// requireLastCopyIsProtected stops the first node, and restarts the second on snapshot.
func (c *testCluster) requireLastCopyIsProtected(snapshot world.DiskImage, stopNode func(*world.Node)) {
	holder, restored := c.Nodes[0], c.Nodes[1]
	holder.Crash()
	stopNode(restored)
	restored.Disk.RestoreSnapshot(snapshot)
	c.RunFor(time.Second) // No heartbeat of the old boot remains in flight.
	c.Network.Heal()
	restored.Start()
	c.RunFor(time.Minute)
	key := holder.Disk.ListSegments()[0]
	for _, node := range c.Nodes {
		require.Equal(c.t, node == holder, protocol.CountPayloadBytes(node.Disk.ListChunks(key)) == len(c.published), "node %s has all acked bytes", node.ID)
	}
	require.ErrorContains(c.t, c.attemptDeclaration(holder), "[b/1] may have lost data")
}

// appendAfterSnapshot returns a snapshot of the second node, as soon as that and the first have acked one more chunk.
func (c *testCluster) appendAfterSnapshot() world.DiskImage {
	c.openSegment(record.SessionAttributes{})
	c.RunFor(2 * time.Second)
	snapshot := c.Nodes[1].Disk.TakeSnapshot()
	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		return packet.To == c.Nodes[2].ID && hasType(packet, "*segment.Append")
	})
	chunk := protocol.NewChunk(segmentBytes, []byte("last"))
	c.published = append(c.published, chunk.Payload...)
	c.Nodes[0].Run(func() { c.owner.Write(chunk) })
	require.True(c.t, c.RunUntil(time.Second, func() bool { return c.encoder.acked == chunk.End() }))
	return snapshot
}

func TestWitnessDetectsARollbackOfTheLastAppend(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	c.requireLastCopyIsProtected(c.appendAfterSnapshot(), (*world.Node).KillProcess)
}

func TestPeerThatWasCutOffBeforeTheSnapshotDoesNotConfirmIt(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	c.Network.Isolate(c.Nodes[2].ID)
	c.RunFor(3 * time.Second)
	snapshot := c.Nodes[1].Disk.TakeSnapshot()
	c.RunFor(20 * time.Second)
	c.publishSegments(1)
	c.requireLastCopyIsProtected(snapshot, (*world.Node).Crash)
	for _, stopNode := range []func(*world.Node){(*world.Node).KillProcess, (*world.Node).Crash} {
		stopNode(c.Nodes[1])
		c.Nodes[1].Start()
		c.RunFor(time.Minute)
		require.ErrorContains(t, c.attemptDeclaration(c.Nodes[0]), "[b/1] may have lost data")
	}
}

func TestPeerThatWasCutOffAfterTheSnapshotOfAnIdleNodeDoesNotConfirmIt(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	c.RunFor(time.Minute)
	snapshot := c.Nodes[1].Disk.TakeSnapshot()
	c.RunFor(7 * time.Second)
	c.Network.Isolate(c.Nodes[2].ID)
	c.RunFor(20 * time.Second)
	c.publishSegments(1)
	c.requireLastCopyIsProtected(snapshot, (*world.Node).Crash)
}

func TestPeersDoNotConfirmARollbackToTheStartOfAPartition(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	c.RunFor(20 * time.Second)
	snapshot := c.Nodes[1].Disk.TakeSnapshot()
	c.Network.Isolate(c.Nodes[2].ID)
	c.RunFor(20 * time.Second)
	c.publishSegments(1)
	c.requireLastCopyIsProtected(snapshot, (*world.Node).Crash)
}

func TestPeersDoNotConfirmARollbackOfTheLastSecond(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	c.requireLastCopyIsProtected(c.appendAfterSnapshot(), (*world.Node).Crash)
}

func TestDiskFailureWithoutAPendingVoteKeepsTheWitness(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	c.publishSegments(1)
	c.RunFor(time.Minute)
	failed := c.Nodes[1]
	c.Nodes[2].Crash()
	c.RunFor(time.Minute)
	failed.Disk.Fail()
	c.RunFor(2 * time.Second)
	require.Error(t, c.engines[failed].Lease.GetStatus().StoreError)
	failed.KillProcess()
	failed.Start()
	c.RunFor(5 * time.Second)
	require.True(t, c.engines[failed].Lease.GetStatus().IsCaughtUp)
}
