package broadcast_test

import (
	"errors"
	"maps"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/broadcast"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// proposeWithoutHistory stands for a node of the first release that stores byteCount bytes and ends the stream.
func (c *testCluster) proposeWithoutHistory(stream string, byteCount protocol.Offset) {
	c.runOperation(func(e *engine.Engine, done func(error)) {
		e.Ingest.ResolveRecord(stream, func(next record.Record, err error) {
			require.NoError(c.t, err)
			next.Revision, next.History = record.Revision{Epoch: next.Revision.Epoch + 1, Version: 1}, nil
			next.SessionStart = next.SealedEnd
			next.OpenSegment(next.Sealed[0].Replicas)
			next.SealOpenSegment(next.SealedEnd+byteCount, record.FlagCounts{}, c.WallTime())
			e.Lease.Accept(stream, next, func(vote lease.Vote) {
				require.Equal(c.t, lease.Granted, vote.Outcome)
				done(nil)
			})
		})
	})
}

func TestBroadcastsOutliveARecordWithoutAHistory(t *testing.T) {
	for name, test := range map[string]struct {
		byteCount        protocol.Offset
		hasNextBroadcast bool
		expectedEnds     []protocol.Offset
	}{
		"restored by the next publisher": {50, true, []protocol.Offset{100, 200, 300, 350, 450}},
		"restored by the coordinator":    {50, false, []protocol.Offset{100, 200, 300, 350}},
		"no bytes in between":            {0, true, []protocol.Offset{100, 200, 300, 400}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, false)
			for range 3 {
				c.publishBroadcast("news")
			}
			earlier := c.listAllPages(broadcast.Query{})
			if c.proposeWithoutHistory("news", test.byteCount); test.hasNextBroadcast {
				c.publishBroadcast("news")
			} else {
				c.RunFor(time.Minute)
			}
			listed := c.listAllPages(broadcast.Query{})
			require.Len(t, listed, len(test.expectedEnds))
			require.Equal(t, earlier, listed[:3])
			for index := 3; index < len(listed); index++ {
				require.Equal(t, test.expectedEnds[index-1:index+1], []protocol.Offset{listed[index].Start, listed[index].End})
			}
		})
	}
}

func TestTakeoverDatesAnOpenBroadcastWithoutAHistory(t *testing.T) {
	c := newCluster(t, 3, false)
	first, last := record.Descriptor{End: 100, SealedAt: 1000}, record.Descriptor{Start: 100, End: 200, SealedAt: 9000}
	stored := record.Record{Revision: record.Revision{Epoch: 1, Version: 3}, SealedEnd: 200, Sealed: []record.Descriptor{last}, ProposedAt: 50_000}
	c.importRegisters(
		lease.StoredRegister{Stream: "news", Accepted: record.Revision{Version: 1}, Descriptor: &first},
		lease.StoredRegister{Stream: "news", Promised: 1, Accepted: stored.Revision, Record: &stored})
	c.RunFor(time.Second)
	c.publishBroadcast("news")
	c.publishBroadcast("news")
	listed := c.listAllPages(broadcast.Query{To: 2000})
	require.Len(t, listed, 1)
	require.EqualValues(t, 1000, listed[0].StartedAt)
}

func TestEpochCoversADirectEncoderWhoseInputIsNotCommitted(t *testing.T) {
	c := newCluster(t, 3, false)
	encoder := c.newEncoder("news")
	encoder.hello.CannotResend = true
	c.Network.Filter = func(packet world.Packet) world.Action {
		if _, isAppend := packet.Message.(*segment.Append); isAppend {
			return world.Hold
		}
		return world.Deliver
	}
	encoder.connect(c.Nodes[0])
	c.waitUntil(func() bool { return encoder.hello.State.Attempt == 1 })
	c.runOperation(func(e *engine.Engine, done func(error)) {
		e.ReadConditionEpoch("news", func(epoch protocol.Epoch, err error) {
			require.Equal(t, encoder.hello.State.Epoch, epoch)
			done(err)
		})
	})
	require.Zero(t, encoder.ackedAt)
}

func TestUndeliveredEventsOutliveARecordWithoutAHistory(t *testing.T) {
	for _, hasNextBroadcast := range []bool{false, true} {
		c := newCluster(t, 3, true)
		c.Network.Filter = func(packet world.Packet) world.Action {
			if advertisement := reflect.ValueOf(packet.Message).Elem().FieldByName("Advertisement"); advertisement.IsValid() {
				advertisement.FieldByName("Release").SetZero()
				advertisement.FieldByName("Storage").SetZero()
			}
			return world.Deliver
		}
		c.restartAllNodes()
		c.answerEvent = func(protocol.Event) (time.Duration, error) { return time.Millisecond, errors.New("status 503") }
		c.publishBroadcast("news")
		c.waitUntil(func() bool { return len(c.eventIDs) > 0 })
		undeliveredIDs := maps.Clone(c.eventIDs)
		if c.proposeWithoutHistory("news", 50); hasNextBroadcast {
			c.publishBroadcast("news")
		}
		c.restartAllNodes()
		c.RunFor(time.Minute)

		var offsets []protocol.Offset
		c.answerEvent = func(event protocol.Event) (time.Duration, error) {
			delete(undeliveredIDs, event.ID)
			offsets = append(offsets, event.Data.Offset)
			return time.Millisecond, nil
		}
		c.RunFor(2 * time.Minute)
		require.Empty(t, undeliveredIDs, "has_next_broadcast=%t", hasNextBroadcast)
		require.Equal(t, []protocol.Offset{0, 100}, offsets[:2], "has_next_broadcast=%t", hasNextBroadcast)
	}
}

func (c *testCluster) restartAllNodes() {
	for _, node := range c.Nodes {
		c.RunFor(5 * time.Second)
		node.Restart()
	}
	c.RunFor(5 * time.Second)
}

func TestKnownIssueBroadcastsOnAFirstReleaseNodeAreMerged(t *testing.T) {
	knownissue.ExpectFailure(t, "K14", "should have 3 item(s), but has 2")
	c := newCluster(t, 3, false)
	c.publishBroadcast("news")
	c.proposeWithoutHistory("news", 50)
	c.proposeWithoutHistory("news", 50)
	c.RunFor(time.Minute)
	require.Len(t, c.listAllPages(broadcast.Query{}), 3)
}
