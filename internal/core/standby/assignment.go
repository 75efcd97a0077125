package standby

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/flow"
)

const (
	// loadPenalty makes a standby count as farther for each stream of 6 Mbps that it would already take
	// from this node. It trades a little latency for more nodes to share a storm.
	loadPenalty = 4 * time.Millisecond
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

// standbyRank says how well a node would serve a session; lower is better. A replica holds the tail of the open
// segment, and its links are in use.
type standbyRank struct{ isInRegion, isUnhealthy, lacksCopy bool }

func (r standbyRank) getValue() (value int) {
	for _, isWorse := range []bool{r.isInRegion, r.isUnhealthy, r.lacksCopy} {
		value *= 2
		if isWorse {
			value++
		}
	}
	return value
}

func (s *Session) rankStandby(node topology.NodeID, replicas []topology.NodeID) int {
	service := s.service
	return standbyRank{
		isInRegion:  service.getNode(node).Region == service.getNode(service.env.Self).Region,
		isUnhealthy: !service.Peers.IsHealthy(node),
		lacksCopy:   len(replicas) > 0 && !slices.Contains(replicas, node),
	}.getValue()
}

// listCandidates returns the replicas and replica candidates in other sites that serve clients.
func (s *Session) listCandidates(replicas []topology.NodeID) []topology.NodeID {
	service := s.service
	return slices.DeleteFunc(append(service.Peers.ListReplicaCandidates(), replicas...), func(node topology.NodeID) bool {
		return !service.canServeClients(node) || service.getNode(node).Site == service.getNode(service.env.Self).Site
	})
}

func (s *Session) chooseBest(candidates, replicas []topology.NodeID) topology.NodeID {
	getDistance := func(node topology.NodeID) time.Duration {
		distance := s.service.Peers.GetStatus(node).RoundTrip
		if assigned, found := s.service.assignments.Get(node); found {
			distance += loadPenalty * time.Duration(assigned.load) / flow.AssumedBitrate
		}
		return distance
	}
	return slices.MinFunc(candidates, func(a, b topology.NodeID) int {
		return cmp.Or(cmp.Compare(s.rankStandby(a, replicas), s.rankStandby(b, replicas)), cmp.Compare(getDistance(a), getDistance(b)))
	})
}

// updateStandby replaces a standby that has failed, or that another node outranks. Load never replaces one,
// because each change costs the client a handshake. While commits are late, the client may be about to need it.
func (s *Session) updateStandby(replicas []topology.NodeID) {
	isUsable := s.service.canServeClients(s.advice.Standby)
	if isUsable && (s.rankStandby(s.advice.Standby, replicas) == 0 || s.countStalledTicks() >= lateCommitTicks/2) {
		return
	}
	candidates := s.listCandidates(replicas)
	if len(candidates) == 0 { // An isolated owner finds no other node, and its standby is as good as ever.
		return
	}
	if best := s.chooseBest(candidates, replicas); !isUsable || s.rankStandby(best, replicas) < s.rankStandby(s.advice.Standby, replicas) {
		s.assignStandby(best, s.load)
	}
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
