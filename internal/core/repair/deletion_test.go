package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

func (c *testCluster) deleteStream() {
	c.runOperation(func(e *engine.Engine, done func(error)) { e.Ingest.DeleteStream(stream, 0, done) })
}

func (c *testCluster) setDisksFull(isFull bool) {
	for _, node := range c.Nodes {
		node.Disk.IsFull = isFull
	}
}

func TestDeletionFreesSpaceWhileEveryDiskIsFull(t *testing.T) {
	c := newCluster(t)
	c.publishSegments(3)
	c.setDisksFull(true)
	c.RunFor(2 * time.Second)
	c.deleteStream()
	c.waitForStoredCopies(0)
}

// fillDisksDuringAppend leaves a tail that needs a copy: two replicas reboot, so it may have been acked.
func (c *testCluster) fillDisksDuringAppend() {
	c.failOwnerWithTail(func() {
		c.setDisksFull(true)
		c.GetNode(c.readRecord().Open.Replicas[1].Node).Restart()
		c.Nodes[0].Restart()
	})
	require.NotNil(c.t, c.readRecord().Open)
}

// failOwnerWithTail runs injectFault once only the owner and tailHolders have the last chunk.
func (c *testCluster) failOwnerWithTail(injectFault func(), tailHolders ...topology.NodeID) {
	c.openSegment(record.SessionAttributes{})
	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		return hasType(packet, "*segment.Append") && packet.To != c.Nodes[0].ID && !slices.Contains(tailHolders, packet.To)
	})
	tail := protocol.NewChunk(protocol.Offset(len(c.published)), make([]byte, chunkBytes))
	c.published = append(c.published, tail.Payload...)
	c.Nodes[0].Run(func() { c.owner.Write(tail) })
	c.RunFor(100 * time.Millisecond)
	injectFault()
	c.Network.Filter = nil
	c.RunFor(20 * time.Second)
}

func TestStreamWithATailIsDeletedWhileEveryDiskIsFull(t *testing.T) {
	c := newCluster(t)
	c.publishSegments(2)
	c.fillDisksDuringAppend()
	c.deleteStream()
	require.EqualValues(t, len(c.published), c.readRecord().StartOffset)
	c.waitForStoredCopies(0)
}

func TestStreamWithATailIsTrimmedWhileEveryDiskIsFull(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprintf("is_restarted=%t", isRestarted), func(t *testing.T) {
			c := newCluster(t, withOptions(func(options *repair.Options) {
				options.Retention.MaxAge, options.SweepInterval = 5*time.Minute, time.Minute
			}))
			c.publishSegments(2)
			c.fillDisksDuringAppend()
			if isRestarted {
				for _, node := range c.Nodes {
					node.Restart()
				}
			}
			c.waitForStoredCopies(3)
			trimmed := c.readRecord()
			// Releasing an abandoned later segment would make a replica refuse to recover the open one.
			require.False(t, trimmed.HasClosedSegment(record.SegmentID{Epoch: trimmed.Open.ID.Epoch + 1, Version: 1}))
			c.RunFor(time.Minute)
			require.Equal(t, trimmed.Revision, c.readRecord().Revision)

			c.setDisksFull(false)
			c.waitUntil(func() bool { return c.readRecord().Open == nil })
			c.requireReadable(2 * segmentBytes)
		})
	}
}

func TestSweepDeletesOnlyAbandonedSegments(t *testing.T) {
	testenv.SkipSlowTest(t)
	c := newCluster(t)
	last := c.publishSegments(60)
	notClosed := record.SegmentID{Epoch: last.ID.Epoch + 1, Version: 1}
	for _, id := range []record.SegmentID{{Epoch: 1, Version: 9}, {Epoch: 16, Version: 9}, {Epoch: 45, Version: 9}, notClosed} {
		c.runOperation(func(e *engine.Engine, done func(error)) {
			e.Chunks.Append(record.SegmentKey{Stream: stream, ID: id}, []protocol.Chunk{protocol.NewChunk(0, []byte("tail"))}, done)
		})
	}
	c.Nodes[0].Restart()
	c.RunFor(2 * time.Minute)
	require.Equal(t, 3*60+1, c.countStoredCopies())
	require.Contains(t, c.Nodes[0].Disk.ListSegments(), record.SegmentKey{Stream: stream, ID: notClosed})
	require.True(t, c.hasCopies(3))
}

func TestDelayedSwapCannotListADeletedCopy(t *testing.T) {
	clusterMap := world.NewMap(5, 1, 1)
	for clusterMap.GetShardIndex(stream)%5 < 3 { // The coordinator must hold no copy, or its pause would get the same target listed.
		clusterMap = world.NewMap(5, 1, clusterMap.ShardCount+1)
	}
	c := newClusterWithMap(t, clusterMap, withOptions(func(options *repair.Options) { options.UnreachableTimeout = time.Minute }))
	sealed := c.publishSegments(8)
	c.RunFor(100 * time.Second)
	initialVersion := c.listDescriptors()[0].Version
	c.filterPackets(world.Hold, func(packet world.Packet) bool { return hasType(packet, "*repair.transferReply") })
	c.Network.Isolate(sealed.Owner)
	c.waitUntil(func() bool { return len(c.Network.Held) > 0 })

	// The coordinator has the confirmation, and pauses before any acceptor receives its swap.
	coordinator, target := c.GetNode(c.Network.Held[0].To), c.GetNode(c.Network.Held[0].From.Node)
	hasProposed := false
	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		isProposal := hasType(packet, "*lease.prepareRequest")
		hasProposed = hasProposed || isProposal
		return isProposal
	})
	c.Network.Release(nil)
	require.True(t, c.RunUntil(time.Second, func() bool { return hasProposed }))
	coordinator.Pause()
	confirmed := target.Disk.ListSegments()
	require.NotEmpty(t, confirmed)
	c.Network.Filter = nil
	c.Network.Heal()
	target.Restart()
	for _, key := range confirmed { // The target may also get copies that replace those of the paused node.
		c.waitUntil(func() bool { return len(target.Disk.ListChunks(key)) == 0 })
	}

	for _, current := range c.listDescriptors() {
		if current.Version == initialVersion {
			require.NotContains(t, confirmed, getKey(current), "the swap to the next version can still be chosen")
		}
	}
	coordinator.Resume()
	c.RunFor(3 * time.Second)
	require.True(t, c.hasCopies(3))
}

func TestCopyAndDeletionOfOneSegmentExcludeEachOther(t *testing.T) {
	c := newCluster(t)
	sealed := c.publishSegments(1)
	c.RunFor(time.Minute)
	target := c.Nodes[slices.IndexFunc(c.Nodes, func(node *world.Node) bool { return len(node.Disk.ListSegments()) == 0 })]
	requestCopy := func() error {
		_, err := awaitResult(c, func(e *engine.Engine, done func(bool, error)) {
			e.Repair.RequestCopy(target.ID, stream, sealed, func(err error) { done(true, err) })
		})
		return err
	}
	startCollection := func() { target.Run(func() { c.engines[target].Repair.QueueCollection(getKey(sealed)) }) }

	target.Disk.ChunkSyncLatency = time.Second
	c.AfterFunc(500*time.Millisecond, startCollection)
	require.NoError(t, requestCopy())
	c.RunFor(3 * time.Second)
	require.NotEmpty(t, target.Disk.ListSegments())

	startCollection()
	require.Error(t, requestCopy())
	c.waitForStoredCopies(3)
}

func TestLateCopyOfADeletedStreamIsDeleted(t *testing.T) {
	c := newCluster(t)
	c.publishSegments(1)
	c.RunFor(2 * time.Minute)
	c.Nodes[0].Disk.CorruptChunk(c.Nodes[0].Disk.ListSegments()[0], 0)
	c.requireReadable(0)
	c.filterPackets(world.Hold, func(packet world.Packet) bool { return hasType(packet, "*read.fetchReply") })
	c.waitUntil(func() bool { return len(c.Network.Held) > 0 })
	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		return hasType(packet, "*repair.obsoleteCopy") && packet.To == c.Nodes[0].ID
	})
	c.deleteStream()
	c.Network.Release(nil)
	c.waitForStoredCopies(0)
	require.Equal(t, segmentBytes, c.GetCounter("baton_repaired_bytes_total"))
	c.waitUntil(func() bool { return len(c.listDescriptors()) == 0 })
}

func TestDeletionFreesOpenSegmentsAndNodesThatWereDown(t *testing.T) {
	c := newCluster(t)
	down := c.GetNode(c.publishSegments(3).Replicas[1].Node)
	down.Crash()
	c.RunFor(2 * time.Minute)
	c.openSegment(record.SessionAttributes{})
	c.deleteStream()
	c.waitForStoredCopies(3)
	down.Start()
	c.waitForStoredCopies(0)
	require.Empty(t, c.listDescriptors())
}

func TestRetentionBySizeKeepsTheOwner(t *testing.T) {
	c := newCluster(t, withOptions(func(options *repair.Options) { options.Retention.MaxStreamBytes = segmentBytes + 1 }))
	c.publishSegments(5)
	c.openSegment(record.SessionAttributes{})
	open := c.readRecord().Open
	c.waitForStoredCopies(3 * 3)
	c.RunFor(time.Minute)
	require.Equal(t, open, c.readRecord().Open)
	c.requireReadable(3 * segmentBytes)
	_, err := c.readStream(3*segmentBytes - 1)
	require.Equal(t, protocol.CodeOffsetTrimmed, protocol.GetCode(err))
}

func TestRetentionByAgeSurvivesRestarts(t *testing.T) {
	c := newCluster(t, withArchive(true), withOptions(func(options *repair.Options) { options.Retention.MaxAge = 10 * time.Minute }))
	c.publishSegments(1)
	c.RunFor(5 * time.Minute)
	c.publishSegments(1)
	for _, node := range c.Nodes {
		c.RunFor(50 * time.Second)
		node.Restart()
	}
	first := c.listDescriptors()[0]
	require.WithinRange(t, time.UnixMilli(first.ConfirmedAt), time.UnixMilli(first.SealedAt), time.UnixMilli(first.SealedAt).Add(100*time.Second))
	c.RunFor(time.UnixMilli(first.ConfirmedAt).Add(10*time.Minute - 5*time.Second).Sub(c.WallTime()))
	c.requireReadable(0)
	c.RunFor(20 * time.Second)
	require.EqualValues(t, segmentBytes, c.readRecord().StartOffset)
	require.Equal(t, 1, c.store.Objects.Len())
	c.waitUntil(func() bool { return c.store.Objects.Len() == 0 && len(c.listDescriptors()) == 0 })
}

func TestReusedNameFreesOnlyTheDeletedBytes(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		t.Run(fmt.Sprintf("is_sealed=%t", isSealed), func(t *testing.T) {
			c := newCluster(t)
			c.openSegment(record.SessionAttributes{})
			c.deleteStream()
			disconnect := c.openSegment(record.SessionAttributes{})
			if isSealed {
				disconnect()
			}
			c.RunFor(time.Minute)
			require.Equal(t, 3, c.countStoredCopies())
			c.requireReadable(segmentBytes)
		})
	}
}

func TestDeletionOutlastsARestartOfItsCoordinator(t *testing.T) {
	c := newCluster(t)
	c.openSegment(record.SessionAttributes{})
	c.RunFor(time.Minute)
	c.filterPackets(world.Drop, func(packet world.Packet) bool { return hasType(packet, "*repair.deletedStream") })
	c.deleteStream()
	c.RunFor(9 * time.Second)
	c.findCoordinator().Restart()
	c.Network.Filter = nil
	c.RunFor(70 * time.Second)
	require.Zero(t, c.countStoredCopies())
}

func TestNodeThatMissedADeletionFreesItsCopiesWithoutARestart(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprintf("is_paused=%t", isPaused), func(t *testing.T) {
			c := newAuditedCluster(t, 2)
			absent := c.findReplicaToFail()
			c.Network.Isolate(absent.ID)
			if isPaused {
				absent.Pause()
			}
			c.RunFor(2 * time.Second)
			c.deleteStream()
			c.RunFor(time.Minute)
			require.Equal(t, 2, c.countStoredCopies())
			c.Network.Heal()
			if isPaused {
				absent.Resume()
			}
			c.RunFor(70 * time.Second)
			require.Zero(t, c.countStoredCopies())
		})
	}
}

// K1415
func TestDeletionThatMeetsAStoreErrorIsRepeated(t *testing.T) {
	c := newCluster(t)
	disk := c.GetNode(c.publishSegments(1).Replicas[1].Node).Disk
	c.RunFor(5 * time.Minute) // The checks of new copies end.
	disk.RefusalProbability = 1
	c.filterPackets(world.Drop, func(packet world.Packet) bool { return hasType(packet, "*repair.obsoleteCopy") })
	c.deleteStream()
	c.RunFor(5 * time.Minute)
	require.Positive(t, c.countStoredCopies())
	disk.RefusalProbability = 0
	c.RunFor(2 * time.Minute)
	require.Zero(t, c.countStoredCopies())
}
