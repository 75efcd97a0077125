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
	// sequence orders the requests of this node. It is 0 if the member was not asked.
	sequence   uint64
	isRepeated bool
}

// queueProgress is the latest request that an acceptor has answered, and the running time of that reply.
type queueProgress struct {
	sequence  uint64
	repliedAt time.Duration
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

// scheduleHedge asks the remaining members if the nearest one has not answered in time.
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
