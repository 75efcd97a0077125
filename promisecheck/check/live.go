package check

import (
	"slices"

	"github.com/covey-live/baton/promisecheck/history"
	"github.com/covey-live/baton/promisecheck/wire"
)

// maxLiveLogCount is the number of live logs that a stream keeps.
const maxLiveLogCount = 16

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
	for _, recorded := range s.LiveReads {
		r := read{recorded}
		isFinal := slices.Contains([]string{"", "not_found", "offset_trimmed", "incomplete"}, r.Code)
		s.expect("read_error_has_cause", isFinal || slices.Contains(retryableCodes, r.Code), "live %v", r)
		s.checkLiveChunks(r)
	}
	for index, writer := range s.writers[:max(0, len(s.writers)-1)] {
		if replacedAt := s.writers[index+1].firstResumeAt; writer.liveEnd > 0 {
			s.expect("replaced_session_leaves_the_air", writer.liveEnd <= writer.getProducedOffset(replacedAt),
				"session %d committed offset %d to a log, but was replaced at %v", writer.ContentSeed, writer.liveEnd, replacedAt)
		}
	}
	s.checkRemainders()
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

// checkRemainders checks that each chunk of a reported range is in the stream or still in its live log.
func (s *stream) checkRemainders() {
	retained := map[sessionChunk]bool{}
	for _, recorded := range s.Remainders {
		s.report.Coverage["live/remainders"]++
		for _, chunk := range s.checkLiveChunks(read{recorded}) {
			retained[chunk] = true
		}
	}
	if len(s.Remainders) >= maxLiveLogCount-1 {
		return
	}
	for _, a := range s.attempts {
		if len(a.LiveRanges) == 0 || s.holdsForSuccessor(a.session, never, s.mayBeDeleted) {
			continue
		}
		for _, chunk := range a.session.Chunks {
			holdsChunk := func(listed history.LiveRange) bool {
				return listed.StartOffset <= chunk.Offset && chunk.Offset < listed.EndOffset
			}
			if slices.ContainsFunc(a.LiveRanges, holdsChunk) {
				writer, _ := s.findWriter(chunk.Offset)
				isRecorded := writer == a.session && chunk.Offset < s.committed.getOffset(never)
				s.expect("live_log_survives", isRecorded || retained[sessionChunk{a.session, chunk.Offset}], "%v committed %+v to its live log", a, chunk)
			}
		}
	}
}
