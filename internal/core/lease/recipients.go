package lease

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// hedgeDelay is how much longer than its round trip an acceptor may take before others are asked too. It covers
// a sync and the batches of the control lane.
const hedgeDelay = 50 * time.Millisecond

// transmission is the latest request of a round to one member.
type transmission struct {
	// sequence orders the requests of this node. It is 0 if the member was not asked.
	sequence   uint64
	isRepeated bool
}

// queueProgress is the latest request that an acceptor has answered, and the running time of that reply.
type queueProgress struct {
	sequence  uint64
	repliedAt time.Duration
}

// selectNearest returns the indexes of the r.nearestCount members that should answer first, and their longest round
// trip. It returns nil if the round must ask all members.
func (s *Service) selectNearest(r *round) (indexes []int, roundTrip time.Duration) {
	if r.nearestCount == 0 || s.GetRoundTrip == nil {
		return nil, 0
	}
	var roundTrips [topology.MaxGroupSize]time.Duration
	for index, node := range r.tally.Members {
		isResponsive := s.canVote(r.tally.shardIndex)
		if node != s.env.Self {
			roundTrips[index], isResponsive = s.GetRoundTrip(node)
		}
		if isResponsive {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) < r.nearestCount {
		return nil, 0
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(roundTrips[a], roundTrips[b]) })
	return indexes[:r.nearestCount], roundTrips[indexes[r.nearestCount-1]]
}

// scheduleHedge asks the remaining members if the nearest ones have not ended the round in time.
func (s *Service) scheduleHedge(r *round, roundTrip time.Duration) {
	r.timer = s.env.AfterFunc(min(roundTrip+hedgeDelay, retransmitInterval)+s.env.ReplyMargin, func() {
		r.sentAt = s.env.GetRunningTime()
		r.deadline = max(r.deadline, r.sentAt+retransmitInterval)
		s.sendRequest(r, func(index int) bool { return r.tally.transmissions[index].sequence == 0 })
		s.scheduleRetransmission(r)
	})
}

// recordProgress ignores the reply to a repeated request, which may answer any of its copies.
func (s *Service) recordProgress(node topology.NodeID, answered transmission) {
	if !answered.isRepeated && answered.sequence > s.progress[node].sequence {
		s.progress[node] = queueProgress{answered.sequence, s.env.GetRunningTime()}
	}
}

// isQueued reports whether a member still answers requests that precede that of r. A lane keeps its order, so the
// request is then not lost, and a copy would only lengthen the queue.
func (s *Service) isQueued(r *round, memberIndex int) bool {
	latest, found := s.progress[r.tally.Members[memberIndex]]
	return found && latest.sequence < r.tally.transmissions[memberIndex].sequence && s.env.GetRunningTime()-latest.repliedAt < retransmitInterval
}

// retransmit repeats the request to the awaited members that may have lost it. One that works through a
// queue extends the round like one that syncs.
func (s *Service) retransmit(r *round) {
	now := s.env.GetRunningTime()
	mustRenew := r.renewsPrecedence && now < r.startedAt+RoundTimeout
	isDue := mustRenew || s.env.ReplyMargin == 0 || now >= r.sentAt+retransmitInterval+s.env.ReplyMargin
	var isRecipient [topology.MaxGroupSize]bool
	for index := range r.tally.Members {
		isQueued := s.isQueued(r, index)
		if isQueued {
			r.tally.syncingUntil[index] = now + syncNoticeLifetime
		}
		isRecipient[index] = isDue && r.tally.isAwaited(index) && (mustRenew || !isQueued)
	}
	if slices.Contains(isRecipient[:], true) {
		s.env.Metrics.Add(retransmissionsMetric, 1)
		r.isRetransmitted, r.sentAt = true, now
		s.sendRequest(r, func(index int) bool { return isRecipient[index] })
	}
}
