package check

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/covey-live/baton/promisecheck/history"
)

const (
	resumeLimit  = 2 * time.Second
	readLagLimit = 3 * time.Second
	// recoveryMargin follows each fault, for TCP's retransmission timers and the clients' backlogs.
	recoveryMargin = 3 * time.Second
	// leaseLossWindow covers the 5 s of silence after which an owner loses its lease.
	leaseLossWindow = 6 * time.Second
)

// blockedSegmentPattern captures the awaited replicas and the epoch of their segment.
var blockedSegmentPattern = regexp.MustCompile(`awaits the replicas \[(.+)] of segment (\d+)\.`)

// isNormalOperation reports whether time limits apply to node: at most one other site is down, and
// the recording process ran on time.
func (s *stream) isNormalOperation(node string, interval history.Interval) bool {
	outageCount := 0
	for _, fault := range s.record.Faults {
		if fault.Overlaps(history.Interval{Start: interval.Start - recoveryMargin, End: interval.End}) {
			outageCount++
			if outageCount > 1 || !fault.IsSiteOutage || slices.Contains(fault.Nodes, node) {
				return false
			}
		}
	}
	if slices.ContainsFunc(s.record.Stalls, interval.Overlaps) {
		s.report.Coverage["timing_cases_skipped_for_stalls"]++
		return false
	}
	return true
}

// checkResumeTimes checks promise 5: every Hello gets Resume or a final refusal, whose cause
// checkRefusals checks. No answer is due once the encoder has closed the connection or sent a later attempt.
func (s *stream) checkResumeTimes() {
	for _, a := range s.attempts {
		wait := history.Interval{Start: a.HelloAt, End: cmp.Or(a.ResumedAt, a.RefusedAt, a.ClosedAt)}
		hasFailed := a.ResumedAt == 0 && a.Retryable && a.RefusedAt > a.HelloAt // A standby may have been refused before its Hello.
		for _, other := range a.session.Attempts {
			if other.Number > a.Number && other.HelloAt < wait.End {
				wait.End, hasFailed = other.HelloAt, false
			}
		}
		if wait.End < wait.Start || !s.isNormalOperation(a.Node, wait) {
			continue
		}
		if s.isBlockedByReboot(a, wait) {
			s.report.Coverage["resumes_blocked_by_a_reboot"]++
			continue
		}
		s.expect("resume_within_2s", wait.End-wait.Start <= resumeLimit && !hasFailed, "%v waited %v", a, wait.End-wait.Start)
		if a.ResumedAt == wait.End {
			s.report.Latencies["resume"] = append(s.report.Latencies["resume"], wait.End-wait.Start)
		}
	}
}

// isBlockedByReboot reports a refusal that promise 5 allows: it awaits only replicas whose outage continues, and another
// replica lost its witness or its disk during that outage. That node's readiness does not end the block, but a later commit does.
func (s *stream) isBlockedByReboot(a attempt, wait history.Interval) bool {
	match := blockedSegmentPattern.FindStringSubmatch(a.Message)
	if a.Code != "no_quorum" || match == nil {
		return false
	}
	return slices.ContainsFunc(s.record.Faults, func(outage history.Fault) bool {
		isAvailable := func(node string) bool { return !slices.Contains(outage.Nodes, node) }
		ackedOffset := s.acked.getOffset(wait.Start)
		isOtherReplica := func(node string) bool { return isAvailable(node) && s.mayBeReplica(node, match[2], ackedOffset) }
		isBlockingReboot := func(fault history.Fault) bool {
			losesState := strings.HasSuffix(fault.Kind, "+no_witness") || fault.Kind == "empty_disk" || fault.Kind == "old_disk"
			return losesState && fault.Overlaps(outage.Interval) && slices.ContainsFunc(fault.Nodes, isOtherReplica) &&
				s.acked.getOffset(fault.End+recoveryMargin) >= ackedOffset
		}
		return outage.Overlaps(history.Interval{Start: wait.Start - recoveryMargin, End: wait.End}) &&
			!slices.ContainsFunc(strings.Fields(match[1]), isAvailable) && slices.ContainsFunc(s.record.Faults, isBlockingReboot)
	})
}

// mayBeReplica is false if statuses list segments of epoch that reach offset, and none of them on node.
// No status lists a segment that stayed empty, or that was deleted first.
func (s *stream) mayBeReplica(node, epoch string, offset int64) bool {
	var replicas []string
	for _, request := range s.Requests {
		for _, segment := range request.Reply.Segments {
			if strconv.FormatInt(segment.Epoch, 10) == epoch && segment.EndOffset >= offset {
				replicas = append(replicas, segment.Replicas...)
			}
		}
	}
	return len(replicas) == 0 || slices.Contains(replicas, node)
}

// checkLeaseLosses checks that readers, delayed Hellos and outdated requests do not disconnect a
// publisher. A late owner can lose its lease too, so this depends on timing.
func (s *stream) checkLeaseLosses() {
	for _, a := range s.resumes {
		recent := history.Interval{Start: a.RefusedAt - leaseLossWindow, End: a.RefusedAt}
		hasFault := slices.ContainsFunc(s.record.Faults, func(fault history.Fault) bool { return fault.Overlaps(recent) })
		if a.Code != "lease_lost" || hasFault || !s.isNormalOperation(a.Node, recent) {
			continue
		}
		hasHello := slices.ContainsFunc(s.attempts, func(other attempt) bool {
			isLaterAttempt := other.session == a.session && other.Number > a.Number && other.HelloAt < a.RefusedAt
			return isLaterAttempt || other != a && other.HelloAt < a.ResumedAt && other.HelloAt > recent.Start
		})
		hasRequest := slices.ContainsFunc(s.Requests, func(request *history.Request) bool {
			return request.PreconditionRead.End != 0 && request.Start < a.ResumedAt && request.Overlaps(recent)
		})
		s.expect("lease_loss_has_cause", hasHello || hasRequest || s.mayBeReplaced(a.session, a.RefusedAt) || s.mayBeEnded(a.session, a.RefusedAt), "%v", a)
	}
}

// checkReadLag checks the time limit of promise 4, for each follower that had caught up.
func (s *stream) checkReadLag() {
	for _, r := range s.Reads {
		caughtUpIndex := slices.IndexFunc(r.Ranges, func(part history.Range) bool { return part.Offset >= s.acked.getOffset(max(0, part.At-time.Second)) })
		if !r.Follows || caughtUpIndex < 0 {
			continue
		}
		var received timeline
		for _, part := range r.Ranges {
			received = append(received, history.Ack{At: part.At, Offset: part.Offset + part.Length})
		}
		for _, ack := range s.acked {
			lag := max(0, min(received.getTime(ack.Offset), r.End)-ack.At)
			if ack.At > r.Ranges[caughtUpIndex].At && ack.At < r.End && s.isNormalOperation(r.Node, history.Interval{Start: ack.At, End: ack.At + min(lag, readLagLimit)}) {
				s.expect("read_within_3s", lag <= readLagLimit, "%v lacked ack %+v for %v", read{r}, ack, lag)
				s.report.Latencies["read_lag"] = append(s.report.Latencies["read_lag"], lag)
			}
		}
	}
}
