package check

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/covey-live/baton/promisecheck/history"
)

func (s *stream) checkRequests() {
	for _, request := range s.Requests {
		s.report.Coverage[fmt.Sprintf("%s/%d", request.Kind, request.StatusCode)]++
		switch request.StatusCode {
		case 0, http.StatusServiceUnavailable:
		case http.StatusOK, http.StatusNoContent:
			s.checkSuccess(request)
		case http.StatusNotFound:
			s.expect("not_found_has_cause", s.mayBeAbsent(request.Interval), "%+v", request)
		case http.StatusConflict:
			hasNewSession := slices.ContainsFunc(s.sessions, func(other *session) bool {
				return other.firstHelloAt < request.End && (other.firstResumeAt == never || other.firstEpoch > request.Precondition)
			})
			s.expect("conflict_has_cause", hasNewSession, "%+v", request)
		default:
			s.expect("reply_is_well_formed", false, "%+v", request)
		}
	}
}

func (s *stream) checkSuccess(request *history.Request) {
	switch request.Kind {
	case history.GetStatus:
		s.checkStatus(request)
		s.checkSegments(request)
	case history.End:
		s.checkEnd(request)
	case history.Delete:
		s.checkEnd(request)
		s.checkDeletion(request)
	case history.GetKey, history.ResetKey:
		s.checkKey(request)
	case history.ListBroadcasts:
		if request.Reply.NextAfter == "" {
			s.checkListing(request.Reply.Broadcasts, request.Interval)
		}
	}
}

func (s *stream) checkStatus(request *history.Request) {
	status, ackedOffset := request.Reply, s.acked.getOffset(request.Start)
	missesEpoch := slices.ContainsFunc(s.resumes, func(a attempt) bool { return a.ResumedAt < request.Start && a.Epoch > status.Epoch })
	s.expect("status_covers_acks", status.CommittedOffset >= ackedOffset && !missesEpoch, "%+v, acked_offset=%d", request, ackedOffset)
	s.expect("trim_has_cause", status.StartOffset == 0 || s.mayBeTrimmed(status.StartOffset-1, request.End), "%+v", request)
	writer := s.findLatestWriter(request.Start)
	if status.State == "ended" {
		s.expect("state_is_current", s.holdsForSuccessor(writer, request.End, s.mayBeEnded) && s.mayEndAt(status.CommittedOffset, request.End), "%+v", request)
	} else if writer != nil && s.isKnownEnded(writer, request.Start) {
		s.expect("state_is_current", s.mayBeReplaced(writer, request.End), "%+v after the end of session %d", request, writer.ContentSeed)
	}
}

func (s *stream) isKnownEnded(writer *session, at history.Time) bool {
	return slices.ContainsFunc(writer.Attempts, func(a *history.Attempt) bool { return a.EndedAt != 0 && a.EndedAt < at }) ||
		slices.ContainsFunc(s.Requests, func(request *history.Request) bool {
			return request.StatusCode == http.StatusNoContent && request.End < at && writer.isCoveredBy(request)
		})
}

func (s *stream) checkSegments(request *history.Request) {
	segments := request.Reply.Segments
	for index, segment := range segments {
		nextOffset := request.Reply.CommittedOffset
		if index+1 < len(segments) {
			nextOffset = segments[index+1].StartOffset
		}
		s.expect("segments_are_contiguous", segment.StartOffset <= segment.EndOffset && segment.EndOffset == nextOffset, "%+v", request)
		sites := map[string]bool{}
		for _, replica := range segment.Replicas {
			site, _, _ := strings.Cut(replica, "/")
			sites[site] = true
		}
		s.expect("replicas_span_sites", len(sites) >= 2, "%+v", request)
	}
}

// isCoveredBy reports whether the session precedes the epoch of an end or deletion. Until its first
// byte, that epoch is below the session's own.
func (s *session) isCoveredBy(request *history.Request) bool {
	return s.firstEpoch <= request.Precondition || s.firstResumeAt < request.PreconditionRead.Start
}

func (s *stream) checkEnd(request *history.Request) {
	for _, writer := range s.writers {
		if writer.isCoveredBy(request) {
			s.expectStopped("end_stops_publisher", writer, request.End, request)
		} else {
			isNewSession := writer.firstHelloAt > request.PreconditionRead.End && writer.firstResumeAt < request.Start
			s.expect("outdated_end_conflicts", !isNewSession, "%+v despite session %d from epoch %d", request, writer.ContentSeed, writer.firstEpoch)
		}
	}
}

func (s *stream) checkDeletion(deletion *history.Request) {
	deletedOffset := s.committed.getOffset(deletion.PreconditionRead.Start)
	for _, r := range s.Reads {
		if r.Start > deletion.End {
			s.expect("deleted_bytes_are_gone", len(r.Ranges) == 0 || r.Offset >= deletedOffset, "%v after %+v", read{r}, deletion)
		}
	}
	for _, request := range s.Requests {
		if request.Kind == history.GetStatus && request.StatusCode == http.StatusOK && request.Start > deletion.End {
			s.expect("deleted_bytes_are_gone", request.Reply.StartOffset >= deletedOffset, "%+v after %+v", request, deletion)
		}
	}
}

func (s *stream) mayBeRevoked(generation int64, at history.Time) bool {
	return slices.ContainsFunc(s.Requests, func(request *history.Request) bool {
		return request.Kind == history.ResetKey && request.Precondition == generation && request.Start < at
	})
}

// findPreviousGeneration returns the highest one below generation that any reply had, or 0.
func (s *stream) findPreviousGeneration(generation int64) (previous int64) {
	for _, request := range s.Requests {
		if request.Reply.Generation < generation {
			previous = max(previous, request.Reply.Generation)
		}
	}
	return previous
}

func (s *stream) checkKey(request *history.Request) {
	generation := request.Reply.Generation
	previous := s.findPreviousGeneration(generation)
	s.expect("key_changes_once_per_reset", generation > request.Precondition && (previous == 0 || s.mayBeRevoked(previous, request.End)), "%+v", request)
	for _, earlier := range s.Requests {
		if earlier.Reply.Key != "" && earlier.End < request.Start {
			s.expect("key_never_reverts", earlier.Reply.Generation <= generation && (earlier.Reply.Generation == generation) == (earlier.Reply.Key == request.Reply.Key), "%+v after %+v", request, earlier)
		}
	}
	for _, writer := range s.writers {
		if request.Kind == history.ResetKey && writer.KeyGeneration != 0 && writer.KeyGeneration <= request.Precondition {
			s.expectStopped("reset_stops_publisher", writer, request.End, request)
		}
	}
}
