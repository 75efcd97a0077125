package flow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

const repairedBytesCounter = "baton_repaired_bytes_total"

func TestRepairUsesSpareCapacityWithoutDelayingAcks(t *testing.T) {
	testenv.SkipSlowTest(t)
	const capacity, liveCount, recordedCount, maxDelayIncrease = 40, 6, 30, 100 * time.Millisecond
	for name, getBottleneck := range map[string]func(*world.Node) *world.Bandwidth{
		"downlink": func(node *world.Node) *world.Bandwidth { return &node.ReceiveBandwidth },
		"uplink":   func(node *world.Node) *world.Bandwidth { return &node.SendBandwidth },
		"disk":     func(node *world.Node) *world.Bandwidth { return &node.Disk.WriteBandwidth },
	} {
		t.Run(name, func(t *testing.T) {
			c := startThreeSites(t, 0, 80*time.Millisecond)
			c.recordStreams(recordedCount, 50*time.Second)
			for _, node := range c.Nodes {
				getBottleneck(node).BytesPerSecond = capacity * streamRate
			}
			c.establishStreams(c.Nodes[0], liveCount)
			baselineP99, _ := c.measureAcks(2 * time.Second)
			wiped := c.Nodes[2]
			wiped.Crash()
			wiped.Disk.Wipe()
			wiped.Start()
			require.True(t, c.RunUntil(time.Minute, func() bool { return c.GetCounter(repairedBytesCounter) > 0 }))

			const seconds = 24
			var maxP99, maxLatency time.Duration
			for range seconds {
				p99, _ := c.measureAcks(time.Second)
				maxP99, maxLatency = max(maxP99, p99), max(maxLatency, c.engines[c.Nodes[0]].Flow.GetLink(wiped.ID).GetLatency())
			}
			require.Greater(t, c.GetCounter(repairedBytesCounter), (capacity-liveCount)*streamRate*seconds*3/4)
			require.Less(t, maxP99, baselineP99+maxDelayIncrease)
			require.Less(t, maxLatency, baselineP99+maxDelayIncrease, "latency of appends to the wiped node")
		})
	}
}

func TestCopiesThatTrailPastARollDoNotDelayAcks(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	c := startRegions(t, 1, 1)
	c.establishStreams(c.Nodes[0], 40)
	c.Nodes[0].SendBandwidth.BytesPerSecond = 60 * streamRate
	var idleRepairTime time.Duration
	var pollRepair func()
	pollRepair = func() {
		if c.GetCounter("baton_unsent_copy_bytes_total") > 0 && c.GetCounter(repairedBytesCounter) == 0 {
			idleRepairTime += time.Second
		}
		c.AfterFunc(time.Second, pollRepair)
	}
	pollRepair()
	p99, _ := c.measureAcks(6 * time.Minute)
	require.Greater(t, c.Nodes[0].GetGauge("baton_trailing_bytes"), float64(40*streamRate*60), "over a minute of each stream")
	require.Less(t, p99, 600*time.Millisecond)
	p99, _ = c.measureAcks(5 * time.Minute) // The next roll leaves the unsent copies to repair.
	require.Positive(t, c.GetCounter(repairedBytesCounter))
	require.Positive(t, c.GetCounter("baton_unsent_copy_bytes_total"))
	require.Less(t, idleRepairTime, 20*time.Second, "from the first copy that is left to repair until its start")
	require.Less(t, p99, 600*time.Millisecond)
	require.Less(t, c.streams.getMaxAckDelay(), 2*time.Second)
}

func TestRepairOfTrailingCopiesStartsWithinSixMinutesAndDelaysNoAck(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	c := startRegions(t, 1, 1)
	c.establishStreams(c.Nodes[0], 40)
	c.Nodes[0].SendBandwidth.BytesPerSecond = 50 * streamRate
	p99, _ := c.measureAcks(6 * time.Minute)
	require.Greater(t, c.Nodes[0].GetGauge("baton_trailing_bytes"), float64(40*streamRate*45), "over 45 s of each stream")
	require.Positive(t, c.GetCounter(repairedBytesCounter))
	require.Less(t, p99, 600*time.Millisecond)
	require.Less(t, c.streams.getMaxAckDelay(), 2*time.Second)
}

func TestRepairDoesNotFetchWhatAClosedWriterStillSends(t *testing.T) {
	c := startThreeSites(t, 0, 80*time.Millisecond)
	c.establishStreams(c.Nodes[0], 10)
	c.Nodes[0].SendBandwidth.BytesPerSecond = 15 * streamRate
	c.RunFor(time.Minute)
	for _, s := range c.streams {
		s.isResumed = false
		s.node.Run(s.owner.End)
	}
	c.RunFor(time.Second)
	c.Nodes[0].SendBandwidth.BytesPerSecond = 4 * streamRate
	c.RunFor(2 * time.Minute)
	require.Zero(t, c.Nodes[0].GetGauge("baton_trailing_bytes"))
	// What was in flight when the writer gave up counts as unsent, and arrives.
	require.LessOrEqual(t, c.GetCounter(repairedBytesCounter), c.GetCounter("baton_unsent_copy_bytes_total"))
	require.InEpsilon(t, c.GetCounter("baton_unsent_copy_bytes_total"), c.GetCounter(repairedBytesCounter), 0.02)
	require.Len(t, c.listFewestHolders(c.streams[0]), record.ReplicaCount)
}
