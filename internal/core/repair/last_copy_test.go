package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// countRunningCopies counts the running nodes that have segmentBytes of a segment.
func (c *testCluster) countRunningCopies(sealed record.Descriptor) (copyCount int) {
	for _, node := range c.Nodes {
		if node.IsRunning() && protocol.CountPayloadBytes(node.Disk.ListChunks(getKey(sealed))) >= segmentBytes {
			copyCount++
		}
	}
	return copyCount
}

func (c *testCluster) requireSecondCopy(sealed record.Descriptor, timeout time.Duration) {
	c.t.Helper()
	require.Equal(c.t, 1, c.countRunningCopies(sealed))
	require.True(c.t, c.RunUntil(timeout, func() bool { return c.countRunningCopies(sealed) > 1 }), "one copy after timeout=%v", timeout)
}

func (c *testCluster) dropAppendsTo(node *world.Node) {
	c.filterPackets(world.Drop, func(packet world.Packet) bool { return packet.To == node.ID && hasType(packet, "*segment.Append") })
}

// findReplicaToFail returns a holder of the first two copies that does not coordinate the stream.
func (c *testCluster) findReplicaToFail() *world.Node {
	return c.Nodes[slices.IndexFunc(c.Nodes[:2], func(node *world.Node) bool { return node != c.findCoordinator() })]
}

func TestSegmentSealedWithOneCopyIsRepairedWithinSeconds(t *testing.T) {
	c := newCluster(t)
	c.dropAppendsTo(c.Nodes[2])
	disconnect := c.openSegment(record.SessionAttributes{})
	open := *c.readRecord().Open
	require.NotSame(t, c.findCoordinator(), c.Nodes[1])
	c.Nodes[1].Crash()
	c.RunFor(1500 * time.Millisecond)
	disconnect()
	c.requireSecondCopy(open, 5*time.Second)
}

func TestLastCopyDoesNotWaitForTheMoveOfItsDescriptor(t *testing.T) {
	c := newCluster(t)
	c.dropAppendsTo(c.Nodes[2])
	sealed := c.publishSegments(1)
	wipeNode(c.findReplicaToFail())
	c.requireSecondCopy(sealed, 6*time.Second)
}

func TestRunningRepairMovesAheadOnceItHasTheLastCopy(t *testing.T) {
	c := newCluster(t, withOptions(func(options *repair.Options) { options.MaxBytesPerSecond = segmentBytes }))
	c.publishSegments(100)
	c.RunFor(2 * time.Minute)
	snapshot := c.Nodes[1].Disk.TakeSnapshot()
	last := c.publishSegments(1)
	c.RunFor(2 * time.Minute)
	wipeNode(c.Nodes[2])
	c.waitUntil(func() bool { return c.GetCounter("baton_repaired_bytes_total") > 0 })
	c.Nodes[1].Crash()
	c.Nodes[1].Disk.RestoreSnapshot(snapshot)
	c.Nodes[1].Start()
	c.requireSecondCopy(last, 8*time.Second)
}

func TestLastCopyDoesNotWaitForTheUnreachableTimeout(t *testing.T) {
	c := newAuditedCluster(t, 1)
	sealed := c.listDescriptors()[0]
	c.Nodes[0].Crash()
	c.Nodes[1].Crash()
	c.requireSecondCopy(sealed, 20*time.Second) // One of them is the coordinator, whose failover takes 5 s.
	c.RunFor(5 * time.Minute)
	require.Equal(t, 2, c.countRunningCopies(sealed), "the third copy waits for the timeout")
}

func TestDamageBesideAnUnreachableReplicaIsRepairedWithinSeconds(t *testing.T) {
	c := newAuditedCluster(t, 1)
	sealed := c.listDescriptors()[0]
	c.Nodes[2].Crash()
	c.RunFor(time.Minute)
	require.True(t, c.Nodes[0].Disk.CorruptChunk(getKey(sealed), chunkBytes))
	c.requireReadable(0)
	c.RunFor(5 * time.Second)
	require.Positive(t, c.GetCounter("baton_repaired_bytes_total"))
}

func TestFailedRepairOfALastCopyIsRetriedWithAShortBackoff(t *testing.T) {
	testenv.SkipSlowTest(t)
	for name, auditTime := range map[string]time.Duration{"found by an inspection": 0, "found by a scan": 3 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			sealed := c.publishSegments(1)
			c.RunFor(auditTime)
			c.blockRepair()
			c.Nodes[2].Crash()
			wipeNode(c.Nodes[1])
			c.RunFor(5 * time.Minute)
			for range 10 {
				failureCount := c.GetCounter("baton_repair_failures_total")
				c.RunFor(40 * time.Second)
				require.Greater(t, c.GetCounter("baton_repair_failures_total"), failureCount)
			}
			c.Network.Filter = nil
			c.requireSecondCopy(sealed, 40*time.Second)
		})
	}
}

func TestCountReturnsToZeroSoonAfterAllNodesRestartUnderALiveStream(t *testing.T) {
	for _, reconnectDelay := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second} {
		t.Run(reconnectDelay.String(), func(t *testing.T) {
			c := newCluster(t)
			c.dropAppendsTo(c.Nodes[2])
			c.openSegment(record.SessionAttributes{})
			c.filterPackets(world.Drop, func(packet world.Packet) bool { return packet.To == c.Nodes[2].ID && hasType(packet, "*segment.Fence") })
			for _, node := range c.Nodes {
				node.KillProcess()
				node.Start()
			}
			c.RunFor(reconnectDelay)
			c.openSegment(record.SessionAttributes{})
			require.NotEmpty(t, c.readRecord().Sealed)
			c.RunFor(6 * time.Second)
			for range 60 {
				require.Zero(t, c.sumGauge(underReplicatedGauge))
				c.RunFor(time.Second)
			}
		})
	}
}

func TestOutageThatLeavesTwoCopiesCausesNoEarlyInspection(t *testing.T) {
	c := newCluster(t)
	c.openSegment(record.SessionAttributes{})
	c.RunFor(2 * time.Minute)
	inspectionCount := c.GetCounter("baton_repair_inspections_total")
	c.Nodes[1].Crash()
	c.RunFor(9 * time.Second)
	require.NotEmpty(t, c.readRecord().Sealed)
	require.Equal(t, inspectionCount, c.GetCounter("baton_repair_inspections_total"))
}
