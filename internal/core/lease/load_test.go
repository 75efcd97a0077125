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
