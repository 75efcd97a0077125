package check

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/covey-live/baton/promisecheck/history"
	"github.com/covey-live/baton/promisecheck/wire"
)

type read struct{ *history.Read }

func (r read) String() string {
	return fmt.Sprintf("read{node=%s interval=%v offset=%d end_offset=%d follow=%t raw=%t code=%q message=%q}", r.Node, r.Interval, r.Offset, r.GetEndOffset(), r.Follows, r.IsRaw, r.Code, r.Message)
}

// checkReads checks promises 2 to 4 on the replies to readers.
func (s *stream) checkReads() {
	chunks := map[int64]history.Range{}
	for _, recorded := range s.Reads {
		r := read{recorded}
		s.checkReadOutcome(r)
		offset := r.Offset
		for index, part := range r.Ranges {
			s.expect("read_is_contiguous", part.Offset == offset || index == 0 && part.Offset < offset && offset < part.Offset+part.Length, "%v has %+v, expected offset %d", r, part, offset)
			offset, part.At = part.Offset+part.Length, 0
			if !r.IsRaw {
				if earlier, wasRead := chunks[part.Offset]; wasRead {
					s.expect("chunk_never_changes", part == earlier, "%v has %+v, and another read %+v", r, part, earlier)
					continue
				}
				chunks[part.Offset] = part
				s.checkChunkHeader(r, part)
			}
			s.expect("read_matches_input", s.matchesInput(part), "%v has %+v", r, part)
		}
	}
	s.report.Coverage["committed_kilobytes"] += int(s.committed.getOffset(never) / 1000)
}

func (s *stream) matchesInput(part history.Range) bool {
	var expected []byte
	for offset := part.Offset; offset < part.Offset+part.Length; offset = part.Offset + int64(len(expected)) {
		writer, endOffset := s.findWriter(offset)
		if writer == nil {
			return false
		}
		expected = append(expected, history.GenerateContent(writer.ContentSeed, offset-writer.startOffset, min(endOffset, part.Offset+part.Length)-offset)...)
	}
	return history.ComputeChecksum(expected) == part.Checksum
}

func (s *stream) checkChunkHeader(r read, part history.Range) {
	writer, _ := s.findWriter(part.Offset)
	if writer == nil || s.Agent != nil {
		return
	}
	source, _ := writer.findChunk(part.Offset)
	var flags uint32
	if source.IsKeyframe {
		flags |= wire.FlagKeyframe
	}
	if part.Offset == writer.startOffset {
		flags |= wire.FlagDiscontinuity
	}
	s.expect("chunk_keeps_length_and_flags", part.Length == source.Length && part.Flags == flags, "%v has %+v, expected %+v", r, part, source)

	// An epoch whose Resume was lost can still commit early data, so the chunk's may be unknown.
	index := sort.Search(len(s.resumes), func(index int) bool { return s.resumes[index].Epoch > part.Epoch })
	matchesOwner := index > 0 && s.resumes[index-1].ResumeOffset <= part.Offset
	owner := slices.IndexFunc(s.resumes, func(a attempt) bool { return a.Epoch == part.Epoch })
	if owner >= 0 {
		a := s.resumes[owner]
		matchesOwner = a.session == writer && a.Number == part.Attempt && a.ResumeOffset <= part.Offset
	}
	precedesNextEpoch := index == len(s.resumes) || part.Offset < s.resumes[index].ResumeOffset
	s.expect("one_epoch_per_range", matchesOwner && precedesNextEpoch, "%v has %+v, nearest resumes %v", r, part, s.resumes[max(0, index-1):min(index+1, len(s.resumes))])
}

func (s *stream) checkReadOutcome(r read) {
	s.report.Coverage[fmt.Sprintf("read/complete=%t/%s", r.IsComplete, r.Code)]++
	s.expect("reply_is_well_formed", r.FormatError == "", "%v: %s", r, r.FormatError)
	ackedOffset := s.acked.getOffset(r.Start)
	switch {
	case r.IsComplete && r.StartTime != 0:
		s.checkClip(r)
	case r.IsComplete:
		s.expect("read_covers_acks", r.GetEndOffset() >= ackedOffset, "%v, acked_offset=%d", r, ackedOffset)
		if r.Follows {
			s.expect("follow_stops_only_at_end", s.mayEndAt(r.GetEndOffset(), r.End), "%v", r)
		}
	case r.Code != "":
		hasCause := slices.Contains(retryableCodes, r.Code) || r.Code == "not_found" && s.mayBeAbsent(r.Interval) ||
			r.Code == "offset_trimmed" && s.mayBeTrimmed(r.findRequiredOffset(), r.End) || r.Code == "incomplete" && s.mayBeIncomplete(r)
		s.expect("read_error_has_cause", hasCause, "%v", r)
	}
}

// findRequiredOffset returns an offset that must be retained for r to continue. A follower needs the end of the
// broadcast of its last byte, although the next byte may be that of a later broadcast.
func (r read) findRequiredOffset() int64 {
	if r.Follows && len(r.Ranges) > 0 {
		return r.GetEndOffset() - 1
	}
	return r.GetEndOffset()
}

// mayBeIncomplete reports whether r has every acked byte, and a session that is not ended may add to its range.
func (s *stream) mayBeIncomplete(r read) bool {
	writer := s.findLatestWriter(r.Start)
	mayContinue := writer == nil || !s.isKnownEnded(writer, r.Start) || s.mayBeReplaced(writer, r.End)
	return r.EndTime != 0 && mayContinue && r.GetEndOffset() >= s.acked.getOffset(r.Start)
}

// mayEndAt reports whether the stream may have been ended at offset before a time.
func (s *stream) mayEndAt(offset int64, at history.Time) bool {
	writer, endOffset := s.findWriter(offset - 1)
	return offset >= min(endOffset, s.committed.getOffset(never)) && (writer != nil || offset == 0) && s.holdsForSuccessor(writer, at, s.mayBeEnded)
}

func (s *stream) mayBeAbsent(interval history.Interval) bool {
	writer := s.findLatestWriter(interval.Start)
	return writer == nil && s.committed.getOffset(interval.Start) == 0 || s.holdsForSuccessor(writer, interval.End, s.mayBeDeleted)
}

func (s *stream) mayBeTrimmed(offset int64, at history.Time) bool {
	writer, _ := s.findWriter(offset)
	return s.holdsForSuccessor(writer, at, s.mayBeDeleted)
}

// checkClip checks a read by time. A chunk's time is that of its creation, plus the delay of its session.
func (s *stream) checkClip(r read) {
	const rounding = 5 * time.Millisecond
	writer := s.findLatestWriter(r.EndTime)
	if writer == nil || len(writer.Chunks) == 0 || s.committed.getTime(writer.startOffset+1) == never {
		return
	}
	maxDelay := s.computeMaxDelay(writer) + rounding
	if r.StartTime < writer.Chunks[0].CreatedAt+maxDelay { // The range may start in the previous session.
		return
	}
	minEnd, maxEnd := writer.getProducedOffset(r.EndTime-maxDelay), writer.getProducedOffset(r.EndTime+rounding)
	if lastWriter, _ := s.findWriter(maxEnd); lastWriter != writer || maxEnd >= s.committed.getOffset(never) || s.mayBeTrimmed(writer.startOffset, r.End) {
		return
	}
	var minStart, maxStart int64
	for _, chunk := range writer.Chunks {
		if chunk.IsKeyframe && chunk.CreatedAt <= r.StartTime-maxDelay {
			minStart = chunk.Offset
		}
		if chunk.IsKeyframe && chunk.CreatedAt <= r.StartTime+rounding {
			maxStart = chunk.Offset
		}
	}
	first, _ := writer.findChunk(r.Offset)
	s.expect("clip_matches_times", first.IsKeyframe && minStart <= r.Offset && r.Offset <= maxStart && minEnd <= r.GetEndOffset() && r.GetEndOffset() <= maxEnd,
		"%v for times %v to %v, expected offset %d to %d and end_offset %d to %d", r, r.StartTime, r.EndTime, minStart, maxStart, minEnd, maxEnd)
}

// computeMaxDelay bounds how much later than their creation the chunks of writer are dated. Its first chunk has
// the time of its arrival, which precedes its ack, or that of the previous session's end, if that is up to 2 s later.
func (s *stream) computeMaxDelay(writer *session) time.Duration {
	const maxOverlap, maxChunkDuration = 2 * time.Second, 100 * time.Millisecond
	start := s.committed.getTime(writer.startOffset + 1)
	if previous, _ := s.findWriter(writer.startOffset - 1); previous != nil {
		index := sort.Search(len(previous.Chunks), func(index int) bool { return previous.Chunks[index].Offset >= writer.startOffset })
		previousEnd := previous.Chunks[max(index-1, 0)].CreatedAt + s.computeMaxDelay(previous) + maxChunkDuration
		start = max(start, min(previousEnd, start+maxOverlap))
	}
	return start - writer.Chunks[0].CreatedAt
}
