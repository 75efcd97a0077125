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
	// departureCostDuration is how long a session that has moved still adds to the lateness of this node, by its backlog,
	// its seal and its takeover.
	departureCostDuration = time.Second
	// returnInterval paces the sessions that a node sends home.
	returnInterval = 250 * time.Millisecond
	// returnDelay is how long a session stays on a node before it returns, and how long its target must have been stable.
	returnDelay = 15 * time.Second
	// A client that has not moved after moveTimeout cannot reach the target. It is asked to return again
	// after returnRetryInterval.
	moveTimeout         = 5 * time.Second
	returnRetryInterval = time.Minute
)

// shedSessions sends as many late sessions of an outlier away as it has in excess, the latest first. A move adds to
// the delay of a session, so none leaves a node that catches up quickly.
func (s *Service) shedSessions() {
	var late []*Session
	s.departureTimes = slices.DeleteFunc(s.departureTimes, func(at time.Duration) bool { return s.env.Now() >= at+departureCostDuration })
	excessCount := s.Peers.CountExcessSessions() - len(s.departureTimes)
	for session := range s.sessions.All() {
		switch {
		case session.publisher == nil:
			session.update()
		case session.advice.MoveTo != "":
			excessCount--
		case session.publisher.GetLateness() > flow.LateSessionThreshold:
			late = append(late, session)
		}
	}
	slices.SortStableFunc(late, func(a, b *Session) int { return cmp.Compare(b.publisher.GetLateness(), a.publisher.GetLateness()) })
	for _, session := range late[:min(len(late), max(0, excessCount))] {
		session.adviseMove(session.chooseOnTimeNode())
		if session.advice.MoveTo != "" {
			session.update()
		}
	}
}

func (s *Session) adviseMove(target topology.NodeID) {
	s.advice.MoveTo, s.moveAdvisedAt = target, s.service.env.Now()
	if target != "" {
		s.service.Peers.AddSession(target, s.publisher.GetBitrate())
		s.service.env.Metrics.Add(&advisedMoves, 1)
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
	s.adviseMove(service.chooseReturnTarget(s.publisher.GetPreferredNode()))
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
