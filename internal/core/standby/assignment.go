package standby

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/flow"
)

const (
	// roundTripMargin trades a little latency for more nodes to share a storm.
	roundTripMargin = 25 * time.Millisecond
	// maxWeight is the spare capacity, about that of a core, from which standbys get equal shares. A node
	// that was never congested advertises far more than it has.
	maxWeight = 64 * flow.AssumedBitrate
	// lingerTicks keeps heartbeats going until the clients of a former standby have left it.
	lingerTicks = 20
	// reassignInterval spaces the changes of working standbys, each of which costs TLS handshakes.
	reassignInterval = 200 * time.Millisecond
)

// assignment sums the sessions of this node that have one standby.
type assignment struct {
	sessionCount   int
	bytesPerSecond int64
	idleTicks      int
}

// candidate describes a standby as it would be with one more session.
type candidate struct {
	node topology.NodeID
	// isOvercommitted is set if the reservation for this region exceeds the node's spare capacity.
	isOvercommitted bool
	roundTrip       time.Duration
	utilization     float64
}

func (s *Service) evaluateCandidate(node topology.NodeID, addedBytesPerSecond int64) candidate {
	status := s.Peers.GetStatus(node)
	reservation := status.Reservation + addedBytesPerSecond
	return candidate{
		node: node, isOvercommitted: reservation > status.SpareCapacity, roundTrip: status.RoundTrip,
		utilization: float64(reservation) / float64(min(max(status.SpareCapacity, flow.AssumedBitrate), maxWeight)),
	}
}

// chooseStandby returns the least utilized of the nearest partners in other regions, or failing that
// in other sites. If all are overcommitted it still names one, since the session would go somewhere anyway.
func (s *Service) chooseStandby(bytesPerSecond int64) (best candidate, found bool) {
	self := s.getNode(s.env.Self)
	var candidates []candidate
	for _, node := range s.Peers.ListPartners() {
		if s.canServeClients(node) && s.getNode(node).Site != self.Site {
			candidates = append(candidates, s.evaluateCandidate(node, bytesPerSecond))
		}
	}
	if len(candidates) == 0 {
		return candidate{}, false
	}
	candidates = preferCandidates(candidates, func(c candidate) bool { return s.getNode(c.node).Region != self.Region })
	candidates = preferCandidates(candidates, func(c candidate) bool { return !c.isOvercommitted })
	nearest := slices.MinFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	candidates = preferCandidates(candidates, func(c candidate) bool { return c.roundTrip <= nearest.roundTrip+roundTripMargin })
	return slices.MinFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.utilization, b.utilization) }), true
}

// preferCandidates drops those that are not preferred, unless that would leave none.
func preferCandidates(candidates []candidate, isPreferred func(candidate) bool) []candidate {
	if !slices.ContainsFunc(candidates, isPreferred) {
		return candidates
	}
	return slices.DeleteFunc(candidates, func(c candidate) bool { return !isPreferred(c) })
}

// updateStandby replaces a standby that has failed at once, and one that declines at reassignInterval.
// It reports whether the session has a reservation.
func (s *Session) updateStandby() bool {
	service, now := s.service, s.service.env.Now()
	if !service.canServeClients(s.advice.Standby) {
		// An isolated owner finds no other node, and its standby is as good as ever.
		best, found := service.chooseStandby(s.bytesPerSecond)
		if found {
			s.assignStandby(best.node)
		}
		return found && !best.isOvercommitted
	}
	isOvercommitted := service.evaluateCandidate(s.advice.Standby, 0).isOvercommitted
	isInRegion := func(node topology.NodeID) bool {
		return service.getNode(node).Region == service.getNode(service.env.Self).Region
	}
	if (isOvercommitted || isInRegion(s.advice.Standby)) && now >= service.nextReassignAt {
		service.nextReassignAt = now + reassignInterval
		if best, found := service.chooseStandby(s.bytesPerSecond); found && !best.isOvercommitted && (isOvercommitted || !isInRegion(best.node)) {
			s.assignStandby(best.node)
			return true
		}
	}
	return !isOvercommitted
}

func (s *Session) assignStandby(node topology.NodeID) {
	s.service.addAssignment(s.advice.Standby, -1, -s.bytesPerSecond)
	s.advice.Standby = node
	s.service.addAssignment(node, 1, s.bytesPerSecond)
}

func (s *Service) addAssignment(node topology.NodeID, sessionCount int, bytesPerSecond int64) {
	if node == "" {
		return
	}
	assigned, found := s.assignments.Get(node)
	if !found {
		assigned = &assignment{}
		s.assignments.Set(node, assigned)
	}
	assigned.sessionCount, assigned.bytesPerSecond, assigned.idleTicks = assigned.sessionCount+sessionCount, assigned.bytesPerSecond+bytesPerSecond, 0
	s.Peers.AddReservation(node, bytesPerSecond)
}

func (s *Service) sendHeartbeats() {
	for node, assigned := range s.assignments.All() {
		s.env.Router.Send(node, &heartbeat{BytesPerSecond: assigned.bytesPerSecond})
		if assigned.bytesPerSecond >= flow.AssumedBitrate/2 { // Less has tails that fit into the reply to a fence.
			s.Peers.ConnectReplicas(node)
		}
		if assigned.sessionCount > 0 {
			continue
		}
		if assigned.idleTicks++; assigned.idleTicks == lingerTicks {
			s.assignments.Delete(node)
		}
	}
}
