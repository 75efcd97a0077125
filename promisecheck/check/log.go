package check

import (
	"fmt"
	"slices"

	"github.com/covey-live/baton/promisecheck/history"
)

// checkDurability checks promise 1. Rules on reads and statuses cover the audit's bytes and start.
func (s *stream) checkDurability() {
	for _, audit := range s.Audits {
		s.expect("stream_is_readable", audit.IsComplete || audit.IsDeleted, "audit=%+v", audit)
		if audit.IsComplete {
			s.expect("acked_bytes_survive", audit.EndOffset >= s.acked.getOffset(never), "end_offset=%d, acked_offset=%d", audit.EndOffset, s.acked.getOffset(never))
			s.expect("observed_bytes_survive", audit.EndOffset >= s.committed.getOffset(never), "end_offset=%d, observed_offset=%d", audit.EndOffset, s.committed.getOffset(never))
		}
	}
	if s.Agent != nil {
		s.report.Coverage[fmt.Sprint("agent/killed=", s.Agent.WasKilled)]++
		s.expect("agent_succeeds", s.Agent.Error == "", "%s", s.Agent.Error)
	}
	for _, recorded := range s.Sessions {
		isFinished := slices.ContainsFunc(recorded.Attempts, func(a *history.Attempt) bool {
			return a.EndedAt != 0 || a.RefusedAt != 0 && !a.Retryable && a.Code != "stale_attempt"
		})
		s.expect("session_finishes", isFinished, "session %d was neither ended nor refused in %d attempts", recorded.ContentSeed, len(recorded.Attempts))
	}
	for _, fault := range s.record.Faults {
		for _, a := range s.attempts {
			if slices.Contains(fault.Nodes, a.Node) && fault.Isolation.Overlaps(history.Interval{Start: a.HelloAt, End: a.ClosedAt}) {
				s.checkIsolatedAttempt(a, fault.Isolation)
			}
		}
	}
}

func (s *stream) checkIsolatedAttempt(a attempt, isolation history.Interval) {
	commits := slices.ContainsFunc(a.Acks, func(ack history.Ack) bool {
		return ack.At < isolation.End && (a.HelloAt > isolation.Start || ack.Offset > a.session.getProducedOffset(isolation.Start))
	})
	s.expect("isolated_site_commits_nothing", !commits, "%v, isolation=%v", a, isolation)
}

// checkResumes checks the offsets of promise 2.
func (s *stream) checkResumes() {
	for _, a := range s.resumes {
		s.report.Coverage["resume/"+a.Subprotocol]++
		s.report.Coverage["joins"] += a.JoinCount
		if a.UsedQUIC {
			s.report.Coverage["resume/quic"]++
		}
		if a.UsedStandby {
			s.report.Coverage["resume/standby"]++
		}
		knownOffset := s.committed.getOffset(a.HelloAt)
		s.expect("resume_covers_known_bytes", a.ResumeOffset >= knownOffset, "%v, known_offset=%d", a, knownOffset)
		for _, ack := range a.Acks {
			_, isChunkStart := a.session.findChunk(ack.Offset)
			producedOffset := a.session.getProducedOffset(ack.At)
			s.expect("ack_is_end_of_sent_chunk", ack.Offset == producedOffset || isChunkStart && ack.Offset < producedOffset, "%v, ack=%+v, produced_offset=%d", a, ack, producedOffset)
		}
		if a.EndedAt != 0 {
			s.expect("ended_covers_all_input", a.session.endSentAt < a.EndedAt && a.EndOffset == a.session.producedOffset,
				"%v, end_offset=%d, produced_offset=%d, end_sent_at=%v", a, a.EndOffset, a.session.producedOffset, a.session.endSentAt)
		}
	}
}

// checkEpochs checks promise 3 on the replies to publishers.
func (s *stream) checkEpochs() {
	for index, later := range s.resumes {
		// The Resume of a session that may have ended itself need not come from a takeover.
		mayRepeatEnd := later.session.endSentAt < later.ResumedAt
		for _, earlier := range s.resumes[:index] {
			switch {
			case earlier.session != later.session:
				s.expect("replaced_session_never_resumes", earlier.session.firstEpoch < later.session.firstEpoch, "%v after %v", later, earlier)
			case mayRepeatEnd && earlier.Epoch == later.Epoch:
				continue
			default:
				s.expect("highest_attempt_wins", earlier.Number < later.Number, "%v after %v", later, earlier)
			}
			s.expect("epochs_increase", earlier.Epoch < later.Epoch && earlier.HelloAt < later.ResumedAt, "%v and %v", earlier, later)
		}
		if index > 0 && s.resumes[index-1].Epoch < later.Epoch {
			earlier := s.resumes[index-1]
			s.expect("stale_owner_acks_nothing", earlier.getHighestAck() <= later.ResumeOffset, "%v acked %d despite %v", earlier, earlier.getHighestAck(), later)
		}
	}
}
