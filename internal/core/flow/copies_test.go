package flow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestCopiesMoveAwayFromSlowLinks(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	c := startRegions(t, 1, 1)
	for _, node := range c.Nodes {
		c.offerStreams(node, 10, 400*time.Millisecond, 0)
	}
	c.RunFor(8 * time.Second)
	for _, node := range c.Nodes[3:7] {
		node.ReceiveBandwidth.BytesPerSecond = 6 * streamRate
	}
	c.RunFor(22 * time.Second)
	rollCount := c.GetCounter("baton_segment_rolls_total")
	p99, sentRatio := c.measureAcks(5 * time.Second)
	require.Equal(t, len(c.streams), len(c.streams.listOpen()))
	require.Less(t, p99, 150*time.Millisecond)
	require.InDelta(t, 2, sentRatio, 0.02)
	require.Less(t, rollCount, len(c.streams))
	require.Less(t, c.GetCounter("baton_segment_rolls_total")-rollCount, len(c.streams)/10)
}

func TestThirdCopiesTrailOnASlowUplinkAndCatchUpWithoutRepair(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	c := startRegions(t, 1, 1)
	c.establishStreams(c.Nodes[0], 40)
	c.Nodes[0].SendBandwidth.BytesPerSecond = 60 * streamRate
	_, sentRatio := c.measureAcks(100 * time.Second)
	require.InDelta(t, 1.5, sentRatio, 0.1)
	require.Greater(t, c.getMeanCopyLag(), 45*time.Second)
	require.ErrorContains(t, c.engines[c.Nodes[0]].Flow.CheckAdmission(false), "copies are late")

	for _, s := range c.streams[:10] { // Their segments are sealed while they trail.
		s.isResumed = false
		s.node.Run(s.owner.End)
	}
	c.Nodes[0].SendBandwidth.BytesPerSecond = 280 * streamRate
	c.RunFor(15 * time.Second) // The spare bandwidth carries 60 s of all streams in 11 s.
	require.Less(t, c.getMeanCopyLag(), 200*time.Millisecond)
	require.Less(t, c.streams[10:].getMaxAckDelay(), time.Second)
	require.NoError(t, c.engines[c.Nodes[0]].Flow.CheckAdmission(false))
	require.Zero(t, c.GetCounter("baton_segment_rolls_total"), "a healthy replica was taken for the cause")
	require.Zero(t, c.GetCounter("baton_unsent_copy_bytes_total"))
}

func TestSaturatedCommitPathCausesNoRepeatedResends(t *testing.T) {
	t.Parallel()
	c := startRegions(t, 1, 1)
	c.establishStreams(c.Nodes[0], 40)
	c.Nodes[0].SendBandwidth.BytesPerSecond = 16 * streamRate
	_, sentRatio := c.measureAcks(30 * time.Second)
	require.Less(t, sentRatio, 1.5)
	require.Equal(t, 40, len(c.streams.listOpen()))
}

func TestFullClusterRecoversFromASlowdown(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	c := startCluster(t, 1, regionCount, 1, 1, func(a, b byte) time.Duration { return regionRoundTripsMs[a][b] * time.Millisecond })
	setDiskCapacity := func(capacity int) {
		for _, node := range c.Nodes {
			node.Disk.WriteBandwidth.BytesPerSecond = capacity * streamRate
		}
	}
	for _, node := range c.Nodes {
		c.offerStreams(node, 16, 200*time.Millisecond, 0)
	}
	c.RunFor(8 * time.Second)
	setDiskCapacity(12)
	c.RunFor(4 * time.Second)
	setDiskCapacity(72)
	_, sentRatio := c.measureAcks(15 * time.Second) // The spare bandwidth carries the backlog in 6 s.
	require.Less(t, sentRatio, 2.4)
	require.Less(t, c.streams.getMaxBacklog(), 500*time.Millisecond)
}

func TestSilentReplicaDelaysAcksBriefly(t *testing.T) {
	for name, test := range map[string]struct {
		uplinkCapacity int
		maxAckDelay    time.Duration
	}{"third copy is current": {200, 200 * time.Millisecond}, "third copy trails": {30, 1300 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startRegions(t, 1, 1)
			owner := c.Nodes[3]
			c.establishStreams(owner, 20)
			owner.SendBandwidth.BytesPerSecond = test.uplinkCapacity * streamRate
			c.RunFor(20 * time.Second)
			c.streams.resetAckDelays()
			for _, node := range c.Nodes[6:9] {
				c.Network.Isolate(node.ID)
			}
			c.RunFor(800 * time.Millisecond)
			require.Less(t, c.streams.getMaxAckDelay(), test.maxAckDelay)
			c.RunFor(5 * time.Second) // A roll adds one lease round.
			require.Less(t, c.streams.getMaxAckDelay(), test.maxAckDelay+120*time.Millisecond)
		})
	}
}

// BenchmarkUnevenLinks has 30 nodes with a mean of 67 streams of 6 Mbps, that can receive 0.7 to
// 2.4 Gbit/s. Three copies use 78% of that, and 97% once a region is killed.
func BenchmarkUnevenLinks(b *testing.B) {
	means := map[string]float64{}
	for seed := range b.N {
		c := startRegions(b, uint64(seed), 2)
		ranks := c.Random.Perm(len(c.Nodes))
		for index, node := range c.Nodes {
			streamCount := 80 - 13*(index/2%3)
			c.offerStreams(node, streamCount, 8*time.Second/time.Duration(streamCount), 0)
		}
		limitLinks := func() { // Encoders use a part of each link.
			for index, node := range c.Nodes {
				node.ReceiveBandwidth.BytesPerSecond = (117 + ranks[index]*283/(len(c.Nodes)-1)) * streamRate
			}
			for _, s := range c.streams.listOpen() {
				s.node.ReceiveBandwidth.BytesPerSecond -= streamRate
			}
		}
		limitLinks()
		for _, phase := range []string{"start", "steady", "kill", "after"} {
			if phase == "kill" {
				c.killFirstRegion()
				c.AfterFunc(400*time.Millisecond, limitLinks)
			}
			p99, sentRatio := c.measureAcks(10 * time.Second)
			b.Log(phase, len(c.streams)-len(c.streams.listOpen()), c.GetCounter("baton_shed_sessions_total"), c.GetCounter("baton_segment_rolls_total"), c.streams.listOpen().getWorstDelayPercentiles())
			c.streams.resetAckDelays()
			means[phase+"-p99-ms"] += float64(p99.Milliseconds()) / float64(b.N)
			means[phase+"-sent/acked"] += sentRatio / float64(b.N)
			means[phase+"-copy-lag-ms"] += float64(c.getMeanCopyLag().Milliseconds()) / float64(b.N)
		}
		means["rolls"] += float64(c.GetCounter("baton_segment_rolls_total")) / float64(b.N)
		means["closed"] += float64(len(c.streams)-len(c.streams.listOpen())) / float64(b.N)
	}
	for unit, mean := range means {
		b.ReportMetric(mean, unit)
	}
}
