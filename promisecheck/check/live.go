package check

import (
	"fmt"
	"slices"

	"github.com/covey-live/baton/promisecheck/history"
	"github.com/covey-live/baton/promisecheck/wire"
)

// sessionChunk identifies a chunk that either log may have.
type sessionChunk struct {
	author *session
	offset int64
}

// findAuthor returns the session that produced part, or nil.
func (s *stream) findAuthor(part history.Range) *session {
	for _, writer := range s.writers {
		source, found := writer.findChunk(part.Offset)
		if found && source.Length == part.Length && part.Checksum == history.ComputeChecksum(history.GenerateContent(writer.ContentSeed, part.Offset-writer.startOffset, part.Length)) {
			return writer
		}
	}
	return nil
}

// checkLiveReads checks the promise of live reads. It sets liveEnd, and so precedes every expectStopped.
func (s *stream) checkLiveReads() {
	for _, a := range s.attempts {
		s.report.Coverage["live/ranges"] += len(a.LiveRanges)
		s.report.Coverage["live/copies"] += a.CopyCount
		for _, reported := range a.LiveRanges {
			a.session.liveEnd = max(a.session.liveEnd, reported.EndOffset)
		}
	}
	var returned []sessionChunk
	for _, recorded := range s.LiveReads {
		chunks := s.checkLiveChunks(read{recorded})
		s.checkLiveOutcome(read{recorded}, chunks)
		returned = append(returned, chunks...)
	}
	for index, writer := range s.writers[:max(0, len(s.writers)-1)] {
		if replacedAt := s.writers[index+1].firstResumeAt; writer.liveEnd > 0 {
			s.expect("replaced_session_leaves_the_air", writer.liveEnd <= writer.getProducedOffset(replacedAt),
				"session %d committed offset %d to a log, but was replaced at %v", writer.ContentSeed, writer.liveEnd, replacedAt)
		}
	}
	s.checkRemainders(append(returned, s.listReportedChunks()...))
}

// checkLiveOutcome checks the end or the error of r, which has returned chunks.
func (s *stream) checkLiveOutcome(r read, chunks []sessionChunk) {
	s.report.Coverage[fmt.Sprintf("live/read/complete=%t/%s", r.IsComplete, r.Code)]++
	writer := s.findLatestWriter(r.Start)
	if len(chunks) > 0 {
		writer = chunks[len(chunks)-1].author
	}
	switch {
	case r.IsComplete:
		s.expect("follow_stops_only_at_end", s.holdsForSuccessor(writer, r.End, s.mayBeEnded), "live %v", r)
	case r.Code != "":
		hasCause := slices.Contains(retryableCodes, r.Code) || r.Code == "not_found" && s.mayBeAbsent(r.Interval) ||
			r.Code == "offset_trimmed" && s.holdsForSuccessor(writer, r.End, s.mayBeDeleted)
		s.expect("read_error_has_cause", hasCause, "live %v", r)
	}
}

// checkLiveChunks returns the chunks of r that a session has produced.
func (s *stream) checkLiveChunks(r read) (chunks []sessionChunk) {
	const skipFlags = wire.FlagKeyframe | wire.FlagDiscontinuity
	s.expect("reply_is_well_formed", r.FormatError == "", "live %v: %s", r, r.FormatError)
	var previous *session
	var end int64
	for _, part := range r.Ranges {
		author := s.findAuthor(part)
		s.expect("live_read_matches_input", author != nil, "live %v has %+v", r, part)
		if author == nil {
			return chunks
		}
		isForward := previous == nil || author == previous && part.Offset == end
		if !isForward {
			s.report.Coverage["live/skips"]++
			isForward = author == previous && part.Offset > end && part.Flags&skipFlags == skipFlags ||
				author.firstEpoch > previous.firstEpoch && part.Flags&wire.FlagDiscontinuity != 0
		}
		s.expect("live_read_moves_forward", isForward, "live %v has %+v after offset %d", r, part, end)
		previous, end = author, part.Offset+part.Length
		author.liveEnd, chunks = max(author.liveEnd, end), append(chunks, sessionChunk{author, part.Offset})
	}
	return chunks
}

// listReportedChunks returns the chunks of every range in a LiveStatus.
func (s *stream) listReportedChunks() (chunks []sessionChunk) {
	for _, a := range s.attempts {
		for _, reported := range a.LiveRanges {
			for _, chunk := range a.session.Chunks {
				if reported.StartOffset <= chunk.Offset && chunk.Offset < reported.EndOffset {
					chunks = append(chunks, sessionChunk{a.session, chunk.Offset})
				}
			}
		}
	}
	return chunks
}

// checkRemainders checks that each of the committed chunks is in the stream or still in its live log.
func (s *stream) checkRemainders(committed []sessionChunk) {
	retained := map[sessionChunk]bool{}
	for _, recorded := range s.Remainders {
		s.report.Coverage["live/remainders"]++
		for _, chunk := range s.checkLiveChunks(read{recorded}) {
			retained[chunk] = true
		}
	}
	for _, chunk := range committed {
		if s.holdsForSuccessor(chunk.author, never, s.mayBeDeleted) {
			continue
		}
		writer, _ := s.findWriter(chunk.offset)
		isRecorded := writer == chunk.author && chunk.offset < s.committed.getOffset(never)
		s.expect("live_log_survives", isRecorded || retained[chunk], "session %d committed offset %d, which neither log has", chunk.author.ContentSeed, chunk.offset)
	}
}
