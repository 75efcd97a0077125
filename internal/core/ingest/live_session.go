package ingest

import (
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// LiveEncoder is the connection that a LiveSession serves. From the first ReportLive on, Ack counts the
// bytes of the attempt that the node no longer holds for it.
type LiveEncoder interface {
	Encoder
	// AcceptLiveFirst precedes Resume if the session has a live log.
	AcceptLiveFirst()
	// ReportLive takes the latest status, which nothing modifies afterwards.
	ReportLive(status *protocol.LiveStatus)
}

// LiveLogs reads live logs and streams, as read.Service does.
type LiveLogs interface {
	Read(name string, from, end protocol.Offset, done func([]protocol.Chunk, error)) (cancel func())
	ReadLiveLog(name string, from protocol.Offset, done func([]protocol.Chunk, error))
	ResolveLiveLog(name string, done func(chosen record.Record, committed protocol.Offset, err error))
}

// LiveSession serves one attempt of a live-first encoder. It divides the attempt's chunks between the Owner
// of the stream and one of the live log. Until a chunk has protocol.LiveFirstFlags, it is only that Owner.
type LiveSession struct {
	*Owner
	// liveEncoder is nil once the attempt is over.
	liveEncoder LiveEncoder
	// logName is empty before Resume, and if the cluster's release allows no live log.
	logName string

	// isDivided is set by the first chunk with protocol.LiveFirstFlags, which starts at dividedAt.
	isDivided bool
	dividedAt protocol.Offset
	// unreleased lists the chunks from dividedAt on that Ack does not cover. It has reached released.
	unreleased []unreleasedChunk
	released   protocol.Offset
	status     protocol.LiveStatus
	isListing  bool

	backlog backlogWriter
	live    liveWriter
}

// unreleasedChunk ends at attemptEnd, and at streamEnd in the stream. startNumber is that of its
// protocol.LiveStart, or 0 for a chunk of the stream's own log.
type unreleasedChunk struct {
	attemptEnd, streamEnd protocol.Offset
	startNumber           uint32
}

// ConnectLiveFirst is Connect for a Hello with IsLiveFirst.
func (s *Service) ConnectLiveFirst(hello Hello, encoder LiveEncoder) *LiveSession {
	session := &LiveSession{liveEncoder: encoder}
	session.backlog.session, session.live.session = session, session
	session.Owner = s.Connect(hello, (*streamEncoder)(session))
	return session
}

// Write takes the next chunk of the attempt, as Owner.Write does.
func (l *LiveSession) Write(chunk protocol.Chunk) {
	flag := chunk.Flags & protocol.LiveFirstFlags
	switch {
	case l.liveEncoder == nil || l.inputError != nil || l.backlog.isEnding:
		return
	case !l.isDivided && flag == 0:
		l.Owner.Write(chunk)
		return
	case !l.isDivided:
		l.isDivided, l.dividedAt, l.backlog.nextOffset = true, chunk.Offset, chunk.Offset
		l.reportStatus()
	}
	err := l.routeChunk(chunk, flag)
	if err != nil {
		l.rejectInput(err)
		return
	}
	l.releaseChunks()
}

func (l *LiveSession) routeChunk(chunk protocol.Chunk, flag protocol.ChunkFlags) error {
	entry := unreleasedChunk{attemptEnd: chunk.End()}
	var err error
	switch {
	case l.logName == "":
		err = protocol.Errorf(protocol.CodeBadRequest, "the chunk at offset=%d has flags=%#x, but no Resume has accepted live_first", chunk.Offset, chunk.Flags)
	case flag == protocol.FlagLiveCommand:
		err = l.applyCommand(chunk.Payload)
	case flag == protocol.FlagBacklog:
		err = l.restoreHeader(&chunk, l.backlog.nextOffset)
		if err == nil {
			entry.streamEnd = chunk.End()
			l.backlog.addChunk(chunk)
		}
	case flag == protocol.FlagLive && l.live.isStarted:
		err = l.restoreHeader(&chunk, l.live.nextOffset)
		if err == nil {
			entry.streamEnd, entry.startNumber = chunk.End(), l.live.startNumber
			l.live.addChunk(chunk)
			l.resumeInput()
		}
	default:
		err = protocol.Errorf(protocol.CodeBadRequest, "the chunk at offset=%d has flags=%#x, expected one of backlog, command, and live after a start", chunk.Offset, chunk.Flags)
	}
	l.unreleased = append(l.unreleased, entry)
	return err
}

// restoreHeader reverses protocol.ChunkHeader.SetStreamOffset.
func (l *LiveSession) restoreHeader(chunk *protocol.Chunk, offset protocol.Offset) error {
	if !chunk.HasStreamOffset(offset) || offset+protocol.Offset(chunk.Length) < offset {
		return protocol.Errorf(protocol.CodeOffsetGap, "the chunk with flags=%#x has the low offset bits %#x, expected offset=%d", chunk.Flags, chunk.Attempt, offset)
	}
	chunk.Offset, chunk.Attempt, chunk.Flags = offset, l.hello.Attempt, chunk.Flags&^protocol.LiveFirstFlags
	return nil
}

func (l *LiveSession) applyCommand(payload []byte) error {
	command, err := protocol.DecodeLiveCommand(payload)
	switch {
	case err != nil:
		return err
	case command.Kind == protocol.LiveCopy:
		return l.backlog.addCopies(command.Headers)
	case command.Kind == protocol.LiveStart && command.Offset < l.backlog.nextOffset:
		return protocol.Errorf(protocol.CodeOffsetOverlap, "the live log starts at offset=%d, below the next chunk of the stream at offset=%d", command.Offset, l.backlog.nextOffset)
	case command.Kind == protocol.LiveStart:
		l.live.start(command.Offset)
	case command.Kind == protocol.LiveStop:
		l.live.stop()
	default:
		l.listRanges()
	}
	return nil
}

// listRanges reports nothing after a failure. The encoder then sends those ranges again.
func (l *LiveSession) listRanges() {
	if l.isListing {
		return
	}
	l.isListing = true
	l.service.LiveLogs.ResolveLiveLog(l.logName, func(chosen record.Record, committed protocol.Offset, err error) {
		l.isListing = false
		if err == nil {
			l.recordLiveCommit(chosen, committed)
		}
	})
}

// resumeInput keeps the broadcast live while only the live log gets chunks.
func (l *LiveSession) resumeInput() {
	l.RecordInput()
	if l.isIdle {
		l.isIdle = false
		l.proposeNextVersion()
	}
}

// recordLiveCommit takes a chosen record of the live log, which is committed up to logEnd.
func (l *LiveSession) recordLiveCommit(chosen record.Record, logEnd protocol.Offset) {
	if end := chosen.Live.GetStreamEnd(logEnd); end >= l.status.LiveOffset {
		l.status.LiveOffset, l.status.Ranges = end, nil
		for _, retained := range chosen.ListRetainedRanges(logEnd) {
			if retained.End > l.acked {
				l.status.Ranges = append(l.status.Ranges, retained.OffsetRange)
			}
		}
	}
	l.reportStatus()
}

func (l *LiveSession) reportStatus() {
	if l.liveEncoder != nil {
		l.status.CommittedOffset = l.acked // V3: only the stream's own log acks
		l.liveEncoder.ReportLive(new(l.status))
		l.releaseChunks()
	}
}

// releaseChunks acks the prefix of the attempt that is committed in its log, or that the live log has given up.
func (l *LiveSession) releaseChunks() {
	released := min(l.acked, l.dividedAt)
	for ; released >= l.dividedAt && len(l.unreleased) > 0 && l.isSettled(l.unreleased[0]); l.unreleased = l.unreleased[1:] {
		released = l.unreleased[0].attemptEnd
	}
	if released > l.released && l.liveEncoder != nil {
		l.released = released
		l.liveEncoder.Ack(released)
	}
}

func (l *LiveSession) isSettled(chunk unreleasedChunk) bool {
	if chunk.startNumber == 0 {
		return chunk.streamEnd <= l.acked
	}
	return chunk.startNumber < l.live.startNumber || chunk.startNumber == l.status.FailedStart || chunk.streamEnd <= l.status.LiveOffset
}

// End is Owner.End after the pending copies.
func (l *LiveSession) End() {
	l.live.stop()
	l.backlog.isEnding = true
	l.backlog.writeChunks()
}

// DisconnectWithCause is that of Owner, for both logs.
func (l *LiveSession) DisconnectWithCause(cause error) {
	l.liveEncoder = nil
	l.live.disconnect()
	l.Owner.DisconnectWithCause(cause)
}

// GetBitrate implements standby.Publisher. The stream's own log gets only the rate that remains.
func (l *LiveSession) GetBitrate() int64 { return l.getMaxBitrate((*Owner).GetBitrate) }

// EstimateBitrate implements standby.Publisher.
func (l *LiveSession) EstimateBitrate() int64 { return l.getMaxBitrate((*Owner).EstimateBitrate) }

func (l *LiveSession) getMaxBitrate(getBitrate func(*Owner) int64) int64 {
	if l.liveOwner == nil {
		return getBitrate(l.Owner)
	}
	return max(getBitrate(l.Owner), getBitrate(l.liveOwner))
}

// streamEncoder is the Encoder of the stream's Owner.
type streamEncoder LiveSession

func (e *streamEncoder) Resume(state ResumeState, committed protocol.Offset) {
	if log, isOpen := e.chosen.GetOpenLiveLog(); isOpen {
		e.logName = protocol.FormatLiveLogName(e.hello.Stream, log.Epoch) // V3: the log of this session
		e.liveEncoder.AcceptLiveFirst()
	}
	e.released = committed
	e.liveEncoder.Resume(state, committed)
}

func (e *streamEncoder) Ack(committed protocol.Offset) {
	if !e.isDivided {
		e.released = committed
		e.liveEncoder.Ack(committed)
		return
	}
	(*LiveSession)(e).reportStatus()
	if len(e.backlog.queue) > 0 {
		e.service.env.Post(e.backlog.writeChunks) // The Owner is in the middle of a commit.
	}
}

func (e *streamEncoder) UpdateState(state ResumeState) { e.liveEncoder.UpdateState(state) }

func (e *streamEncoder) Close(err error) {
	if e.isDivided {
		(*LiveSession)(e).reportStatus() // It has the offset for Ended.
	}
	encoder := e.liveEncoder
	e.liveEncoder = nil
	e.live.disconnect()
	encoder.Close(err)
}
