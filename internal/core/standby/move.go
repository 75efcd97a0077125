package standby

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/flow"
)

const (
	// maxRollWait is the lateness by which a roll has replaced silent replicas. Otherwise this node's own link hides them.
	maxRollWait = 1200 * time.Millisecond
	// overdueAge leaves as long again for a move.
	overdueAge = time.Second
	// departureCostDuration is how long a session that has moved still adds to the lateness of this node, by its backlog,
	// its seal and its takeover.
	departureCostDuration = time.Second
	// departureMemory is how long it counts among the sessions that one shortage has moved.
	departureMemory = 5 * time.Second
	// returnInterval paces the sessions that a node sends home.
	returnInterval = 250 * time.Millisecond
	// returnDelay is how long a session stays on a node before it returns, and how long its target must have been stable.
	returnDelay = 15 * time.Second
	// A client that has not moved after moveTimeout cannot reach the target. It is asked to return again
	// after returnRetryInterval.
	moveTimeout         = 5 * time.Second
	returnRetryInterval = time.Minute
)

// shedSessions sends as many late sessions of an outlier away as it has in excess and its peers.MovePolicy allows, the latest
// first. A move adds to the delay of a session, so none leaves a node that catches up quickly.
func (s *Service) shedSessions() {
	var late []*Session
	overdueCount := 0
	earlierCount, recentCount := s.countDepartures()
	totalCount := earlierCount + recentCount + s.sessions.Len() - s.readerCount
	for session := range s.sessions.All() {
		switch {
		case session.publisher == nil:
			session.update()
		case session.advice.MoveTo != "":
			recentCount++
		case session.isOverdue():
			late = append(late, session)
			overdueCount++
		case session.publisher.GetLateness() > flow.LateSessionThreshold:
			late = append(late, session)
		}
	}
	if len(late) == 0 {
		return
	}
	slices.SortStableFunc(late, func(a, b *Session) int { return cmp.Compare(b.getLateness(), a.getLateness()) })
	policy, movedCount := s.Peers.GetMovePolicy(earlierCount), earlierCount+recentCount
	allowedCount := min(max(s.Peers.CountExcessSessions(), overdueCount-earlierCount), policy.CountPerSecond) - recentCount
	for _, session := range late[:min(len(late), max(0, allowedCount))] {
		if session.getLateness() < policy.GetMinLateness(float64(movedCount)/float64(totalCount)) {
			return
		}
		session.adviseMove(session.chooseOnTimeNode(), "advised a late session to move")
		if session.advice.MoveTo != "" {
			movedCount++
			session.update()
		}
	}
}

// isOverdue reports that the commits of a session keep falling behind, so that it must move to stay within the time of a resume.
// On a node with few sessions, the estimate of its capacity is too noisy to show that.
func (s *Session) isOverdue() bool {
	age := s.publisher.GetUncommittedAge()
	s.minUncommittedAge = min(cmp.Or(s.minUncommittedAge, age), age)
	return age >= overdueAge && age >= s.minUncommittedAge+flow.LateSessionThreshold
}

// getLateness also covers an overdue session whose timestamps run faster than its acks.
func (s *Session) getLateness() time.Duration {
	if s.isOverdue() {
		return max(s.publisher.GetLateness(), s.publisher.GetUncommittedAge())
	}
	return s.publisher.GetLateness()
}

// countDepartures divides the shed sessions that closed within departureMemory at departureCostDuration.
func (s *Service) countDepartures() (earlierCount, recentCount int) {
	s.departureTimes = slices.DeleteFunc(s.departureTimes, func(at time.Duration) bool { return s.env.Now() >= at+departureMemory })
	earlierCount, _ = slices.BinarySearch(s.departureTimes, s.env.Now()-departureCostDuration)
	return earlierCount, len(s.departureTimes) - earlierCount
}

func (s *Session) adviseMove(target topology.NodeID, logMessage string) {
	s.advice.MoveTo, s.moveAdvisedAt = target, s.service.env.Now()
	if target != "" {
		s.service.Peers.AddSession(target, s.publisher.GetBitrate())
		s.service.env.Metrics.Add(&advisedMoves, 1)
		s.service.env.Logger.Debug(logMessage, "stream", s.publisher.GetStream(), "target", target, "lateness_ms", s.publisher.GetLateness().Milliseconds())
	}
}

// updateReturn asks a client to return to its home region, and withdraws any advice that it has not followed or cannot follow.
func (s *Session) updateReturn() {
	service, now := s.service, s.service.env.Now()
	if now >= s.moveAdvisedAt+moveTimeout || !service.canServeClients(s.advice.MoveTo) {
		s.advice.MoveTo = ""
	}
	if s.advice.MoveTo != "" || s.publisher.GetPreferredNode() == "" || now < s.returnAt || now < service.nextReturnAt {
		return
	}
	service.nextReturnAt, s.returnAt = now+returnInterval, now+moveTimeout
	s.adviseMove(service.chooseReturnTarget(s.publisher.GetPreferredNode()), "advised a session to return home")
	if s.advice.MoveTo != "" {
		s.returnAt = now + returnRetryInterval
	}
}

// chooseOnTimeNode returns the standby, to which the client needs no handshake, another candidate, or "".
func (s *Session) chooseOnTimeNode() topology.NodeID {
	replicas := s.publisher.ListReplicas()
	candidates := slices.DeleteFunc(s.listCandidates(replicas), func(node topology.NodeID) bool { return !s.service.Peers.AcceptsSession(node) })
	switch {
	case s.publisher.GetLateness() < maxRollWait && !s.service.Peers.CanRecoverSegment(replicas):
		return ""
	case slices.Contains(candidates, s.advice.Standby):
		return s.advice.Standby
	case len(candidates) > 0:
		return s.chooseBest(candidates, replicas)
	default:
		return ""
	}
}

// chooseReturnTarget returns preferred, another node of its region, or "". Others substitute for it only
// while at least half of the region is stable, so that the first node to return does not get all sessions.
func (s *Service) chooseReturnTarget(preferred topology.NodeID) topology.NodeID {
	var targets []topology.NodeID
	region, nodeCount := s.getNode(preferred).Region, 0
	for _, node := range s.env.Topology.Map().Nodes {
		if node.Region != region || node.State != topology.NodeActive {
			continue
		}
		nodeCount++
		if s.canServeClients(node.ID) && s.Peers.AcceptsSession(node.ID) && s.Peers.GetStableTime(node.ID) >= returnDelay {
			targets = append(targets, node.ID)
		}
	}
	switch {
	case slices.Contains(targets, preferred):
		return preferred
	case len(targets) == 0 || 2*len(targets) < nodeCount:
		return ""
	default:
		return targets[s.env.Random.IntN(len(targets))]
	}
}
