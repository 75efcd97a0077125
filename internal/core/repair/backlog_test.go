package repair_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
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

const underReplicatedGauge = "baton_under_replicated_segments"

// countUnderReplicated returns the count that `baton status` shows.
func (c *testCluster) countUnderReplicated() int {
	count, _ := awaitResult(c, func(e *engine.Engine, done func(int, error)) {
		e.Repair.CountBacklog(func(total repair.Backlog, _ bool) { done(int(total.UnderReplicatedSegments), nil) })
	})
	return count
}

func (c *testCluster) waitForCount(expected int) {
	c.t.Helper()
	c.waitUntil(func() bool { return c.countUnderReplicated() == expected })
}

// requireNonzeroCount checks the count and the gauge, which is up to a second old, for two minutes.
func (c *testCluster) requireNonzeroCount() {
	c.t.Helper()
	for start := c.Now(); c.Now() < start+2*time.Minute; c.RunFor(200 * time.Millisecond) {
		require.NotZero(c.t, c.countUnderReplicated(), "after %v", c.Now()-start)
		require.True(c.t, c.Now() < start+time.Second || c.sumGauge(underReplicatedGauge) != 0, "after %v", c.Now()-start)
	}
}

func (c *testCluster) checkErase(node *world.Node) string {
	reasons, _ := awaitResult(c, func(e *engine.Engine, done func([]string, error)) {
		e.Repair.CheckErase([]topology.NodeID{node.ID}, func(found repair.EraseCheck) { done(found.Reasons, nil) })
	})
	return strings.Join(reasons, "\n")
}

// requireEraseRefused checks for a minute that node may not be erased, and then the reason.
func (c *testCluster) requireEraseRefused(node *world.Node, expectedReason string) {
	c.t.Helper()
	for deadline := c.Now() + time.Minute; c.Now() < deadline; c.RunFor(200 * time.Millisecond) {
		require.NotEmpty(c.t, c.checkErase(node))
	}
	require.Contains(c.t, c.checkErase(node), expectedReason)
}

func (c *testCluster) blockRepair() {
	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		return hasType(packet, "*read.fetchReply") || hasType(packet, "*read.fetchPiece")
	})
}

// newAuditedCluster returns a cluster whose first three nodes hold segmentCount audited segments.
func newAuditedCluster(t *testing.T, segmentCount int, edits ...func(*testCluster)) *testCluster {
	c := newCluster(t, edits...)
	c.publishSegments(segmentCount)
	c.RunFor(3 * time.Minute)
	require.Zero(t, c.countUnderReplicated())
	return c
}

func TestCountIsNeverZeroFromAWipeUntilItsRepair(t *testing.T) {
	testenv.SkipSlowTest(t)
	for index := range 3 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			c := newAuditedCluster(t, 3)
			c.blockRepair()
			wipeNode(c.Nodes[index])
			c.requireNonzeroCount()
			for _, node := range c.Nodes { // The wiped node and each coordinator lose their memory.
				node.Restart()
				c.requireNonzeroCount()
			}
			require.Equal(t, 3, c.countUnderReplicated())
			c.Network.Filter = nil
			c.waitForCount(0)
			require.True(t, c.hasCopies(3))
		})
	}
}

func TestCountIsNeverZeroWhileACoordinatorIsUnreachable(t *testing.T) {
	testenv.SkipSlowTest(t)
	for index := range 5 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			c := newAuditedCluster(t, 3)
			c.blockRepair()
			wipeNode(c.Nodes[(index+1)%3])
			c.waitForCount(3)
			c.Nodes[index].Crash()
			require.NotZero(t, c.countUnderReplicated())
			c.RunFor(time.Second) // The gauge of a stopped node is not scraped, and others need a heartbeat timeout.
			c.requireNonzeroCount()
			require.Equal(t, 3, c.countUnderReplicated())
		})
	}
}

func TestCountIsUnknownWithoutAQuorum(t *testing.T) {
	c := newAuditedCluster(t, 1)
	for _, node := range c.Nodes[:3] {
		node.Crash()
	}
	c.RunFor(time.Minute)
	require.Equal(t, protocol.UnknownCount, c.countUnderReplicated())
	require.True(t, math.IsNaN(c.sumGauge(underReplicatedGauge)))
}

func TestCountIsNeverZeroAfterASealWithTwoReplicas(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	c.Nodes[2].Crash()
	c.RunFor(time.Minute)
	require.Zero(t, c.countUnderReplicated())
	c.publishSegments(1)
	c.requireNonzeroCount()
}

func TestUnreadableCopyIsCountedAcrossARestartAndReplaced(t *testing.T) {
	testenv.SkipSlowTest(t)
	c := newAuditedCluster(t, 1, withOptions(func(options *repair.Options) { options.ScrubInterval = 10 * time.Minute }))
	c.blockRepair()
	c.unreadableNode = c.Nodes[1]
	c.RunFor(5 * time.Minute)
	c.waitUntil(func() bool { return c.GetCounter("baton_scrub_errors_total") > 0 })
	c.requireNonzeroCount()
	c.options.Repair.ScrubBytesPerSecond = 0
	c.Nodes[1].Restart()
	c.requireNonzeroCount()
	c.Nodes[2].Crash()
	c.requireEraseRefused(c.Nodes[2], "node b/1 has 1 unreadable copies")
	c.Nodes[2].Start()
	c.Network.Filter = nil
	c.waitForCount(0)
	require.Nil(t, c.unreadableNode)
}

func TestNodeMayBeErasedOnceItIsStoppedAndOtherCopiesAreComplete(t *testing.T) {
	c := newAuditedCluster(t, 3)
	c.requireEraseRefused(c.Nodes[2], "stop it first")
	c.blockRepair()
	wipeNode(c.Nodes[1])
	c.Nodes[2].Crash()
	c.requireEraseRefused(c.Nodes[2], `3 sealed segments that list [c/1] lack another copy too; see stream "news"`)
	c.Network.Filter = nil
	c.waitUntil(func() bool { return c.checkErase(c.Nodes[2]) == "" })
	require.Len(t, c.Nodes[1].Disk.ListSegments(), 3)
}

func TestNodeWithLeaseRegistersMayNotBeErasedWithoutAMajorityOfOthers(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	c.Nodes[2].Crash()
	wipeNode(c.Nodes[1])
	c.requireEraseRefused(c.Nodes[2], "2 shards with lease registers")
}

// blockOpenSegment leaves a segment on a, b and c that no takeover can recover while a is down.
func (c *testCluster) blockOpenSegment() {
	c.openSegment(record.SessionAttributes{})
	c.Nodes[0].Crash()
	wipeNode(c.Nodes[1])
	_, err := awaitResult(c, func(e *engine.Engine, done func(bool, error)) { // Its promise leaves the record unconfirmed.
		e.Ingest.DeleteStream(stream, 0, func(err error) { done(true, err) })
	})
	require.Error(c.t, err)
}

func TestBlockedOpenSegmentIsCountedAndPreventsErasing(t *testing.T) {
	c := newCluster(t)
	c.blockOpenSegment()
	c.requireNonzeroCount()
	c.requireEraseRefused(c.Nodes[0], "1 open segments")
	c.Nodes[0].Start()
	c.waitForCount(0)
	require.True(t, c.hasCopies(3))
}

func TestSealedSegmentsAreRepairedWhileTheOpenOneIsBlocked(t *testing.T) {
	for name, delay := range map[string]time.Duration{"in registers": 3 * time.Minute, "only in the record": 0} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, withOptions(func(options *repair.Options) { options.UnreachableTimeout = time.Minute }))
			c.publishSegments(2)
			c.RunFor(delay)
			c.blockOpenSegment()
			c.published = c.published[:2*segmentBytes]
			c.RunFor(5 * time.Second)
			c.waitForCopies(3)
			require.NotNil(t, c.readRecord().Open)
		})
	}
}

// newThreeRegionMap puts the first two of five nodes in one region, and the next two in another.
func newThreeRegionMap() *topology.Map {
	nodes := slices.Clone(world.NewMap(5, 1, 2).Nodes)
	nodes[1].Region, nodes[3].Region = nodes[0].Region, nodes[2].Region
	return topology.NewMap(nodes, 2)
}

func TestCopiesInOneRegionAreSpreadBeforeOtherRepairs(t *testing.T) {
	testenv.SkipSlowTest(t)
	const segmentCount = 150
	c := newClusterWithMap(t, newThreeRegionMap(), withOptions(func(options *repair.Options) { options.MaxBytesPerSecond = segmentBytes }))
	c.setDisksFull(true)
	c.Nodes[0].Disk.IsFull, c.Nodes[2].Disk.IsFull = false, false
	c.RunFor(2 * time.Second)
	require.Len(t, c.publishSegments(segmentCount).Replicas, 2)
	c.blockRepair()
	c.Nodes[1].Disk.IsFull, c.Nodes[2].Disk.IsFull = false, true
	c.RunFor(2 * time.Second)
	exposed := c.publishSegments(1)
	c.Nodes[1].Disk.IsFull = true
	c.RunFor(3 * time.Minute)

	target := c.Nodes[4]
	c.Network.Filter = nil
	target.Disk.IsFull = false
	c.waitUntil(func() bool { return slices.Contains(target.Disk.ListSegments(), getKey(exposed)) })
	require.Less(t, len(target.Disk.ListSegments()), 10, "only the copies that were already in flight may precede it")
}

func TestSegmentSealedInOneRegionIsSpreadWithinSeconds(t *testing.T) {
	c := newClusterWithMap(t, newThreeRegionMap())
	for _, node := range c.Nodes[2:] {
		node.Disk.IsFull = true
	}
	c.RunFor(2 * time.Second)
	disconnect := c.openSegment(record.SessionAttributes{})
	c.setDisksFull(false)
	disconnect()
	c.RunFor(5 * time.Second)
	require.Equal(t, 3, c.countStoredCopies())
}
