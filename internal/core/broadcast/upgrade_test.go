package broadcast_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/broadcast"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// proposeWithoutHistory writes the record that release 1 stored after byteCount bytes and the end of the stream.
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

// logBroadcasts copies the broadcasts of a record to the log, as releases 2 and 3 did at each end.
func (c *testCluster) logBroadcasts(stream string) {
	var chosen record.Record
	c.runOperation(func(e *engine.Engine, done func(error)) {
		e.Ingest.ResolveRecord(stream, func(resolved record.Record, err error) {
			chosen = resolved
			done(err)
		})
	})
	for _, ended := range chosen.History.Broadcasts {
		c.runOperation(func(e *engine.Engine, done func(error)) {
			lease.BroadcastLog.Append(e.Lease, stream, uint64(ended.End), ended, done)
		})
	}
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
			c.logBroadcasts("news")
			c.proposeWithoutHistory("news", test.byteCount)
			if test.hasNextBroadcast {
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
