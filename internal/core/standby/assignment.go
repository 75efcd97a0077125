package standby

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// The cost of a standby is its round trip plus these. See journal/standby-cost.md.
const (
	// loadPenalty applies for each session of mean load that it would already take from this node, and maxLoadPenalty
	// for all of them. That trades a little latency for more nodes to share a storm.
	loadPenalty, maxLoadPenalty = 4 * time.Millisecond, 270 * time.Millisecond
	// pongDelayFactor is the number of round trips in a handoff that meet the delay of the standby's host.
	pongDelayFactor = 5
	// timerDelayFactor is the number of events in a handoff that wait for the standby's CPU, one after another.
	timerDelayFactor = 15
	// copyPenalty applies to a node that is no replica. It has no tail, and awaits the fences of two others.
	copyPenalty = 100 * time.Millisecond
)

const (
	// A change of the standby costs the client its handshakes. Each reviewInterval, a session changes to one whose
	// cost is lower by minCostGain, unless another session of the node has done so within replacementInterval.
	reviewInterval, replacementInterval = 2 * time.Second, 200 * time.Millisecond
	minCostGain                         = 50 * time.Millisecond
	// lingerTicks keeps heartbeats going until the clients of a former standby have left it.
	lingerTicks = 20
)

// assignment sums the sessions of this node that have one standby.
type assignment struct {
	sessionCount int
	load         int64
	idleTicks    int
	// sendCount is Router.CountSends at the last tick.
	sendCount uint64
}

// rankStandby is lower for a node in another region, and then for a healthy one. The cost orders equal ranks.
func (s *Service) rankStandby(node topology.NodeID) (rank int) {
	if s.getNode(node).Region == s.getNode(s.env.Self).Region {
		rank += 2
	}
	if !s.Peers.IsHealthy(node) {
		rank++
	}
	return rank
}

// estimateCost returns a time that grows with that of a handoff to node, if this node failed with all its sessions.
// At its own standby, s counts with at most the mean load. A large session would otherwise find any other node cheaper.
func (s *Session) estimateCost(node topology.NodeID, replicas []topology.NodeID) time.Duration {
	service := s.service
	status := service.Peers.GetStatus(node)
	cost := status.RoundTrip + pongDelayFactor*service.Peers.GetMeanPongDelay(node) + timerDelayFactor*status.PeakTimerDelay
	if len(replicas) > 0 && !slices.Contains(replicas, node) {
		cost += copyPenalty
	}
	if assigned, found := service.assignments.Get(node); found && assigned.load > 0 {
		load, totalPenalty := assigned.load, min(maxLoadPenalty, loadPenalty*time.Duration(service.assignedCount))
		if node == s.advice.Standby {
			load -= max(0, s.load-service.assignedLoad/int64(service.assignedCount))
		}
		cost += time.Duration(float64(totalPenalty) * float64(load) / float64(service.assignedLoad))
	}
	return cost
}

// listCandidates returns the replicas and replica candidates in other sites that serve clients.
func (s *Session) listCandidates(replicas []topology.NodeID) []topology.NodeID {
	service := s.service
	return slices.DeleteFunc(append(service.Peers.ListReplicaCandidates(), replicas...), func(node topology.NodeID) bool {
		return !service.canServeClients(node) || service.getNode(node).Site == service.getNode(service.env.Self).Site
	})
}

func (s *Session) chooseBest(candidates, replicas []topology.NodeID) topology.NodeID {
	service := s.service
	return slices.MinFunc(candidates, func(a, b topology.NodeID) int {
		return cmp.Or(cmp.Compare(service.rankStandby(a), service.rankStandby(b)), cmp.Compare(s.estimateCost(a, replicas), s.estimateCost(b, replicas)))
	})
}

// updateStandby at once replaces a standby that has failed, or that another node outranks, and a costly one at a
// review. While commits are late, the client may be about to need it.
func (s *Session) updateStandby(replicas []topology.NodeID) {
	service, current, now := s.service, s.advice.Standby, s.service.env.Now()
	if s.isIsolated() {
		s.ensureRemoteStandby()
		return
	}
	isUsable := service.canServeClients(current)
	isReviewDue := now >= max(s.reviewAt, service.nextReplacementAt) && !service.Peers.IsShortageGeneral()
	if isUsable && (service.rankStandby(current) == 0 && !isReviewDue || s.countStalledTicks() >= lateCommitTicks/2) {
		return
	}
	candidates := s.listCandidates(replicas)
	if len(candidates) == 0 { // An isolated owner finds no other node, and its standby is as good as ever.
		return
	}
	best := s.chooseBest(candidates, replicas)
	switch rankGain := service.rankStandby(current) - service.rankStandby(best); {
	case !isUsable || rankGain > 0:
		s.assignStandby(best, s.load)
	case !isReviewDue:
		return
	case rankGain == 0 && s.estimateCost(best, replicas)+minCostGain < s.estimateCost(current, replicas):
		s.assignStandby(best, s.load)
		service.nextReplacementAt = now + replacementInterval
	}
	s.reviewAt = now + reviewInterval
}

func (s *Session) assignStandby(node topology.NodeID, load int64) {
	s.service.addAssignment(s.advice.Standby, -1, -s.load)
	s.advice.Standby, s.load = node, load
	s.service.addAssignment(node, 1, load)
}

func (s *Service) addAssignment(node topology.NodeID, sessionCount int, load int64) {
	if node == "" {
		return
	}
	assigned, found := s.assignments.Get(node)
	if !found {
		assigned = &assignment{}
		s.assignments.Set(node, assigned)
	}
	assigned.sessionCount, assigned.load, assigned.idleTicks = assigned.sessionCount+sessionCount, assigned.load+load, 0
	s.assignedCount, s.assignedLoad = s.assignedCount+sessionCount, s.assignedLoad+load
}

// sendHeartbeats omits a standby that was sent any message since the last tick.
func (s *Service) sendHeartbeats() {
	for node, assigned := range s.assignments.All() {
		if s.env.Router.CountSends(node) == assigned.sendCount {
			s.env.Router.Send(node, &heartbeat{})
		}
		assigned.sendCount = s.env.Router.CountSends(node)
		if assigned.sessionCount > 0 {
			continue
		}
		assigned.idleTicks++
		if assigned.idleTicks == lingerTicks {
			s.assignments.Delete(node)
		}
	}
}
