package check

import (
	"net/http"
	"slices"

	"github.com/covey-live/baton/promisecheck/history"
)

var retryableCodes = []string{"no_quorum", "overloaded", "draining", "lease_lost", "timeout", "unavailable", "internal", "copy_failed"}

// finalCodes end a session for good.
var finalCodes = []string{"session_replaced", "stream_ended"}

func (s *stream) checkRefusals() {
	for _, a := range s.attempts {
		if a.RefusedAt == 0 {
			continue
		}
		s.report.Coverage["refusal/"+a.Code]++
		s.expect("retryable_matches_code", a.Retryable == slices.Contains(retryableCodes, a.Code), "%v", a)
		if a.Retryable {
			continue
		}
		s.expect("final_refusal_has_cause", s.hasCause(a), "%v", a)
		if slices.Contains(finalCodes, a.Code) {
			s.expectStopped("refusal_is_final", a.session, a.RefusedAt, a)
		}
	}
}

// hasCause is false for every code that reports an error of the client, which follows the protocol, and for data_loss.
func (s *stream) hasCause(a attempt) bool {
	switch a.Code {
	case "stale_attempt":
		return slices.ContainsFunc(a.session.Attempts, func(other *history.Attempt) bool { return other.Number > a.Number && other.HelloAt < a.RefusedAt })
	case "token_revoked":
		return a.session.KeyGeneration != 0 && s.mayBeRevoked(a.session.KeyGeneration, a.RefusedAt)
	case "session_replaced", "stream_ended":
		// Before its first Resume, a session may have started from an outdated record.
		return a.session.firstResumeAt > a.RefusedAt || s.mayBeReplaced(a.session, a.RefusedAt) ||
			a.Code == "stream_ended" && s.mayBeAffected(a.session, a.RefusedAt, history.End, history.Delete, history.ResetKey)
	}
	return false
}

func (s *stream) mayBeReplaced(writer *session, at history.Time) bool {
	return slices.ContainsFunc(s.sessions, func(other *session) bool {
		return other != writer && other.firstHelloAt < at && other.mayFollow(writer)
	})
}

// mayBeAffected reports whether a request of one of kinds may have applied to writer before a time.
func (s *stream) mayBeAffected(writer *session, at history.Time, kinds ...history.RequestKind) bool {
	return slices.ContainsFunc(s.Requests, func(request *history.Request) bool {
		if !slices.Contains(kinds, request.Kind) || request.Start > at || request.StatusCode == http.StatusConflict {
			return false
		}
		if request.Kind == history.ResetKey {
			return writer.KeyGeneration <= request.Precondition
		}
		return writer.firstHelloAt < request.PreconditionRead.End
	})
}

func (s *stream) mayBeEnded(writer *session, at history.Time) bool {
	return writer.endSentAt < at || s.mayBeAffected(writer, at, history.End, history.Delete, history.ResetKey)
}

func (s *stream) mayBeDeleted(writer *session, at history.Time) bool {
	return s.mayBeAffected(writer, at, history.Delete)
}

// findLatestWriter returns the last session that had resumed at a time, or nil.
func (s *stream) findLatestWriter(at history.Time) *session {
	for _, writer := range slices.Backward(s.writers) {
		if writer.firstResumeAt < at {
			return writer
		}
	}
	return nil
}

// holdsForSuccessor reports whether predicate holds at a time for writer, or for a session that may
// have followed it. A nil writer precedes all sessions.
func (s *stream) holdsForSuccessor(writer *session, at history.Time, predicate func(*session, history.Time) bool) bool {
	return slices.ContainsFunc(s.sessions, func(other *session) bool {
		return (writer == nil || other == writer || other.mayFollow(writer)) && predicate(other, at)
	})
}

// expectStopped checks that no later Hello of writer resumes, and that no later input is committed.
func (s *stream) expectStopped(rule string, writer *session, at history.Time, cause any) {
	producedOffset := writer.getProducedOffset(at)
	for _, recorded := range writer.Attempts {
		a := attempt{recorded, writer}
		resumesLater := a.HelloAt > at && a.ResumedAt != 0 && writer.endSentAt > at
		s.expect(rule, !resumesLater && a.getHighestAck() <= producedOffset, "%v acked %d after %+v, produced_offset=%d", a, a.getHighestAck(), cause, producedOffset)
	}
	if writer.liveEnd > 0 {
		s.expect(rule, writer.liveEnd <= producedOffset, "session %d committed offset %d to its live log after %+v", writer.ContentSeed, writer.liveEnd, cause)
	}
	if nextWriter, _ := s.findWriter(producedOffset); nextWriter == writer {
		s.expect(rule, s.committed.getOffset(never) <= producedOffset, "session %d committed offset %d after %+v", writer.ContentSeed, producedOffset, cause)
	}
}
