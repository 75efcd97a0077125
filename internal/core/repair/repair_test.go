package repair_test

import (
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

func TestWipedNodeIsRestored(t *testing.T) {
	c := newCluster(t)
	c.publishSegments(70)
	c.RunFor(time.Minute)
	for _, node := range c.Nodes {
		wipeNode(node)
		c.RunFor(30 * time.Second)
		require.True(t, c.hasCopies(3), "after the wipe of %s", node.ID)
	}
	c.requireReadable(0)
	require.Equal(t, 3*len(c.published), c.GetCounter("baton_repaired_bytes_total"))
}

func TestRolledBackNodeIsRestored(t *testing.T) {
	c := newCluster(t)
	c.publishSegments(1)
	snapshot := c.Nodes[0].Disk.TakeSnapshot()
	c.publishSegments(1)
	c.RunFor(time.Minute)
	c.Nodes[0].Crash()
	c.Nodes[0].Disk.RestoreSnapshot(snapshot)
	c.Nodes[0].Start()
	c.waitForCopies(3)
	require.Equal(t, segmentBytes, c.GetCounter("baton_repaired_bytes_total"))
}

func TestRepairSurvivesTheCrashOfAnyNode(t *testing.T) {
	for _, crashed := range []topology.NodeID{"b/1", "c/1", "d/1", "e/1"} {
		t.Run(string(crashed), func(t *testing.T) {
			c := newCluster(t)
			c.publishSegments(2)
			c.RunFor(time.Minute)
			wipeNode(c.Nodes[0])
			c.RunFor(9 * time.Second) // Every report is acknowledged, and the inspection is not yet due.
			c.GetNode(crashed).Crash()
			c.waitUntil(func() bool { return len(c.Nodes[0].Disk.ListSegments()) == 2 })
		})
	}
}

func TestWaitingCopiesSkipASourceThatHasDied(t *testing.T) {
	const segmentCount = 60
	c := newCluster(t)
	replicas := c.publishSegments(segmentCount).Replicas
	c.RunFor(time.Minute)
	target := c.GetNode(replicas[0].Node)
	wipeNode(target)
	c.waitUntil(func() bool { return len(target.Disk.ListSegments()) > 0 })
	c.GetNode(replicas[1].Node).Crash()
	c.RunFor(10 * time.Second)
	require.Len(t, target.Disk.ListSegments(), segmentCount)
}

func TestShortReplicaIsCompleted(t *testing.T) {
	c := newCluster(t)
	lagging := c.publishSegments(1).Replicas[2].Node
	c.filterPackets(world.Drop, func(packet world.Packet) bool { return packet.To == lagging && hasType(packet, "*segment.Append") })
	c.publishSegments(1)
	c.waitForCopies(3)
	require.Equal(t, segmentBytes, c.GetNode(lagging).GetCounter("baton_repaired_bytes_total"))
}

func TestCoordinatorThatMissedTheSealReadsAQuorum(t *testing.T) {
	for _, stale := range []topology.NodeID{"b/1", "c/1", "d/1", "e/1"} {
		t.Run(string(stale), func(t *testing.T) {
			c := newCluster(t)
			lagging := c.publishSegments(1).Replicas[2].Node
			c.RunFor(2 * time.Minute)
			c.filterPackets(world.Drop, func(packet world.Packet) bool {
				isVote := hasType(packet, "*lease.acceptRequest") || hasType(packet, "*lease.mergeRequest")
				return packet.To == stale && isVote || packet.To == lagging && hasType(packet, "*segment.Append")
			})
			c.publishSegments(1)
			c.waitUntil(func() bool { return c.GetCounter("baton_repaired_bytes_total") == segmentBytes })
		})
	}
}

func TestScrubRepairsADifferentChunkOfEachCopy(t *testing.T) {
	c := newCluster(t, withOptions(func(options *repair.Options) { options.ScrubInterval = time.Minute }))
	sealed := c.publishSegments(1)
	c.RunFor(time.Minute)
	for index, replica := range sealed.Replicas {
		require.True(t, c.GetNode(replica.Node).Disk.CorruptChunk(getKey(sealed), protocol.Offset(index*chunkBytes)))
	}
	c.waitForCopies(3)
}

func TestReadOfACorruptCopyTriggersRepair(t *testing.T) {
	c := newCluster(t)
	sealed := c.publishSegments(1)
	c.RunFor(time.Minute)
	require.True(t, c.Nodes[0].Disk.CorruptChunk(getKey(sealed), chunkBytes))
	c.requireReadable(0)
	c.waitForCopies(3)
}

func TestTwoCopySegmentGetsAThirdOnceASiteReturns(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2))
	c.Nodes[2].Crash()
	c.RunFor(10 * time.Second)
	require.Len(t, c.publishSegments(1).Replicas, 2)
	c.waitForGauge("baton_under_replicated_segments", 1)
	c.Nodes[2].Start()
	c.waitForCopies(3)
	c.waitForGauge("baton_under_replicated_segments", 0)
}

func TestCopiesSpreadToARegionThatReturns(t *testing.T) {
	nodes := slices.Clone(world.NewMap(5, 1, 2).Nodes)
	nodes[1].Region, nodes[3].Region = nodes[0].Region, nodes[2].Region
	c := newClusterWithMap(t, topology.NewMap(nodes, 2))
	c.Nodes[4].Crash()
	c.RunFor(10 * time.Second)
	require.Len(t, c.publishSegments(1).Replicas, 3)
	c.RunFor(time.Minute)
	c.Nodes[4].Start()
	c.waitForCopies(3)
	c.waitForStoredCopies(3)
}

func TestUnreachableNodeIsReplacedOnlyAfterTheTimeout(t *testing.T) {
	testenv.SkipSlowTest(t)
	c := newCluster(t)
	c.publishSegments(40)
	c.RunFor(time.Minute)
	c.Nodes[0].Crash()
	c.RunFor(9 * time.Minute)
	require.Zero(t, c.GetCounter("baton_repaired_bytes_total"))
	c.waitForGauge("baton_under_replicated_segments", 40)
	c.waitForCopies(3)
	require.Equal(t, 4*40, c.countStoredCopies())

	c.Nodes[0].Start()
	c.waitForStoredCopies(3 * 40)
	require.True(t, c.hasCopies(3))
	c.requireReadable(0)
}

func TestLostNodeIsReplacedOrDropped(t *testing.T) {
	for name, siteCount := range map[string]int{"replaced": 4, "dropped": 3} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithMap(t, world.NewMap(siteCount, 1, 2))
			c.publishSegments(2)
			c.RunFor(time.Minute)
			c.Nodes[0].Crash()
			c.RunFor(time.Minute)
			c.runOperation(func(e *engine.Engine, done func(error)) {
				e.Membership.DeclareLost([]topology.NodeID{"a/1"}, nil, done)
			})
			c.waitForCopies(siteCount - 1)
		})
	}
}

func TestRateLimitPacesCopies(t *testing.T) {
	c := newCluster(t, withOptions(func(options *repair.Options) { options.MaxBytesPerSecond = segmentBytes }))
	c.publishSegments(40)
	wipeNode(c.Nodes[0])
	c.waitUntil(func() bool { return c.GetCounter("baton_repaired_bytes_total") > 0 })
	c.RunFor(10 * time.Second)
	require.InDelta(t, 15, len(c.Nodes[0].Disk.ListSegments()), 5, "10 segments, and one window ahead of the limit")
	c.waitForCopies(3)
}

func TestIdleClusterInspectsNothing(t *testing.T) {
	testenv.SkipSlowTest(t)
	c := newCluster(t)
	c.publishSegments(5)
	c.RunFor(20 * time.Minute)
	require.Equal(t, 1, c.GetCounter("baton_repair_inspections_total"))
}

func TestOpenSegmentIsSealedAfterAColdStart(t *testing.T) {
	c := newCluster(t)
	c.openSegment(record.SessionAttributes{})
	for _, node := range c.Nodes {
		node.Restart()
	}
	c.RunFor(5 * time.Second)
	c.waitForCopies(3)
}

func TestStreamEndsAfterItsReconnectWindow(t *testing.T) {
	for _, window := range []time.Duration{2 * time.Second, 5 * time.Minute} {
		t.Run(window.String(), func(t *testing.T) {
			c := newCluster(t)
			for range 2 {
				c.openSegment(record.SessionAttributes{ReconnectWindow: window})()
				c.RunFor(window - 500*time.Millisecond)
				require.False(t, c.readRecord().Ended)
			}
			c.RunFor(time.Second)
			require.True(t, c.readRecord().Ended)
		})
	}
}

func TestUnderReplicatedCountIsClearedSoonAfterTheLastRepair(t *testing.T) {
	c := newCluster(t)
	c.publishSegments(3)
	c.RunFor(2 * time.Minute)
	wipeNode(c.Nodes[0])
	c.waitForGauge("baton_under_replicated_segments", 3)
	c.waitForStoredCopies(3 * 3)
	repairedAt := c.Now()
	c.waitForGauge("baton_under_replicated_segments", 0)
	require.Less(t, c.Now()-repairedAt, 2*time.Second)
}

func TestReplicaThatLaggedAtTheSealIsAFaultOnceItsRepairFails(t *testing.T) {
	c := newCluster(t)
	c.filterPackets(world.Drop, func(packet world.Packet) bool {
		return packet.To == c.Nodes[2].ID && (hasType(packet, "*segment.Append") || hasType(packet, "*read.fetchReply"))
	})
	c.publishSegments(1)
	deadline := c.Now() + 110*time.Second
	c.waitUntil(func() bool {
		require.Equal(t, c.sumGauge(laggingGauge), c.sumGauge("baton_under_replicated_segments"))
		return c.GetCounter("baton_repair_failures_total") > 0
	})
	c.RunFor(4 * time.Second)
	require.Less(t, c.Now(), deadline)
	for range 180 {
		require.EqualValues(t, 1, c.sumGauge("baton_under_replicated_segments"))
		require.Zero(t, c.sumGauge(laggingGauge))
		c.RunFor(time.Second)
	}
	c.Network.Filter = nil
	c.waitForCopies(3)
	c.waitForGauge("baton_under_replicated_segments", 0)
}
