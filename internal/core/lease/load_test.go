package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
)

func TestVotesAndListingsOnAColdCacheNeverBlock(t *testing.T) {
	c := newCluster(t, 3)
	node := c.GetNode(nodeA)
	c.RunFor(time.Second)
	countBefore := node.GetCounter(blockingReadsMetric.Name)
	for _, runRequest := range []func(){
		func() { require.Equal(t, Granted, c.runPrepare(proposerP, 1).Outcome) },
		func() { require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1))) },
		func() { require.True(t, c.runRead(proposerP).IsChosen) },
		func() { c.createDescriptors(0, 3) },
		func() { require.NoError(t, c.startSwap(proposerP, newUpdatedDescriptor(1, nodeA))()) },
		func() {
			require.NoError(t, startOperation(c, proposerP, func(s *Service, done func(error)) { s.TrimDescriptors(testStream, segmentBytes, done) })())
		},
		func() { require.Len(t, c.listAfter(0, 10), 2) },
	} {
		c.services[nodeA].table.cache.Purge()
		runRequest()
		c.RunFor(time.Second)
	}
	require.Equal(t, countBefore, node.GetCounter(blockingReadsMetric.Name))
}

func TestSlowReadsDelayOnlyUncachedRegisters(t *testing.T) {
	c := newCluster(t, 3)
	require.Equal(t, Granted, c.runPrepare(proposerP, 1).Outcome)
	for _, node := range c.Nodes {
		node.Disk.RegisterReadLatency = 2 * RoundTimeout
	}
	waitForCold := startOperation(c, proposerQ, func(s *Service, done func(Vote)) { s.Prepare("cold", 1, Claim{}, done) })
	startedAt := c.Now()
	require.Equal(t, Granted, c.runAccept(proposerP, newRecord(1, 1)))
	require.Less(t, c.Now()-startedAt, 100*time.Millisecond)
	require.Equal(t, Granted, waitForCold().Outcome)
}

func TestSlowReadDoesNotReplaceALaterWrite(t *testing.T) {
	c := newCluster(t, 3)
	c.RunFor(time.Second)
	registers, written := c.services[nodeA].table, []env.KeyValue{{Key: "test", Value: []byte("new")}}
	var results [][]env.KeyValue
	// One of two consecutive queries runs before the write.
	for range 2 {
		registers.loadKeys([]string{"test"}, func(error) {
			value, _ := registers.get("test")
			results = append(results, []env.KeyValue{{Key: "test", Value: value}})
		})
	}
	for range 2 {
		registers.scanAsync("test", "test\x00", 9, func(entries []env.KeyValue, _ error) { results = append(results, entries) })
	}
	registers.write(written, func() {})
	c.RunFor(time.Second)
	require.Equal(t, [][]env.KeyValue{written, written, written, written}, results)
}

// countingStore counts the queries that its table submits.
type countingStore struct {
	env.RegisterStore
	queryCount int
}

func (s *countingStore) Query(query func(env.RegisterReader) error, done func(error)) {
	s.queryCount++
	s.RegisterStore.Query(query, done)
}

func TestRetransmittedListingQueuesNoSecondQuery(t *testing.T) {
	c := newCluster(t, 3)
	c.createDescriptors(0, 3)
	for _, node := range c.Nodes {
		node.Disk.RegisterReadLatency = RoundTimeout / 2
	}
	store := &countingStore{RegisterStore: c.services[nodeA].table.store}
	c.services[nodeA].table.store = store
	countBefore := c.GetCounter(retransmissionsMetric.Name)
	require.Len(t, c.listAfter(0, 10), 3)
	require.Greater(t, c.GetCounter(retransmissionsMetric.Name), countBefore)
	require.Equal(t, 1, store.queryCount)
	require.Empty(t, c.services[nodeA].pendingListings)
}

func TestQueryComparesABoundedNumberOfLaterWrites(t *testing.T) {
	c := newCluster(t, 3)
	c.RunFor(time.Second)
	node, registers := c.GetNode(nodeA), c.services[nodeA].table
	for keyCount, expectedCount := range map[int]int{maxComparedKeyCount / 2: 0, maxComparedKeyCount + 1: 1} {
		countBefore := node.GetCounter(blockingReadsMetric.Name)
		registers.scanAsync("test", "test\x00", 9, func([]env.KeyValue, error) {})
		registers.invalidateReads(make([]env.KeyValue, keyCount))
		c.RunFor(time.Second)
		require.Equal(t, expectedCount, node.GetCounter(blockingReadsMetric.Name)-countBefore, "the repetitions after %d other keys", keyCount)
	}
}
