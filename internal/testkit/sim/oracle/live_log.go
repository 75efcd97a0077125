package oracle

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// LiveReads is the promise of live reads, and of the live logs behind them.
const LiveReads Property = "live reads"

// producedChunk is a chunk as its session produced it.
type producedChunk struct {
	protocol.Chunk
	session record.SessionID
}

func getPayloadID(chunk protocol.Chunk) uint64 { return binary.BigEndian.Uint64(chunk.Payload) }

// ObserveProduction must be called for each chunk that a live reader may get. The first 8 bytes of its payload are unique.
func (s *Stream) ObserveProduction(session record.SessionID, chunk protocol.Chunk) {
	if s.produced == nil {
		s.produced = map[uint64]producedChunk{}
	}
	s.produced[getPayloadID(chunk)] = producedChunk{chunk, session}
}

// liveLog is the view of one live log. Its own Stream checks it as any other log.
type liveLog struct {
	*Stream
	stream  *Stream
	epoch   protocol.Epoch
	session record.SessionID
}

// listLiveLogs returns those that any chosen record of s has listed.
func (s *Stream) listLiveLogs() (logs []liveLog) {
	for _, proposed := range s.records.proposals {
		for _, listed := range proposed.value.LiveLogs {
			if proposed.isChosen && !slices.ContainsFunc(logs, func(known liveLog) bool { return known.epoch == listed.Epoch }) {
				logs = append(logs, s.getLiveLog(listed.Epoch))
			}
		}
	}
	return logs
}

// getLiveLog takes the session of a log from the proposal of its epoch, and not from the list that is checked.
func (s *Stream) getLiveLog(epoch protocol.Epoch) liveLog {
	log := liveLog{Stream: s.oracle.GetStream(protocol.FormatLiveLogName(s.Name, epoch)), stream: s, epoch: epoch}
	for _, proposed := range s.records.proposals {
		if proposed.ballot.Epoch == epoch {
			log.session = proposed.value.Session
		}
	}
	return log
}

// findSessionEnd returns how far the stream has committed the bytes of the log's session, and whether another party has ended that.
func (l liveLog) findSessionEnd() (end protocol.Offset, isReplaced bool) {
	isEnded := false
	for _, proposed := range l.stream.records.proposals {
		switch chosen := proposed.value; {
		case chosen.Session == l.session && chosen.Ended: // A later epoch may adopt the proposal.
			end, isReplaced, isEnded = chosen.SealedEnd, false, true
		case !proposed.isChosen || chosen.Revision.Epoch < l.epoch:
		case chosen.Session == l.session:
			end, isReplaced, isEnded = max(end, chosen.SealedEnd), false, false
		case isReplaced || isEnded:
		case chosen.Session == 0:
			end, isReplaced = chosen.SealedEnd, true
		default:
			end, isReplaced = chosen.SessionStart, true
		}
	}
	if l.stream.GetRecord().Session == l.session {
		end = max(end, l.stream.committedEnd)
	}
	return end, isReplaced
}

// checkFence checks that the log of a replaced session is sealed at or above logEnd, or was left open after a replica had stored logEnd.
func (l liveLog) checkFence(logEnd protocol.Offset) {
	finalEnd, isFenced := l.GetRecord().SealedEnd, true
	if open := l.GetRecord().Open; open != nil {
		finalEnd, isFenced = l.leftOpenEnds[open.ID]
	}
	if _, isReplaced := l.findSessionEnd(); isReplaced && (!isFenced || finalEnd < logEnd) {
		l.failf(Fencing, "its session is replaced, but it has committed offset %d under record %v", logEnd, recordSummary{l.GetRecord()})
	}
}

// observeLeftOpenSegment notes the longest copy of a live log's open segment when a later epoch of its stream proposes to leave it open.
func (s *Stream) observeLeftOpenSegment(previous, proposed *record.Record) {
	open := proposed.Open
	if open == nil || open.ID.Epoch == proposed.Revision.Epoch || proposed.Live.StreamEpoch <= previous.Live.StreamEpoch {
		return
	}
	end := open.Start
	for _, replica := range open.Replicas {
		for _, chunk := range s.oracle.world.GetNode(replica.Node).Disk.ListChunks(record.SegmentKey{Stream: s.Name, ID: open.ID}) {
			end = max(end, chunk.End())
		}
	}
	if s.leftOpenEnds == nil {
		s.leftOpenEnds = map[record.SegmentID]protocol.Offset{}
	}
	s.leftOpenEnds[open.ID] = end
	s.oracle.Counters["blocked_live_fences"]++
}

// checkLiveFences follows each Resume.
func (s *Stream) checkLiveFences() {
	for _, log := range s.listLiveLogs() {
		log.checkFence(0)
	}
}

// findLogOffset returns where a chosen record of the log has placed the offset of the stream.
func (l liveLog) findLogOffset(offset protocol.Offset) (logOffset protocol.Offset, found bool) {
	for _, proposed := range slices.Backward(l.records.proposals) {
		for _, listed := range slices.Backward(proposed.value.Live.Ranges) {
			if proposed.isChosen && listed.Start <= offset {
				return listed.ConvertToLog(offset), true
			}
		}
	}
	return 0, false
}

// CheckLiveStatus checks that the live log of session durably has the chunks of the ranges in status.
func (s *Stream) CheckLiveStatus(session record.SessionID, status *protocol.LiveStatus) {
	for _, log := range slices.Backward(s.listLiveLogs()) { // An earlier one is of a record that L6 has rejected.
		if log.session != session {
			continue
		}
		for _, reported := range status.Ranges {
			log.checkFence(log.checkRangeContent(reported))
		}
		return
	}
	if len(status.Ranges) > 0 {
		s.failf(LiveReads, "the ranges %+v were reported, but no chosen record lists a live log of session %04x", status.Ranges, uint16(session))
	}
}

func (l liveLog) checkRangeContent(reported protocol.OffsetRange) (logEnd protocol.Offset) {
	start, found := l.findLogOffset(reported.Start)
	if !found {
		l.failf(LiveReads, "the range %+v was reported, but no chosen record has it", reported)
	}
	end := start + reported.End - reported.Start
	l.commitThrough(end, LiveReads)
	for _, logged := range l.committed[l.findChunkIndex(start):l.findChunkIndex(end)] {
		if source := l.stream.produced[getPayloadID(logged)]; source.session != l.session || source.Offset != logged.Offset-start+reported.Start {
			l.failf(LiveReads, "the range %+v has the chunk %+v, which its session produced at offset %d", reported, logged.ChunkHeader, source.Offset)
		}
	}
	return end
}

// permitCopiedChunks lets the proposal of a live log trim the segments whose committed chunks its session has in the stream.
func (s *Stream) permitCopiedChunks(proposed *record.Record) {
	name, epoch := protocol.ParseLogName(s.Name)
	if epoch == 0 {
		return
	}
	if len(proposed.GetHistory().Events) > 0 {
		s.failf(Broadcasts, "a live log has the events %+v", proposed.History.Events)
	}
	if proposed.StartOffset <= s.permittedStart {
		return
	}
	log := s.oracle.GetStream(name).getLiveLog(epoch)
	end, _ := log.findSessionEnd()
	if log.isDeleted() {
		s.PermitTrim(proposed.SealedEnd)
	}
	for _, logged := range s.committed {
		if log.stream.produced[getPayloadID(logged)].End() > end {
			s.PermitTrim(logged.Offset)
			return
		}
	}
	s.PermitTrim(proposed.SealedEnd)
}

// CheckLiveCleanup returns an error unless each live log of s retains only segments that reach beyond its session's
// bytes in the stream, and none after a deletion.
func (s *Stream) CheckLiveCleanup() error {
	for _, log := range append(s.listLiveLogs(), s.listRemainders()...) {
		chosen := log.GetRecord()
		end, _ := log.findSessionEnd()
		if len(s.remainders[log.epoch]) > 0 { // It may repeat chunks of the stream.
			end = 0
		}
		isDeleted := log.isDeleted()
		for _, segment := range log.listSealedSegments(chosen) {
			if isDeleted || chosen.Live.GetStreamEnd(segment.End) <= end {
				return fmt.Errorf("live log %q retains the segment %v: session_end=%d, is_deleted=%t", log.Name, segmentSummary{segment}, end, isDeleted)
			}
		}
	}
	return nil
}

// LiveRead checks the chunks of one live reader.
type LiveRead struct {
	Stream *Stream
	// last has no session before the first chunk.
	last producedChunk
}

// CheckChunks checks that each chunk is committed in either log, and follows the previous one.
func (r *LiveRead) CheckChunks(chunks []protocol.Chunk) {
	s := r.Stream
	for _, chunk := range chunks {
		source := s.produced[getPayloadID(chunk)]
		if source.Offset != chunk.Offset || !bytes.Equal(source.Payload, chunk.Payload) {
			s.failf(LiveReads, "a live reader got %+v, which no session produced at that offset", chunk.ChunkHeader)
		}
		s.checkLiveCommit(chunk, source.session)
		r.checkOrder(chunk.Flags, source)
		r.last = source
	}
}

func (r *LiveRead) checkOrder(flags protocol.ChunkFlags, next producedChunk) {
	const skipFlags = protocol.FlagKeyframe | protocol.FlagDiscontinuity
	s, isValid := r.Stream, true
	switch {
	case r.last.session == 0, next.session == r.last.session && next.Offset == r.last.End():
	case next.session == r.last.session:
		isValid = next.Offset > r.last.End() && flags&skipFlags == skipFlags
		s.oracle.Counters["live_skips"]++
	default:
		isValid = flags&protocol.FlagDiscontinuity != 0 && s.findFirstEpoch(next.session) > s.findFirstEpoch(r.last.session)
		if next.Offset < r.last.End() {
			s.oracle.Counters["live_session_changes_below_the_reader"]++
		}
	}
	if !isValid {
		s.failf(LiveReads, "a live reader got %+v of session %04x with flags=%d after %+v of session %04x",
			next.ChunkHeader, uint16(next.session), flags, r.last.ChunkHeader, uint16(r.last.session))
	}
}

func (s *Stream) findFirstEpoch(session record.SessionID) protocol.Epoch {
	index := slices.IndexFunc(s.records.proposals, func(proposed *proposal[*record.Record]) bool {
		return proposed.isChosen && proposed.value.Session == session
	})
	return s.records.proposals[index].ballot.Epoch
}

// checkLiveCommit checks chunk in the log that has a copy with its header.
func (s *Stream) checkLiveCommit(chunk protocol.Chunk, session record.SessionID) {
	stored, _ := s.readChunk(s.GetRecord(), chunk.Offset)
	isInStream, isInLog, mayBeTrimmed := isSameChunk(stored, chunk), false, chunk.Offset < s.GetRecord().StartOffset
	if log := s.getLiveLogOf(session, chunk.Epoch); log != nil {
		offset, isMapped := log.findLogOffset(chunk.Offset)
		logged, _ := log.readChunk(log.GetRecord(), offset)
		isInLog = isMapped && logged.Time == chunk.Time && bytes.Equal(logged.Payload, chunk.Payload)
		mayBeTrimmed = mayBeTrimmed || isMapped && offset < log.GetRecord().StartOffset
		if isInLog && !isInStream {
			log.checkFence(logged.End())
			log.commitThrough(logged.End(), LiveReads)
		} else if mayBeTrimmed { // Its header may equal that of an uncommitted copy in the stream.
			return
		}
	}
	switch {
	case isInStream && !isInLog:
		s.commitThrough(chunk.End(), LiveReads)
	case !isInStream && !isInLog && !mayBeTrimmed:
		s.failf(LiveReads, "a live reader got %+v, which neither log has", chunk.ChunkHeader)
	}
}

// getLiveLogOf returns nil unless session has a live log of epoch.
func (s *Stream) getLiveLogOf(session record.SessionID, epoch protocol.Epoch) *liveLog {
	for _, log := range s.listLiveLogs() {
		if log.epoch == epoch && log.session == session {
			return &log
		}
	}
	return nil
}

// ListLogs returns the streams and their live logs.
func (o *Oracle) ListLogs() []*Stream { return o.streams }
