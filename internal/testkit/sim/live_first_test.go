package sim

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/broadcast"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

const (
	liveChunkBytes  = 100
	liveTestTimeout = time.Minute
)

type liveCluster struct {
	*Cluster
	t      *testing.T
	stream *oracle.Stream
	// sendsInOrder keeps its sessions from asking for a live log.
	sendsInOrder bool
}

func startLiveCluster(t *testing.T, edits ...func(*ClusterConfig)) *liveCluster {
	config := ClusterConfig{Map: world.NewMap(3, 1, 4), Options: engine.DefaultOptions(), HasReceiver: true, EncodeMessages: true}
	config.Options.Repair.AuditDelay = time.Second
	for _, edit := range edits {
		edit(&config)
	}
	c := &liveCluster{Cluster: NewCluster(config), t: t}
	c.stream = c.oracle.GetStream("s")
	c.RunFor(startupTime)
	return c
}

func (c *liveCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(liveTestTimeout, condition), description)
}

// awaitCall runs a request on the last node, which owns no stream.
func awaitCall[T any](c *liveCluster, start func(*engine.Engine, func(T, error))) (result T, err error) {
	isDone := false
	c.runOnEngine(c.Nodes[2], func(e *engine.Engine) {
		start(e, func(value T, callError error) { result, err, isDone = value, callError, true })
	})
	c.waitUntil("the request completes", func() bool { return isDone })
	return result, err
}

func (c *liveCluster) followLive(from read.LivePosition) ([]protocol.Chunk, error) {
	return awaitCall(c, func(e *engine.Engine, done func([]protocol.Chunk, error)) { e.Reads.FollowLive("s", from, 0, 0, done) })
}

// manualEncoder sends exactly what its test says. Its chunks have liveChunkBytes, and are named by their index in the stream.
type manualEncoder struct {
	*liveCluster
	node    *world.Node
	session *ingest.LiveSession
	state   ingest.ResumeState
	// nextOffset is that of the attempt.
	nextOffset, released           protocol.Offset
	status                         protocol.LiveStatus
	isGranted, isResumed, isClosed bool
	err                            error
}

func (c *liveCluster) startSession(nodeIndex int, keyGeneration uint64) *manualEncoder {
	state, err := awaitCall(c, func(e *engine.Engine, done func(ingest.ResumeState, error)) {
		e.Ingest.CreateSession("s", func(state ingest.ResumeState, _ record.Record, err error) { done(state, err) })
	})
	require.NoError(c.t, err)
	return c.connectSession(nodeIndex, state, keyGeneration)
}

func (c *liveCluster) connectSession(nodeIndex int, state ingest.ResumeState, keyGeneration uint64) *manualEncoder {
	m := &manualEncoder{liveCluster: c, node: c.Nodes[nodeIndex]}
	hello := ingest.Hello{Stream: "s", State: state, Attempt: state.Attempt + 1, IsLiveFirst: !c.sendsInOrder, Attributes: record.SessionAttributes{KeyGeneration: keyGeneration}}
	c.runOnEngine(m.node, func(e *engine.Engine) { m.session = e.Ingest.ConnectLiveFirst(hello, m) })
	c.waitUntil("the session resumes", func() bool { return m.isResumed })
	return m
}

func (m *manualEncoder) AcceptLiveFirst()                       { m.isGranted = true }
func (m *manualEncoder) ReportLive(status *protocol.LiveStatus) { m.status = *status }
func (m *manualEncoder) Ack(offset protocol.Offset)             { m.released = offset }
func (m *manualEncoder) UpdateState(state ingest.ResumeState)   { m.state = state }
func (m *manualEncoder) Close(err error)                        { m.isClosed, m.err = true, err }
func (m *manualEncoder) Resume(state ingest.ResumeState, committed protocol.Offset) {
	m.state, m.nextOffset, m.isResumed = state, committed, true
}

func (m *manualEncoder) createChunk(index int) protocol.Chunk {
	payload := make([]byte, liveChunkBytes)
	binary.BigEndian.PutUint64(payload, uint64(m.state.Session)+uint64(index))
	chunk := protocol.NewChunk(protocol.Offset(index*liveChunkBytes), payload)
	chunk.Flags, chunk.Timestamp = protocol.FlagKeyframe, time.Duration(1+index)*100*time.Millisecond
	m.stream.ObserveProduction(m.state.Session, chunk)
	return chunk
}

func (m *manualEncoder) sendChunk(chunk protocol.Chunk) {
	chunk.Offset = m.nextOffset
	m.nextOffset = chunk.End()
	m.node.Run(func() { m.session.Write(chunk) })
}

// sendChunks sends those from first to end, exclusive. flag is 0, protocol.FlagBacklog or protocol.FlagLive.
func (m *manualEncoder) sendChunks(flag protocol.ChunkFlags, first, end int) {
	for index := first; index < end; index++ {
		chunk := m.createChunk(index)
		if flag != 0 {
			chunk.SetStreamOffset(flag, chunk.Offset)
		}
		m.sendChunk(chunk)
	}
}

func (m *manualEncoder) sendCommand(command protocol.LiveCommand) {
	m.sendChunk(command.EncodeChunk(0))
}

func (m *manualEncoder) createCopy(first, end int) protocol.LiveCommand {
	command := protocol.LiveCommand{Kind: protocol.LiveCopy}
	for index := first; index < end; index++ {
		command.Headers = append(command.Headers, m.createChunk(index).ChunkHeader)
	}
	return command
}

func (m *manualEncoder) commitLiveRange(first, end int) {
	m.sendCommand(protocol.LiveCommand{Kind: protocol.LiveStart, Offset: protocol.Offset(first * liveChunkBytes)})
	m.sendChunks(protocol.FlagLive, first, end)
	m.waitUntil("the live log commits", func() bool { return m.status.LiveOffset == protocol.Offset(end*liveChunkBytes) })
	m.stream.CheckLiveStatus(m.state.Session, &m.status)
}

// startAheadSession commits chunks 0 and 1 to the stream, and 5 to 7 to the live log.
func (c *liveCluster) startAheadSession(keyGeneration uint64) (m *manualEncoder, log *oracle.Stream) {
	m = c.startSession(0, keyGeneration)
	m.sendChunks(0, 0, 2)
	m.commitLiveRange(5, 8)
	return m, c.oracle.GetStream(protocol.FormatLiveLogName("s", m.state.Epoch))
}

func (m *manualEncoder) requireChunks(chunks []protocol.Chunk, first, end int) {
	m.t.Helper()
	require.Len(m.t, chunks, end-first)
	for index, chunk := range chunks {
		expected := m.createChunk(first + index)
		require.Equal(m.t, expected.Offset, chunk.Offset)
		require.Equal(m.t, expected.Payload, chunk.Payload)
	}
}

// readLiveChunks follows the stream from a position to the end of the chunk before end.
func (c *liveCluster) readLiveChunks(from read.LivePosition, end int) (all []protocol.Chunk, next read.LivePosition) {
	for deadline := c.Now() + liveTestTimeout; from.Offset != protocol.Offset(end*liveChunkBytes); {
		chunks, err := c.followLive(from)
		require.NoError(c.t, err)
		require.Less(c.t, c.Now(), deadline, "position=%+v", from)
		for _, chunk := range chunks {
			all, from = append(all, chunk), read.LivePosition{Offset: chunk.End(), Epoch: chunk.Epoch}
		}
	}
	return all, from
}

func (c *liveCluster) readAll(readFrom func(*engine.Engine, protocol.Offset, func([]protocol.Chunk, error))) (all []protocol.Chunk) {
	for from := protocol.Offset(0); ; from = all[len(all)-1].End() {
		chunks, err := awaitCall(c, func(e *engine.Engine, done func([]protocol.Chunk, error)) { readFrom(e, from, done) })
		if errors.Is(err, io.EOF) {
			return all
		}
		require.NoError(c.t, err)
		all = append(all, chunks...)
	}
}

func (c *liveCluster) readRecording(end int) []protocol.Chunk {
	return c.readAll(func(e *engine.Engine, from protocol.Offset, done func([]protocol.Chunk, error)) {
		e.Reads.Read("s", from, protocol.Offset(end*liveChunkBytes), done)
	})
}

func (c *liveCluster) readLiveLog(log *oracle.Stream) []protocol.Chunk {
	return c.readAll(func(e *engine.Engine, from protocol.Offset, done func([]protocol.Chunk, error)) {
		e.Reads.ReadLiveLog(log.Name, from, done)
	})
}

func TestLiveFirstSeedsKeepThePromises(t *testing.T) {
	testenv.SkipSlowTest(t)
	result := Soak(t.Context(), FirstLiveSeed, 100, func(err error) { assert.NoError(t, err) })
	for _, path := range []string{"baton_live_copied_bytes_total", "sim_live_skips", "sim_live_restarts"} {
		require.Positive(t, result.Paths[path].SeedCount, "no seed reached %s", path)
	}
}

func TestLiveLogIsCopiedAfterAHandoffAndThenDeleted(t *testing.T) {
	c := startLiveCluster(t)
	first, log := c.startAheadSession(0)
	require.EqualValues(t, 200, first.status.CommittedOffset, "a commit in the live log is no ack")
	require.Equal(t, first.nextOffset, first.released)
	c.crashNode(first.node)

	second := c.connectSession(1, first.state, 0)
	second.sendCommand(protocol.LiveCommand{Kind: protocol.LiveList})
	c.waitUntil("the node lists the range", func() bool { return len(second.status.Ranges) > 0 })
	require.Equal(t, []protocol.OffsetRange{{Start: 500, End: 800}}, second.status.Ranges)
	c.startNode(first.node)
	second.commitLiveRange(7, 9) // The log has chunk 7 already.
	second.commitLiveRange(10, 12)
	require.Equal(t, []protocol.OffsetRange{{Start: 500, End: 900}, {Start: 1000, End: 1200}}, second.status.Ranges)

	second.sendChunks(protocol.FlagBacklog, 2, 5)
	second.sendCommand(second.createCopy(5, 9))
	second.sendChunks(protocol.FlagBacklog, 9, 10)
	second.sendCommand(second.createCopy(10, 12))
	second.node.Run(second.session.End)
	c.waitUntil("the stream ends", func() bool { return second.isClosed })
	require.NoError(t, second.err)
	require.EqualValues(t, 1200, second.status.CommittedOffset)
	second.requireChunks(c.readRecording(12), 0, 12)
	c.waitUntil("the live log is deleted", func() bool { return log.GetRecord().StartOffset == 600 && c.oracle.CheckCleanup(true) == nil })
}

func TestCopyOfOtherBytesFails(t *testing.T) {
	for name, edit := range map[string]func(m *manualEncoder) protocol.LiveCommand{
		"another checksum": func(m *manualEncoder) protocol.LiveCommand {
			m.sendChunks(protocol.FlagBacklog, 2, 5)
			command := m.createCopy(5, 6)
			command.Headers[0].CRC++
			return command
		},
		"before a range": func(m *manualEncoder) protocol.LiveCommand { return m.createCopy(2, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startLiveCluster(t)
			m, _ := c.startAheadSession(0)
			m.sendCommand(edit(m))
			c.RunUntil(time.Second, func() bool { return m.isClosed })
			require.Equal(t, protocol.CodeCopyFailed, protocol.GetCode(m.err))
			c.waitUntil("the stream is sealed", func() bool { return c.stream.GetRecord().Open == nil })
			require.LessOrEqual(t, c.stream.GetRecord().SealedEnd, protocol.Offset(500))
		})
	}
}

var liveReplacements = map[string]func(c *liveCluster, done func(error)){
	"new session": func(c *liveCluster, done func(error)) { done(c.startSession(1, 0).err) },
	"end":         func(c *liveCluster, done func(error)) { c.endStream(c.Nodes[1], c.stream, 0, done) },
	"deletion":    func(c *liveCluster, done func(error)) { c.deleteStream(c.Nodes[1], c.stream, 0, done) },
	"key reset": func(c *liveCluster, done func(error)) {
		c.resetKey(c.Nodes[1], c.stream, 0, func(_ uint64, err error) { done(err) })
	},
}

func TestReplacementFencesTheLiveLog(t *testing.T) {
	for name, replace := range liveReplacements {
		t.Run(name, func(t *testing.T) {
			c := startLiveCluster(t)
			m, log := c.startAheadSession(c.issueFirstKey())
			m.node.Pause()
			require.NoError(t, c.awaitError(func(done func(error)) { replace(c, done) }))
			require.Nil(t, log.GetRecord().Open)

			vote, _ := awaitCall(c, func(e *engine.Engine, done func(lease.Vote, error)) {
				e.Lease.Prepare(log.Name, log.GetRecord().Revision.Epoch+100, lease.NewLiveLogClaim(m.state.Epoch), func(vote lease.Vote) { done(vote, nil) })
			})
			require.Equal(t, lease.Refused, vote.Outcome, "the replaced owner takes the live log over again")
			m.sendChunks(protocol.FlagLive, 8, 9)
			m.node.Resume()
			c.waitUntil("the replaced owner closes", func() bool { return m.isClosed })
			require.EqualValues(t, 800, m.status.LiveOffset)
		})
	}
}

func TestRemainderOfAReplacedSessionStaysUntilADeletion(t *testing.T) {
	c := startLiveCluster(t)
	first, log := c.startAheadSession(0)
	chunks, position := c.readLiveChunks(read.LivePosition{Offset: 200}, 8)
	first.requireChunks(chunks, 5, 8)
	require.Equal(t, protocol.FlagKeyframe|protocol.FlagDiscontinuity, chunks[0].Flags)
	first.commitLiveRange(9, 10)
	chunks, position = c.readLiveChunks(position, 10)
	require.Equal(t, protocol.FlagKeyframe|protocol.FlagDiscontinuity, chunks[0].Flags)

	second := c.startSession(1, 0)
	second.sendChunks(0, 2, 12)
	chunks, _ = c.readLiveChunks(position, 12)
	second.requireChunks(chunks, 2, 12)
	second.node.Run(second.session.End)
	c.RunFor(liveTestTimeout) // Repair inspects both logs meanwhile.
	remainder := c.readLiveLog(log)
	require.Len(t, remainder, 4)
	first.requireChunks(remainder[:3], 5, 8)
	second.requireChunks(c.readRecording(12)[2:], 2, 12)

	c.deleteStream(c.Nodes[1], c.stream, 0, func(err error) { require.NoError(t, err) })
	c.waitUntil("the live log is deleted", func() bool { return log.GetRecord().StartOffset == 400 && c.oracle.CheckCleanup(true) == nil })
}

func (c *liveCluster) listLiveLogs() []protocol.LiveLogStatus {
	logs, err := awaitCall(c, func(e *engine.Engine, done func([]protocol.LiveLogStatus, error)) {
		e.Reads.ListLiveLogs("s", *c.stream.GetRecord(), done)
	})
	require.NoError(c.t, err)
	return logs
}

func TestNoLaterSessionDeletesARemainder(t *testing.T) {
	c := startLiveCluster(t)
	var logs []*oracle.Stream
	for range record.MaxLiveLogCount + 3 {
		m := c.startSession(0, 0)
		m.commitLiveRange(5, 8)
		logs = append(logs, c.oracle.GetStream(protocol.FormatLiveLogName("s", m.state.Epoch)))
		m.node.Run(func() { m.session.DisconnectWithCause(nil) })
		c.RunFor(10 * time.Second) // Repair finishes the inspections that this session has caused.
	}
	require.Len(t, c.listLiveLogs(), len(logs))
	for _, log := range logs {
		require.Len(t, c.readLiveLog(log), 3)
	}
	c.deleteStream(c.Nodes[1], c.stream, 0, func(err error) { require.NoError(t, err) })
	c.waitUntil("the oldest log is deleted", func() bool { return logs[0].GetRecord().StartOffset == 300 && c.oracle.CheckCleanup(true) == nil })
	require.Empty(t, c.listLiveLogs())
}

func TestEndOfASessionKeepsWhatTheStreamLacks(t *testing.T) {
	for end, expectedLogCount := range map[int]int{2: 1, 6: 1, 8: 0} {
		c := startLiveCluster(t)
		m, log := c.startAheadSession(0)
		m.sendChunks(protocol.FlagBacklog, 2, end)
		m.node.Run(m.session.End)
		c.waitUntil("the stream ends", func() bool { return m.isClosed })
		for range 2 { // The second round follows another session.
			c.RunFor(liveTestTimeout) // Repair inspects both logs meanwhile.
			require.Len(t, c.listLiveLogs(), expectedLogCount, "end=%d", end)
			require.Len(t, c.readLiveLog(log), 3*expectedLogCount, "end=%d", end)
			next := c.startSession(1, 0)
			next.node.Run(next.session.End)
		}
	}
}

func TestLiveReadStartsAtAKeyframeAfterTheLiveLogIsTrimmed(t *testing.T) {
	c := startLiveCluster(t)
	requireStartOffset := func(expected protocol.Offset) {
		start, err := awaitCall(c, func(e *engine.Engine, done func(read.Position, error)) { e.Reads.FindLiveStart("s", done) })
		require.NoError(t, err)
		require.Equal(t, expected, start.Offset)
	}
	m, log := c.startAheadSession(0)
	requireStartOffset(700)
	m.sendChunks(protocol.FlagBacklog, 2, 5)
	m.sendCommand(m.createCopy(5, 8))
	c.waitUntil("the stream has the copies", func() bool { return m.status.CommittedOffset == 800 })
	m.node.Run(func() { m.session.DisconnectWithCause(nil) })
	c.waitUntil("the live log is trimmed", func() bool { return log.GetRecord().StartOffset == 300 })
	requireStartOffset(700)
}

func TestLiveReaderAheadOfATimeoutGetsNoChunkAgain(t *testing.T) {
	c := startLiveCluster(t, func(config *ClusterConfig) { config.Options.Repair.BroadcastTimeout = time.Second })
	first := c.startSession(0, 0)
	first.commitLiveRange(5, 8)
	_, position := c.readLiveChunks(read.LivePosition{}, 8)
	first.node.Run(func() { first.session.DisconnectWithCause(nil) })
	c.waitUntil("the stream times out", func() bool { return c.stream.GetRecord().IsTimedOut })
	_, err := c.followLive(position)
	require.Equal(t, protocol.CodeIncomplete, protocol.GetCode(err))

	second := c.connectSession(1, first.state, 0)
	second.sendChunks(0, 0, 5)
	second.sendCommand(second.createCopy(5, 8))
	second.sendChunks(protocol.FlagBacklog, 8, 9)
	chunks, _ := c.readLiveChunks(position, 9)
	second.requireChunks(chunks, 8, 9)
}

func TestLatenessIsThatOfTheLiveLog(t *testing.T) {
	c := startLiveCluster(t)
	m := c.startSession(0, 0)
	for index := range 2 {
		m.sendChunks(0, index, index+1)
		c.RunFor(100 * time.Millisecond)
	}
	m.commitLiveRange(100, 101)
	for index := 101; index < 140; index++ { // The stream's own log advances at a tenth of that rate.
		m.sendChunks(protocol.FlagLive, index, index+1)
		if index%10 == 0 {
			m.sendChunks(protocol.FlagBacklog, index/10-9, index/10-8)
		}
		c.RunFor(100 * time.Millisecond)
	}
	require.False(t, m.isClosed, "%v", m.err)
	require.Less(t, m.session.GetLateness(), 200*time.Millisecond)
	c.RunFor(2 * time.Second)
	require.Greater(t, m.session.GetLateness(), time.Second)
}

func TestLiveLogIsInNoListing(t *testing.T) {
	c := startLiveCluster(t)
	c.startAheadSession(0)
	list, _ := awaitCall(c, func(e *engine.Engine, done func(protocol.StreamList, error)) {
		e.Reads.ListLiveStreams(read.ListQuery{MaxCount: 10}, func(list protocol.StreamList) { done(list, nil) })
	})
	require.Len(t, list.Streams, 1)
	page, err := awaitCall(c, func(e *engine.Engine, done func(broadcast.Page, error)) {
		e.Broadcasts.ListBroadcasts(broadcast.Query{Patterns: []string{"*"}, To: math.MaxInt64, MaxCount: 10}, done)
	})
	require.NoError(t, err)
	require.Len(t, page.Broadcasts, 1)
}

func TestInvalidLiveInputClosesTheAttempt(t *testing.T) {
	for name, test := range map[string]struct {
		send         func(*manualEncoder)
		expectedCode protocol.Code
	}{
		"gap in the live log":   {func(m *manualEncoder) { m.sendChunks(protocol.FlagLive, 9, 10) }, protocol.CodeOffsetGap},
		"gap in the stream":     {func(m *manualEncoder) { m.sendChunks(protocol.FlagBacklog, 3, 4) }, protocol.CodeOffsetGap},
		"gap before a copy":     {func(m *manualEncoder) { m.sendCommand(m.createCopy(5, 6)) }, protocol.CodeOffsetGap},
		"no flag":               {func(m *manualEncoder) { m.sendChunks(0, 2, 3) }, protocol.CodeBadRequest},
		"two flags":             {func(m *manualEncoder) { m.sendChunks(protocol.FlagLive|protocol.FlagBacklog, 2, 3) }, protocol.CodeBadRequest},
		"unknown command":       {func(m *manualEncoder) { m.sendCommand(protocol.LiveCommand{Kind: 9}) }, protocol.CodeMalformedFrame},
		"start below the queue": {func(m *manualEncoder) { m.sendCommand(protocol.LiveCommand{Kind: protocol.LiveStart}) }, protocol.CodeOffsetOverlap},
		"live chunk after a stop": {func(m *manualEncoder) {
			m.sendCommand(protocol.LiveCommand{Kind: protocol.LiveStop})
			m.sendChunks(protocol.FlagLive, 8, 9)
		}, protocol.CodeBadRequest},
		"too many copies": {func(m *manualEncoder) {
			m.sendCommand(m.createCopy(2, 2+protocol.MaxPendingCopies))
			m.sendCommand(m.createCopy(2+protocol.MaxPendingCopies, 3+protocol.MaxPendingCopies))
		}, protocol.CodeBadRequest},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLiveCluster(t)
			m, log := c.startAheadSession(0)
			test.send(m)
			c.waitUntil("both logs are sealed", func() bool { return c.stream.GetRecord().Open == nil && log.GetRecord().Open == nil })
			require.Equal(t, test.expectedCode, protocol.GetCode(m.err))
			require.EqualValues(t, 200, c.stream.GetRecord().SealedEnd)
		})
	}
}
