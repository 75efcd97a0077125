package repair_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/testkit/history"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

const auditedCopiesCounter = "baton_audited_copies_total"

// sortingStore avoids quadratic insertion into the sorted slice of a simulated store.
type sortingStore struct{ env.RegisterStore }

func (s sortingStore) Write(entries []env.KeyValue, done func(error)) {
	slices.SortFunc(entries, func(a, b env.KeyValue) int { return cmp.Compare(a.Key, b.Key) })
	s.RegisterStore.Write(entries, done)
}

// addHistory writes ended streams to every disk, and restarts the cluster.
func (c *testCluster) addHistory(streams history.Streams) history.Streams {
	streams.Prefix, streams.SegmentBytes, streams.SealedAt = "ended-", chunkBytes, c.WallTime().Add(-time.Hour)
	for _, node := range c.Nodes {
		node.Crash()
	}
	for _, node := range c.Nodes {
		node.Start()
		require.NoError(c.t, streams.WriteStores(history.Stores{Env: node.Env, Chunks: node.Chunks, Registers: sortingStore{node.Registers}, RunWrites: func(writes []func(func(error))) (err error) {
			pendingCount := len(writes)
			for _, write := range writes {
				node.Run(func() { write(func(result error) { pendingCount, err = pendingCount-1, cmp.Or(err, result) }) })
			}
			c.waitUntil(func() bool { return pendingCount == 0 })
			return err
		}}))
		node.Crash()
	}
	for _, node := range c.Nodes {
		node.Start()
	}
	return streams
}

func (c *testCluster) addAuditedHistory(streamCount int) history.Streams {
	streams := c.addHistory(history.Streams{Count: streamCount})
	c.RunFor(20 * time.Second)
	require.Zero(c.t, c.countUnderReplicated())
	return streams
}

func (c *testCluster) isCaughtUp(node *world.Node) bool {
	return c.engines[node].Lease.GetStatus().IsCaughtUp
}

func TestRestartThatLostNothingAuditsNothing(t *testing.T) {
	const streamCount = 500
	c := newClusterWithMap(t, world.NewMap(5, 1, 10))
	c.addAuditedHistory(streamCount)
	auditedCount, scannedCount := c.GetCounter(auditedCopiesCounter), c.GetCounter("baton_repair_scanned_registers_total")
	for _, node := range c.Nodes {
		node.KillProcess()
		node.Start()
		c.RunFor(20 * time.Second)
		require.Zero(t, c.countUnderReplicated())
	}
	require.Equal(t, auditedCount, c.GetCounter(auditedCopiesCounter))
	require.Zero(t, c.GetCounter("baton_repair_inspections_total"))
	require.Equal(t, scannedCount+2*streamCount, c.GetCounter("baton_repair_scanned_registers_total"), "each shard is scanned once")
}

func TestRebootAuditsEveryCopyOfTheNode(t *testing.T) {
	c := newAuditedCluster(t, 2)
	rebooted, auditedCount := c.Nodes[0], c.GetCounter(auditedCopiesCounter)
	rebooted.Restart()
	require.False(t, c.engines[rebooted].Repair.DescribeDisk().IsConfirmed)
	c.waitUntil(func() bool { return c.engines[rebooted].Repair.DescribeDisk().IsConfirmed })
	require.EqualValues(t, 2, c.GetCounter(auditedCopiesCounter)-auditedCount)
}

func TestRestartOfANodeWhoseCopiesAreAllArchivedCausesNoScanElsewhere(t *testing.T) {
	c := newAuditedCluster(t, 2, withArchive(true))
	c.waitForStoredCopies(0)
	scanCount := c.GetCounter("baton_repair_scans_total")
	c.Nodes[2].KillProcess()
	c.Nodes[2].Start()
	c.RunFor(time.Minute)
	require.Equal(t, scanCount, c.GetCounter("baton_repair_scans_total"))
}

func TestNodeThatLostOnlyItsChunksIsAudited(t *testing.T) {
	c := newAuditedCluster(t, 2)
	node := c.Nodes[1]
	for _, key := range node.Disk.ListSegments() {
		node.Run(func() { node.Chunks.Delete(key, func(error) {}) })
	}
	c.waitForStoredCopies(2 * 2)
	node.Restart()
	c.waitForCopies(3)
}

func TestWipeIsRepairedWithoutInspectionsWhenItOverflowsTheQueue(t *testing.T) {
	testenv.SkipSlowTest(t)
	const streamCount = repair.MaxWaitingJobs + 4000
	c := newClusterWithMap(t, world.NewMap(3, 1, 1))
	c.addAuditedHistory(streamCount)
	c.Nodes[2].Disk.ChunkSyncLatency = time.Second
	wipeNode(c.Nodes[2])
	c.RunFor(3 * time.Second)
	require.InDelta(t, streamCount-len(c.Nodes[2].Disk.ListSegments()), c.countUnderReplicated(), 300)
	c.Nodes[2].Disk.ChunkSyncLatency = time.Millisecond
	c.waitForCount(0)
	require.Len(t, c.Nodes[2].Disk.ListSegments(), streamCount)
	require.Zero(t, c.GetCounter("baton_repair_inspections_total"))
}

func TestEmptyNodeCopiesEachLargeShardOnceAndSurvivesTheLossOfItsSource(t *testing.T) {
	testenv.SkipSlowTest(t)
	const streamCount = 4000
	for _, losesSource := range []bool{false, true} {
		t.Run(fmt.Sprintf("loses_source=%t", losesSource), func(t *testing.T) {
			c := newClusterWithMap(t, world.NewMap(5, 1, 4))
			c.addHistory(history.Streams{Count: streamCount, IsOnlyInArchive: true})
			c.RunFor(2 * time.Second)
			wiped := c.Nodes[0]
			wipeNode(wiped)
			require.True(t, c.RunUntil(time.Second, func() bool { return wiped.GetCounter("baton_lease_fetched_registers_total") > 0 }))
			if losesSource {
				c.Nodes[1].Crash()
			}
			c.waitUntil(func() bool { return c.isCaughtUp(wiped) })
			expected, _ := c.Nodes[2].Registers.Scan("0", "4", 10*streamCount)
			actual, _ := wiped.Registers.Scan("0", "4", 10*streamCount)
			require.Greater(t, len(actual), 3*streamCount, "two registers and a digest per stream")
			require.Equal(t, expected, actual)
			if !losesSource {
				require.Equal(t, 2*streamCount, wiped.GetCounter("baton_lease_fetched_registers_total"))
			}
		})
	}
}

func TestDeletionDoesNotWaitBehindTheExpiryOfHistory(t *testing.T) {
	testenv.SkipSlowTest(t)
	const streamCount = 12_000
	c := newClusterWithMap(t, world.NewMap(3, 1, 1), withOptions(func(options *repair.Options) { options.Retention.MaxAge = 30 * time.Minute }))
	c.publishSegments(1)
	c.addHistory(history.Streams{Count: streamCount, IsOnlyInArchive: true})
	c.RunFor(2 * time.Second)
	c.deleteStream()
	c.waitForStoredCopies(0)
	trimmedCount := c.GetCounter("baton_retention_trimmed_bytes_total") / chunkBytes
	require.Positive(t, trimmedCount)
	require.Less(t, trimmedCount, streamCount/2)
}

func TestScrubContinuesAfterARestart(t *testing.T) {
	const streamCount = 1500 // A pass takes over 150 s, and has two pages.
	c := newClusterWithMap(t, world.NewMap(3, 1, 1))
	c.addHistory(history.Streams{Count: streamCount})
	node := c.Nodes[1]
	require.True(t, node.Disk.CorruptChunk(node.Disk.ListSegments()[streamCount-1], 0))
	for restartCount := 0; c.GetCounter("baton_scrub_errors_total") == 0; restartCount++ {
		require.Less(t, restartCount, 5)
		node.Restart()
		c.RunFor(150 * time.Second)
	}
}

// The faults are more than the fault model allows, so some segments may never be repaired.
func TestZeroCountAndEraseCheckMatchTheDisksUnderRandomFaults(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, siteCount := range []int{3, 4, 5, 6} {
		t.Run(fmt.Sprint(siteCount), func(t *testing.T) {
			c := newClusterWithMap(t, world.NewMap(siteCount, 1, 4), withOptions(func(options *repair.Options) {
				options.AuditDelay, options.MaxBytesPerSecond, options.ScrubBytesPerSecond = time.Second, 4*chunkBytes, 0
			}))
			streams := c.addAuditedHistory(20)
			countFewestCopies := func() int {
				counts := make([]int, streams.Count)
				for index := range counts {
					for _, node := range c.Nodes {
						if node.IsRunning() {
							counts[index] += len(node.Disk.ListChunks(record.SegmentKey{Stream: streams.FormatName(index), ID: record.SegmentID{Epoch: 1, Version: 1}}))
						}
					}
				}
				return slices.Min(counts)
			}
			snapshots, zeroCount, erasableCount := map[*world.Node]world.DiskImage{}, 0, 0
			for range 120 {
				node := c.Nodes[c.Random.IntN(siteCount)]
				node.Crash()
				for range c.Random.IntN(2) * 10 {
					c.RunFor(time.Second)
					if c.checkErase(node) == "" {
						erasableCount++
						require.GreaterOrEqual(t, countFewestCopies(), 2)
					}
				}
				switch snapshot, hasSnapshot := snapshots[node]; {
				case c.DrawBool(0.3):
					node.Disk.Wipe()
				case hasSnapshot && c.DrawBool(0.5):
					node.Disk.RestoreSnapshot(snapshot)
				}
				node.Start()
				for range 2 + c.Random.IntN(16) {
					if c.countUnderReplicated() == 0 {
						zeroCount++
						require.Equal(t, 3, countFewestCopies())
					}
					c.RunFor(500 * time.Millisecond)
					if c.DrawBool(0.2) {
						snapshots[node] = node.Disk.TakeSnapshot()
					}
				}
			}
			require.Positive(t, min(zeroCount, erasableCount))
		})
	}
}
