package flow_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

const variableDiskRoundTrip = 40 * time.Millisecond

// syncTimeDistributions describe disks without a queue: no sync time depends on the load.
var syncTimeDistributions = map[string]func(*cluster) time.Duration{
	"5 to 80 ms":    newUniformDistribution(5*time.Millisecond, 80*time.Millisecond),
	"20 to 100 ms":  newUniformDistribution(20*time.Millisecond, 100*time.Millisecond),
	"50 to 200 ms":  newUniformDistribution(50*time.Millisecond, 200*time.Millisecond),
	"100 to 500 ms": newUniformDistribution(100*time.Millisecond, 500*time.Millisecond),
	"200 ms":        newUniformDistribution(200*time.Millisecond, 200*time.Millisecond),
	"exponential": func(c *cluster) time.Duration {
		return time.Duration(c.Random.ExpFloat64() * float64(60*time.Millisecond))
	},
	"one in 30 stalls": func(c *cluster) time.Duration {
		if c.Random.IntN(30) == 0 {
			return 300 * time.Millisecond
		}
		return 10 * time.Millisecond
	},
	"stall every 2 s": func(c *cluster) time.Duration {
		return max(5*time.Millisecond, 400*time.Millisecond-c.Now()%(2*time.Second))
	},
}

// drawPhasedSyncTime describes a device that another program fills for 3 s in 6.
func drawPhasedSyncTime(c *cluster) time.Duration {
	return 10*time.Millisecond + c.Now()/(3*time.Second)%2*90*time.Millisecond
}

func newUniformDistribution(lowest, highest time.Duration) func(*cluster) time.Duration {
	return func(c *cluster) time.Duration { return lowest + c.DrawDuration(highest-lowest) }
}

func (c *cluster) varySyncTimes(drawSyncTime func(*cluster) time.Duration, diskCount int) {
	for _, node := range c.Nodes[len(c.Nodes)-diskCount:] {
		node.Disk.DrawSyncTime = func() time.Duration { return drawSyncTime(c) }
	}
}

func runOnVariableDisks(t *testing.T, check func(t *testing.T, c *cluster, drawSyncTime func(*cluster) time.Duration, diskCount int)) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	for name, drawSyncTime := range syncTimeDistributions {
		for _, diskCount := range []int{1, 3} {
			t.Run(fmt.Sprint(name, " disk_count=", diskCount), func(t *testing.T) { check(t, startThreeSites(t, 0, variableDiskRoundTrip), drawSyncTime, diskCount) })
		}
	}
	t.Run("phases", func(t *testing.T) { check(t, startThreeSites(t, 0, variableDiskRoundTrip), drawPhasedSyncTime, 1) })
}

func checkThirdCopies(t *testing.T, c *cluster, drawSyncTime func(*cluster) time.Duration, diskCount int) {
	const sampleCount = 200
	c.establishStreams(c.Nodes[0], 10)
	c.varySyncTimes(drawSyncTime, diskCount)
	c.RunFor(25 * time.Second)
	lateCount := 0
	for range sampleCount {
		c.RunFor(time.Second)
		if c.getMeanCopyLag() > 2*time.Second {
			lateCount++
		}
	}
	// After a rare peak, a further measurement delays them for about 10 s.
	require.Less(t, lateCount, sampleCount/6, "third copies trail on a disk with spare throughput")
}

func TestThirdCopiesKeepUpWhenSyncTimesVary(t *testing.T) { runOnVariableDisks(t, checkThirdCopies) }

func TestThirdCopiesKeepUpWhenSyncTimesChangeEachSecond(t *testing.T) {
	testenv.SkipSlowTest(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed+1), func(t *testing.T) {
			t.Parallel()
			checkCopiesOnDriftingDisks(t, seed)
		})
	}
}

func TestKnownIssueThirdCopiesTrailInSomeSeedsWhenSyncTimesChangeEachSecond(t *testing.T) {
	knownissue.ExpectFailure(t, "K1270", "third copies trail on a disk with spare throughput")
	for seed := range uint64(20) { // About one in ten shows it.
		checkCopiesOnDriftingDisks(t, seed)
	}
}

func checkCopiesOnDriftingDisks(t *testing.T, seed uint64) {
	c := startCluster(t, seed+1, 3, 1, 1, func(byte, byte) time.Duration { return 4 * time.Millisecond })
	c.establishStreams(c.Nodes[0], 5)
	for index, node := range c.Nodes {
		node.Disk.DrawSyncTime = func() time.Duration { // It is log-uniform from 5 to 300 ms, within a fifth.
			exponent := rand.New(rand.NewPCG(10*seed+uint64(index), uint64(c.Now()/time.Second)*0x9e3779b97f4a7c15)).Float64()
			return time.Duration(float64(5*time.Millisecond) * math.Pow(60, exponent) * (0.8 + 0.4*c.Random.Float64()))
		}
	}
	c.RunFor(90 * time.Second)
	require.Less(t, c.getMeanCopyLag(), 20*time.Second, "third copies trail on a disk with spare throughput")
}

func TestKnownIssueThirdCopiesTrailWhenAllDisksAreSlowInPhases(t *testing.T) {
	knownissue.ExpectFailure(t, "K1270", "third copies trail on a disk with spare throughput")
	for seed := range uint64(4) { // About half of the seeds show it.
		checkThirdCopies(t, startCluster(t, seed+1, 3, 1, 1, func(byte, byte) time.Duration { return variableDiskRoundTrip }), drawPhasedSyncTime, 3)
	}
}

func TestRepairKeepsItsRateWhenSyncTimesVary(t *testing.T) {
	runOnVariableDisks(t, func(t *testing.T, c *cluster, drawSyncTime func(*cluster) time.Duration, diskCount int) {
		const streamCount, seconds = 10, 30
		c.recordStreams(streamCount, seconds*time.Second)
		c.Nodes[2].Crash()
		c.Nodes[2].Disk.Wipe()
		c.Nodes[2].Start()
		c.varySyncTimes(drawSyncTime, diskCount)
		for _, node := range c.Nodes {
			c.offerStreams(node, 1, time.Second, 0)
		}
		require.True(t, c.RunUntil(2*time.Minute, func() bool { return c.GetCounter(repairedBytesCounter) > 0 }))
		var totalSyncTime time.Duration
		for range 500 { // A fetch waits for several syncs, so the rate falls with their mean.
			totalSyncTime += drawSyncTime(c)
		}
		isRepaired := c.RunUntil(max(time.Minute, totalSyncTime), func() bool { return c.GetCounter(repairedBytesCounter) >= streamCount*streamRate*seconds })
		require.True(t, isRepaired, "repaired_bytes=%d", c.GetCounter(repairedBytesCounter))
	})
}
