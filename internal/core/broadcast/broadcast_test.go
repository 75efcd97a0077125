package broadcast_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/broadcast"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

func TestListingEqualsAFilterOverAllBroadcasts(t *testing.T) {
	c := newCluster(t, 7, false)
	var stored []broadcast.Listed
	for index, startedAt := 0, int64(1); index < 150; index++ {
		startedAt += 1 + c.Random.Int64N(1<<c.Random.IntN(30))
		endedAt := startedAt + c.Random.Int64N(1<<c.Random.IntN(36))
		if index%20 == 0 {
			endedAt = 0
		}
		stored = append(stored, broadcast.Listed{Stream: fmt.Sprint("s", index), Broadcast: record.Broadcast{End: 1, StartedAt: startedAt, EndedAt: endedAt}})
		c.importBroadcast(stored[index].Stream, startedAt, endedAt)
	}
	c.RunFor(time.Second)
	c.Nodes[3].Crash()
	for range 100 {
		sample := stored[c.Random.IntN(len(stored))]
		query := broadcast.Query{
			Stream:   []string{"", "", sample.Stream}[c.Random.IntN(3)],
			Patterns: [][]string{{"*"}, {"s1*", sample.Stream}}[c.Random.IntN(2)],
			From:     max(sample.StartedAt, sample.EndedAt) + c.Random.Int64N(3) - 1,
			MaxCount: 1 << c.Random.IntN(8),
		}
		query.To = query.From + c.Random.Int64N(1<<c.Random.IntN(34))
		expected := slices.DeleteFunc(slices.Clone(stored), func(listed broadcast.Listed) bool {
			return listed.StartedAt >= query.To || listed.EndedAt != 0 && listed.EndedAt < query.From ||
				query.Stream != "" && listed.Stream != query.Stream || !protocol.MatchStream(query.Patterns, listed.Stream)
		})
		require.Equal(t, expected, append([]broadcast.Listed{}, c.listAllPages(query)...), "%+v", query)
	}
}

func TestListingOfAnHourReadsTheSameEntriesWithTenTimesTheHistory(t *testing.T) {
	countReadEntries := func(broadcastCount int) int {
		c := newCluster(t, 3, false)
		now, minute := c.WallTime().UnixMilli(), time.Minute.Milliseconds()
		for index := range int64(broadcastCount) {
			c.importBroadcast(fmt.Sprint("s", index), now-(2*index+index%60)*minute, now-2*index*minute)
		}
		c.RunFor(time.Second)
		require.Len(t, c.listAllPages(broadcast.Query{From: now - 60*minute, To: now + 1}), 31)
		return c.GetCounter("baton_broadcast_index_entries_read_total")
	}
	expected := countReadEntries(200)
	require.Positive(t, expected)
	require.Equal(t, expected, countReadEntries(2000))
}

func TestSearchContinuesPastItsScanLimit(t *testing.T) {
	testenv.SkipSlowTest(t)
	c := newCluster(t, 3, false)
	for index := range int64(8200) {
		c.importBroadcast(fmt.Sprintf("s%05d", index), 1+index, 1+index)
	}
	c.RunFor(time.Second)
	require.Len(t, c.listAllPages(broadcast.Query{Patterns: []string{"s00000", "s0819*"}}), 11)
	require.Len(t, c.listAllPages(broadcast.Query{Patterns: []string{"*"}, Search: "S0819"}), 10)
}

func TestHistoryThatRepeatsABroadcastDoesNotOverfillAPage(t *testing.T) {
	c := newCluster(t, 3, false)
	history := record.History{Broadcasts: []record.Broadcast{{End: 1, StartedAt: 1, EndedAt: 2}, {End: 2, StartedAt: 1, EndedAt: 3}}}
	stored := record.Record{Revision: record.Revision{Epoch: 1, Version: 1}, Ended: true, History: &history}
	c.importRegisters(lease.StoredRegister{Stream: "repeated", Promised: 1, Accepted: stored.Revision, Record: &stored})
	c.importBroadcast("later", 4, 5)
	c.RunFor(time.Second)
	require.Len(t, c.listAllPages(broadcast.Query{MaxCount: 1}), 2)
}

func TestDeletionLeavesNoLogOrIndexEntry(t *testing.T) {
	const broadcastCount = 120
	c := newCluster(t, 3, true)
	for range broadcastCount {
		c.publishBroadcast("news")
	}
	c.runOperation(func(e *engine.Engine, done func(error)) {
		e.Ingest.ResolveRecord("news", func(chosen record.Record, err error) {
			require.Less(t, len(chosen.History.Broadcasts), broadcastCount/3)
			done(err)
		})
	})
	listed := c.listAllPages(broadcast.Query{Stream: "news", MaxCount: 50})
	require.Len(t, listed, broadcastCount)
	for index, found := range listed {
		require.EqualValues(t, 100*index, found.Start)
	}
	c.runOperation(func(e *engine.Engine, done func(error)) { e.Ingest.DeleteStream("news", 0, done) })
	c.RunFor(time.Minute)
	require.Equal(t, 2*broadcastCount, c.requestCount)
	for _, node := range c.Nodes {
		require.Empty(t, append(c.listKeys(node, "b1"), c.listKeys(node, "e1")...))
		require.Len(t, c.listKeys(node, "3"), 4, "the record, and the trim registers of the descriptors and both logs")
	}
}

func TestStreamWithoutAHistoryIsIndexedAndDatedByItsFirstSegment(t *testing.T) {
	c := newCluster(t, 3, true)
	first, last := record.Descriptor{End: 100, SealedAt: 1000}, record.Descriptor{Start: 100, End: 200, SealedAt: 9000}
	stored := record.Record{Revision: record.Revision{Epoch: 1, Version: 3}, Ended: true, SealedEnd: 200, Sealed: []record.Descriptor{last}, ProposedAt: 50_000}
	c.importRegisters(
		lease.StoredRegister{Stream: "news", Accepted: record.Revision{Version: 1}, Descriptor: &first},
		lease.StoredRegister{Stream: "news", Promised: 1, Accepted: stored.Revision, Record: &stored})
	for _, node := range c.Nodes {
		for _, entry := range c.listKeys(node, "b1") {
			node.Run(func() { node.Registers.Write([]env.KeyValue{{Key: entry.Key}}, func(error) {}) })
		}
		// The first release keeps unknown keys, and stores the map with the fields that it knows.
		storedMap, err := cbor.Marshal(map[int]any{1: 1, 2: node.InitialMap})
		require.NoError(t, err)
		node.Run(func() { node.Registers.Write([]env.KeyValue{{Key: "map", Value: storedMap}}, func(error) {}) })
		c.RunFor(time.Second)
		node.Crash()
	}
	for _, node := range c.Nodes { // An upgrade from that release stops all nodes.
		node.Start()
	}
	c.RunFor(time.Second)
	expected := []broadcast.Listed{{Stream: "news", Broadcast: record.Broadcast{End: 200, StartedAt: 9000, EndedAt: 9000}}}
	require.Equal(t, expected, c.listAllPages(broadcast.Query{}))
	c.RunFor(time.Minute)
	expected[0].StartedAt = 1000
	require.Equal(t, expected, c.listAllPages(broadcast.Query{From: 2000, To: 3000}))
	require.Zero(t, c.requestCount)
}

func TestEventsOfAStormDelayNoAck(t *testing.T) {
	testenv.SkipSlowTest(t)
	const streamCount = 300
	measureAckDelay := func(hasReceiver bool, receiverLatency time.Duration) time.Duration {
		c := newCluster(t, 5, hasReceiver)
		var encoders []*testEncoder
		connectAll := func(nodeIndex int) time.Duration {
			startedAt := c.Now()
			for _, encoder := range encoders {
				encoder.connect(c.Nodes[nodeIndex])
			}
			c.waitUntil(func() bool {
				return !slices.ContainsFunc(encoders, func(e *testEncoder) bool { return e.ackedAt == 0 })
			})
			return c.Now() - startedAt
		}
		for index := range streamCount {
			encoders = append(encoders, c.newEncoder(fmt.Sprint("s", index)))
		}
		connectAll(0)
		c.RunFor(10 * time.Second)
		c.receiverLatency = receiverLatency
		c.Nodes[0].Crash()
		delay := connectAll(1)
		c.RunFor(2 * time.Second)
		if hasReceiver && receiverLatency == 0 {
			require.Equal(t, 3*streamCount, len(c.eventIDs))
		} else {
			require.LessOrEqual(t, c.requestCount, streamCount+4*broadcast.MaxActiveDeliveries)
		}
		return delay
	}
	expected := measureAckDelay(false, 0)
	require.InDelta(t, expected, measureAckDelay(true, 0), float64(time.Millisecond))
	require.InDelta(t, expected, measureAckDelay(true, 15*time.Second), float64(time.Millisecond))
}

func TestListingSucceedsThroughoutAMembershipChange(t *testing.T) {
	c := newCluster(t, 4, false)
	c.importBroadcast("news", 1000, 2000)
	c.runOperation(func(e *engine.Engine, done func(error)) { e.Membership.DrainNodes([]topology.NodeID{"d/1"}, done) })
	for c.Nodes[0].Env.Topology.Map().Version < 4 { // The drain, and the start and end of the moves.
		require.Less(t, c.Now(), time.Minute)
		require.Len(t, c.listAllPages(broadcast.Query{}), 1)
	}
}
