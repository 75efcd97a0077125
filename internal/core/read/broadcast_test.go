package read_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// resumeReader continues to follow the broadcast at broadcastOffset, as a client does after a reconnect.
func (c *cluster) resumeReader(node topology.NodeID, from, broadcastOffset protocol.Offset) *reader {
	r := &reader{offset: from, broadcastOffset: broadcastOffset, receiveTimes: map[protocol.Offset]time.Duration{}}
	c.GetNode(node).Run(func() { c.continueReading(c.engines[node].Reads, r, read.NoEnd) })
	c.waitUntilStopped(r)
	return r
}

func (c *cluster) resolveSnapshot(node topology.NodeID) read.Snapshot {
	snapshot, err := awaitResult(c, node, func(e *engine.Engine, done func(read.Snapshot, error)) { e.Reads.ResolveSnapshot(streamName, done) })
	require.NoError(c.t, err)
	return snapshot
}

// startNextBroadcast starts a session whose offsets continue those of previous.
func (c *cluster) startNextBroadcast(previous *publisher) *publisher {
	previous.isGenerating = false
	next := c.startPublisher("a/1", streamName)
	end := next.acked
	require.True(c.t, c.RunUntil(2*time.Second, func() bool { return next.acked > end }))
	return next
}

func TestFollowerStopsAtAnEndThatItsNodeMissed(t *testing.T) {
	c := startCluster(t, 2)
	p := c.startPublisher("a/1", streamName)
	r := c.startFollowers(p, "e/2")[0]
	c.GetNode("e/2").Pause()
	c.RunFor(300 * time.Millisecond)
	p.endStream()
	c.startNextBroadcast(p)
	c.GetNode("e/2").Resume()
	c.waitUntilStopped(r)
	require.ErrorIs(t, r.err, io.EOF)
	require.Equal(t, p.acked, r.offset)
}

func TestFollowerThatIsBehindStopsAtTheEndOfItsBroadcast(t *testing.T) {
	c := startCluster(t, 1)
	p := c.startPublisher("a/1", streamName)
	c.RunFor(time.Second)
	p.endStream()
	c.startNextBroadcast(p)
	for _, delay := range []time.Duration{0, 30 * time.Second} {
		c.RunFor(delay)
		r := c.resumeReader("e/1", 0, 0)
		require.ErrorIs(t, r.err, io.EOF)
		require.Equal(t, p.acked, r.offset)
		require.Equal(t, protocol.CodeBadOffset, protocol.GetCode(c.resumeReader("e/1", p.acked+1, 0).err))
	}
}

func TestFollowerFindsItsEndInTheBroadcastLog(t *testing.T) {
	c := startCluster(t, 1)
	first := c.startPublisher("a/1", streamName)
	c.RunFor(time.Second)
	for p := first; c.resolveSnapshot("a/1").Record.GetBroadcastStart() == 0 || c.resolveSnapshot("a/1").Record.GetHistory().Broadcasts[0].Start == 0; {
		p.endStream()
		p = c.startNextBroadcast(p)
		c.RunFor(15 * time.Second)
	}
	r := c.resumeReader("e/1", 0, 0)
	require.ErrorIs(t, r.err, io.EOF)
	require.Equal(t, first.acked, r.offset)
}

func getShortTimeoutOptions(*world.Node) engine.Options {
	options := engine.DefaultOptions()
	options.Repair.BroadcastTimeout = 3 * time.Second
	return options
}

func TestTimeoutOfAnEmptySessionLeavesTheLastBroadcastComplete(t *testing.T) {
	c := startClusterWithOptions(t, 1, getShortTimeoutOptions)
	p := c.startPublisher("a/1", streamName)
	c.RunFor(time.Second)
	p.endStream()
	(&recorder{cluster: c}).connectTo("b/1")
	c.GetNode("b/1").Crash()
	require.Equal(t, protocol.CodeIncomplete, protocol.GetCode(c.resumeReader("e/1", p.acked, p.acked).err))
	for _, broadcastOffset := range []protocol.Offset{0, read.LatestBroadcast} {
		require.ErrorIs(t, c.resumeReader("e/1", 0, broadcastOffset).err, io.EOF)
	}
}

func TestFollowerOfATimedOutBroadcastGetsAnError(t *testing.T) {
	c := startClusterWithOptions(t, 1, getShortTimeoutOptions)
	p := c.startPublisher("a/1", streamName)
	r := c.startFollowers(p, "e/1")[0]
	p.stopGenerating()
	end := p.acked
	c.GetNode("a/1").Crash()
	require.True(t, c.RunUntil(2*time.Minute, func() bool { return r.err != nil }))
	require.Equal(t, protocol.CodeIncomplete, protocol.GetCode(r.err))

	p.connectTo("b/1")
	p.isGenerating = true
	c.RunFor(time.Second)
	r = c.resumeReader("e/1", 0, 0)
	require.Equal(t, protocol.CodeIncomplete, protocol.GetCode(r.err))
	require.Equal(t, end, r.offset)
	_, err := awaitResult(c, "d/1", func(e *engine.Engine, done func(read.Extent, error)) {
		e.Reads.OpenBroadcastRead(streamName, end, 0, done)
	})
	require.Equal(t, protocol.CodeIncomplete, protocol.GetCode(err), "a continuation must fail before its reply begins")
}

func TestEndAfterATimeoutStaysFinal(t *testing.T) {
	c := startClusterWithOptions(t, 1, getShortTimeoutOptions)
	p := c.startPublisher("a/1", streamName)
	r := c.startFollowers(p, "e/1")[0]
	p.stopGenerating()
	c.GetNode("a/1").Restart()
	require.True(t, c.RunUntil(2*time.Minute, func() bool { return r.err != nil }))
	_, err := awaitResult(c, "c/1", func(e *engine.Engine, done func(bool, error)) {
		e.Ingest.EndStream(streamName, 0, func(err error) { done(true, err) })
	})
	require.NoError(t, err)
	waitForTimeout := func() {
		c.GetNode("a/1").Restart()
		c.RunFor(2 * time.Minute)
		require.True(t, c.resolveSnapshot("c/1").Record.IsTimedOut)
		require.ErrorIs(t, c.resumeReader("e/1", p.acked, 0).err, io.EOF)
	}
	(&recorder{cluster: c}).connectTo("a/1") // A session without a byte
	waitForTimeout()
	next := c.startPublisher("a/1", streamName)
	c.RunFor(time.Second)
	require.ErrorIs(t, c.resumeReader("e/1", p.acked, 0).err, io.EOF)
	next.stopGenerating()
	waitForTimeout()
	_, err = awaitResult(c, "c/1", func(e *engine.Engine, done func(bool, error)) {
		e.Ingest.EndStream(streamName, 0, func(err error) { done(true, err) })
	})
	require.NoError(t, err)
	require.ErrorIs(t, c.resumeReader("e/1", p.acked, 0).err, io.EOF)
}

func TestSessionWithoutMediaDoesNotReopenTheLastBroadcast(t *testing.T) {
	c := startCluster(t, 1)
	p := c.startPublisher("a/1", streamName)
	c.RunFor(time.Second)
	p.endStream()
	endedAt := time.UnixMilli(c.resolveSnapshot("a/1").Record.GetHistory().Broadcasts[0].EndedAt)
	idle := &recorder{cluster: c}
	idle.connectTo("b/1")
	for at, isPending := range map[time.Time]bool{endedAt: false, endedAt.Add(time.Second): true} {
		position, err := awaitResult(c, "e/1", func(e *engine.Engine, done func(read.Position, error)) {
			e.Reads.FindEndTime(streamName, at, false, done)
		})
		require.NoError(t, err)
		require.Equal(t, []any{p.acked, isPending, isPending}, []any{position.Offset, position.IsPending, position.IsOverdue})
	}
}

func TestIsolatedNodeStopsServingItsCopy(t *testing.T) {
	c := startCluster(t, 1)
	p := c.startPublisher("a/1", streamName)
	node := c.resolveSnapshot("a/1").Record.Open.Replicas[1].Node
	c.startFollowers(p, node)
	c.Network.Isolate(node)
	var err error
	for isolatedAt := c.Now(); err == nil; c.RunFor(200 * time.Millisecond) {
		require.Less(t, c.Now()-isolatedAt, 6*time.Second)
		_, err = awaitResult(c, node, func(e *engine.Engine, done func([]protocol.Chunk, error)) {
			e.Reads.FollowBroadcast(streamName, 0, 0, done)
		})
	}
	require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(err))
}

func TestFollowerOfAFirstReleaseRecordIsBoundToItsLastBroadcast(t *testing.T) {
	for _, hasEnded := range []bool{false, true} {
		c := startSeededCluster(t, 1, 1, getDefaultOptions)
		first := c.startPublisher("a/1", streamName)
		c.RunFor(time.Second)
		first.endStream()
		second := c.startNextBroadcast(first)
		second.endStream()
		legacy := c.resolveSnapshot("a/1").Record
		restored := legacy
		legacy.History, legacy.Ended = nil, hasEnded
		var r *reader
		for index, next := range []record.Record{legacy, restored} {
			next.Revision = record.Revision{Epoch: next.Revision.Epoch + 100*protocol.Epoch(index+1), Version: 1}
			c.chooseRecord(next)
			if r == nil {
				r = c.startReader("e/1", first.acked, true)
				require.True(t, c.RunUntil(5*time.Second, func() bool { return r.offset == second.acked }))
			}
		}
		require.ErrorIs(t, c.resumeReader("d/1", r.offset, r.broadcastOffset).err, io.EOF, "has_ended=%t", hasEnded)
	}
}

func (c *cluster) chooseRecord(next record.Record) {
	vote, _ := awaitResult(c, "a/1", func(e *engine.Engine, done func(lease.Vote, error)) {
		e.Lease.Accept(streamName, next, func(vote lease.Vote) { done(vote, nil) })
	})
	require.Equal(c.t, lease.Granted, vote.Outcome)
}

func TestFollowerStopsAtALoggedEndOfAStoredRecordWithoutAHistory(t *testing.T) {
	c := startSeededCluster(t, 1, 1, getDefaultOptions)
	first := c.startPublisher("a/1", streamName)
	c.RunFor(time.Second)
	first.endStream()
	second := c.startNextBroadcast(first)
	second.stopGenerating()
	second.connection.node.Run(second.connection.owner.Disconnect)
	c.RunFor(time.Second)
	legacy := c.resolveSnapshot("a/1").Record
	ended := legacy.History.Broadcasts[0]
	_, err := awaitResult(c, "a/1", func(e *engine.Engine, done func(struct{}, error)) { // Releases 2 and 3 logged each end at once.
		lease.BroadcastLog.Append(e.Lease, streamName, uint64(ended.End), ended, func(err error) { done(struct{}{}, err) })
	})
	require.NoError(t, err)
	legacy.History, legacy.Revision = nil, record.Revision{Epoch: legacy.Revision.Epoch + 100, Version: 1}
	c.chooseRecord(legacy)

	r := c.resumeReader("d/1", 0, 0)
	require.ErrorIs(t, r.err, io.EOF)
	require.Equal(t, first.acked, r.offset)
	require.Equal(t, first.acked, c.resolveSnapshot("e/1").Record.GetBroadcastStart())
}

// hideLastEnd publishes three broadcasts, and chooses a record without a history, as release 1 stored it.
// The second end is not in the log. revealEnd chooses the record with its history.
func (c *cluster) hideLastEnd() (hiddenEnd protocol.Offset, revealEnd func()) {
	disconnectPublisher := func(p *publisher) record.Record {
		p.stopGenerating()
		p.connection.node.Run(p.connection.owner.Disconnect)
		c.RunFor(time.Second)
		next := c.resolveSnapshot("a/1").Record
		next.Revision = record.Revision{Epoch: next.Revision.Epoch + 100, Version: 1}
		return next
	}
	first := c.startPublisher("a/1", streamName)
	c.RunFor(time.Second)
	first.endStream()
	second := c.startNextBroadcast(first)
	ended := disconnectPublisher(second)
	ended.Ended, ended.Session = true, 0
	ended.UpdateHistory(ended.SealedEnd, 0, ended.ProposedAt, false)
	c.chooseRecord(ended)
	complete := disconnectPublisher(c.startNextBroadcast(second))
	legacy := complete
	legacy.History = nil
	c.chooseRecord(legacy)
	complete.Revision.Epoch += 100
	return ended.SealedEnd, func() { c.chooseRecord(complete) }
}

func TestNewFollowerIsBoundToTheLatestBroadcastDespiteAnUnloggedEnd(t *testing.T) {
	c := startSeededCluster(t, 1, 1, getDefaultOptions)
	hiddenEnd, revealEnd := c.hideLastEnd()
	r := c.startReader("e/1", hiddenEnd, true)
	keyframe, err := awaitResult(c, "e/1", func(e *engine.Engine, done func(read.Position, error)) { e.Reads.FindLatestKeyframe(streamName, done) })
	require.NoError(t, err)
	require.True(t, c.RunUntil(5*time.Second, func() bool { return r.offset > hiddenEnd }))
	revealEnd()
	c.RunFor(10 * time.Second)
	require.NoError(t, r.err)
	require.Equal(t, hiddenEnd, keyframe.BroadcastOffset)
}
