package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/covey-live/baton/promisecheck/history"
)

const never = history.Time(math.MaxInt64)

// stream indexes the records of one stream.
type stream struct {
	*history.Stream
	record *history.History
	report *Report

	sessions []*session
	attempts []attempt
	// resumes are the attempts that got Resume, and writers their sessions, both by epoch.
	resumes []attempt
	writers []*session
	// acked has the acks, and committed also what was read or reported.
	acked, committed timeline
}

type session struct {
	*history.Session
	firstHelloAt, firstResumeAt, endSentAt history.Time
	// firstEpoch and startOffset are from the Resume with the lowest epoch.
	firstEpoch, startOffset int64
	// producedOffset is the end of its input.
	producedOffset int64
	// liveEnd is the end of what a live status or a live read has shown to be committed in either log.
	liveEnd int64
}

type attempt struct {
	*history.Attempt
	session *session
}

func (a attempt) String() string {
	return fmt.Sprintf("{session=%d attempt=%d node=%s %s hello_at=%v resumed_at=%v epoch=%d resume_offset=%d refused_at=%v code=%q message=%q}",
		a.session.ContentSeed, a.Number, a.Node, a.Subprotocol, a.HelloAt, a.ResumedAt, a.Epoch, a.ResumeOffset, a.RefusedAt, a.Code, a.Message)
}

func (a attempt) getHighestAck() (offset int64) {
	for _, ack := range a.Acks {
		offset = max(offset, ack.Offset)
	}
	return offset
}

// getProducedOffset returns the end of the input that existed at a time.
func (s *session) getProducedOffset(at history.Time) int64 {
	if index := sort.Search(len(s.Chunks), func(index int) bool { return s.Chunks[index].CreatedAt > at }); index < len(s.Chunks) {
		return s.Chunks[index].Offset
	}
	return s.producedOffset
}

// mayFollow reports whether s may have taken the stream after writer.
func (s *session) mayFollow(writer *session) bool {
	if s.firstResumeAt != never {
		return s.firstEpoch > writer.firstEpoch
	}
	return !slices.ContainsFunc(s.Attempts, func(a *history.Attempt) bool {
		return slices.Contains(finalCodes, a.Code) && a.RefusedAt < writer.firstHelloAt
	})
}

func (s *session) findChunk(offset int64) (history.SourceChunk, bool) {
	index, isFound := slices.BinarySearchFunc(s.Chunks, offset, func(chunk history.SourceChunk, offset int64) int { return cmp.Compare(chunk.Offset, offset) })
	if !isFound {
		return history.SourceChunk{}, false
	}
	return s.Chunks[index], true
}

func newStream(record *history.History, recorded *history.Stream, report *Report) *stream {
	s := &stream{Stream: recorded, record: record, report: report}
	for _, recordedSession := range s.Sessions {
		s.addSession(recordedSession)
	}
	slices.SortFunc(s.resumes, func(a, b attempt) int { return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Number, b.Number)) })
	var acks []history.Ack
	for _, a := range s.resumes {
		acks = append(acks, a.Acks...)
		if writer := a.session; !slices.Contains(s.writers, writer) {
			writer.firstEpoch, writer.startOffset, writer.producedOffset = a.Epoch, a.ResumeOffset, max(writer.producedOffset, a.ResumeOffset)
			s.writers = append(s.writers, writer)
		}
	}
	if run := s.Agent; run != nil {
		s.writers = []*session{{
			Session: &history.Session{ContentSeed: run.ContentSeed}, producedOffset: run.InputBytes,
			firstHelloAt: run.Start, firstResumeAt: never, endSentAt: run.InputClosedAt,
		}}
		s.sessions = s.writers
		if run.Error == "" && !run.WasKilled {
			acks = append(acks, history.Ack{At: run.End, Offset: run.InputBytes})
		}
	}
	s.acked = newTimeline(acks)
	s.committed = newTimeline(append(acks, s.listObservedOffsets()...))
	return s
}

func (s *stream) addSession(recorded *history.Session) {
	added := &session{Session: recorded, firstHelloAt: never, firstResumeAt: never, endSentAt: never}
	s.sessions = append(s.sessions, added)
	for _, chunk := range recorded.Chunks {
		added.producedOffset = chunk.Offset + chunk.Length
	}
	for _, a := range recorded.Attempts {
		s.attempts = append(s.attempts, attempt{a, added})
		added.firstHelloAt = min(added.firstHelloAt, a.HelloAt)
		added.endSentAt = min(added.endSentAt, cmp.Or(a.EndSentAt, never))
		if a.ResumedAt != 0 {
			s.resumes = append(s.resumes, attempt{a, added})
			added.firstResumeAt = min(added.firstResumeAt, a.ResumedAt)
		}
	}
}

func (s *stream) listObservedOffsets() (offsets []history.Ack) {
	for _, read := range s.Reads {
		for _, part := range read.Ranges {
			offsets = append(offsets, history.Ack{At: part.At, Offset: part.Offset + part.Length})
		}
	}
	for _, request := range s.Requests {
		offsets = append(offsets, history.Ack{At: request.End, Offset: request.Reply.CommittedOffset})
	}
	return offsets
}

func (s *stream) expect(rule string, holds bool, format string, arguments ...any) {
	s.report.expect(rule, holds, "stream "+s.Name+": "+format, arguments...)
}

// findWriter returns the session that wrote offset, or nil, and where its bytes end at the latest.
func (s *stream) findWriter(offset int64) (writer *session, endOffset int64) {
	index := sort.Search(len(s.writers), func(index int) bool { return s.writers[index].startOffset > offset })
	if index == 0 || s.writers[index-1].producedOffset <= offset {
		return nil, 0
	}
	writer = s.writers[index-1]
	if index == len(s.writers) {
		return writer, writer.producedOffset
	}
	return writer, min(writer.producedOffset, s.writers[index].startOffset)
}

// timeline has strictly increasing offsets, each with the earliest time at which it was known.
type timeline []history.Ack

func newTimeline(acks []history.Ack) timeline {
	slices.SortFunc(acks, func(a, b history.Ack) int { return cmp.Compare(a.At, b.At) })
	t := timeline{{}}
	for _, ack := range acks {
		if ack.Offset > t[len(t)-1].Offset {
			t = append(t, ack)
		}
	}
	return t
}

func (t timeline) getOffset(at history.Time) int64 {
	return t[sort.Search(len(t), func(index int) bool { return t[index].At > at })-1].Offset
}

func (t timeline) getTime(offset int64) history.Time {
	if index := sort.Search(len(t), func(index int) bool { return t[index].Offset >= offset }); index < len(t) {
		return t[index].At
	}
	return never
}
