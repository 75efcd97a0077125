package lease

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// hedgeDelay is how much longer than its round trip an acceptor may take before others are asked too. It covers
// a sync and the batches of the control lane.
const hedgeDelay = 50 * time.Millisecond

// transmission is the latest request of a round to one member.
type transmission struct {
	// count is 0 if the member was not asked.
	count  int
	sentAt time.Duration
}

// findNearestMember returns the index of the responsive member of g with the shortest round trip, or -1.
func (s *Service) findNearestMember(g group) (nearest int, nearestRoundTrip time.Duration) {
	nearest = -1
	for index, node := range g.Members {
		roundTrip, isResponsive := time.Duration(0), s.canVote(g.shardIndex)
		if node != s.env.Self {
			roundTrip, isResponsive = s.GetRoundTrip(node)
		}
		if isResponsive && (nearest < 0 || roundTrip < nearestRoundTrip) {
			nearest, nearestRoundTrip = index, roundTrip
		}
	}
	return nearest, nearestRoundTrip
}

// awaitsResponsiveMember reports whether a further reply to r may arrive within stragglerTimeout.
func (s *Service) awaitsResponsiveMember(r *round) bool {
	for index, node := range r.tally.Members {
		if _, isResponsive := s.GetRoundTrip(node); isResponsive && r.tally.isAwaited(index) {
			return true
		}
	}
	return false
}

// scheduleHedge asks the remaining members if the nearest one has not answered in time.
func (s *Service) scheduleHedge(r *round, roundTrip time.Duration) {
	r.timer = s.env.AfterFunc(min(roundTrip+hedgeDelay, retransmitInterval)+s.env.ReplyMargin, func() {
		r.deadline = max(r.deadline, s.env.GetRunningTime()+retransmitInterval)
		s.sendRequest(r, func(index int) bool { return r.tally.transmissions[index].count == 0 })
		s.scheduleRetransmission(r)
	})
}

// retransmit repeats the request to the awaited members that may have lost it.
func (s *Service) retransmit(r *round) {
	now := s.env.GetRunningTime()
	mustRenew := r.renewsPrecedence && now < r.startedAt+RoundTimeout
	var isRecipient [topology.MaxGroupSize]bool
	for index, node := range r.tally.Members {
		sentAt := r.tally.transmissions[index].sentAt
		isDue := s.env.ReplyMargin == 0 || now >= sentAt+retransmitInterval+s.env.ReplyMargin
		isRecipient[index] = r.tally.isAwaited(index) && (mustRenew || isDue && s.env.AdmitRetransmission(node, sentAt, retransmitInterval))
	}
	if slices.Contains(isRecipient[:], true) {
		s.env.Metrics.Add(retransmissionsMetric, 1)
		r.isRetransmitted = true
		s.sendRequest(r, func(index int) bool { return isRecipient[index] })
	}
}
