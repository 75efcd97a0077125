package peers

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// The gateways of a node are its replica candidates, and one node of each region without a replica candidate. Live chunks enter
// another region through one, so they need no new wide-area connection. See journal/reader-handoff.md.

// refreshGateways replaces a gateway only once it is unhealthy, or its region has a replica candidate.
func (m *Monitor) refreshGateways() {
	isCovered := map[string]bool{m.self.Region: true}
	for _, replicaCandidate := range m.replicaCandidates {
		isCovered[replicaCandidate.Region] = true
	}
	best := map[string]*peer{}
	for _, known := range m.peers {
		if isCovered[known.Region] || !m.IsHealthy(known.ID) {
			continue
		}
		current := best[known.Region]
		if current == nil || known.isGateway || !current.isGateway && known.rank.nodeDistance < current.rank.nodeDistance {
			best[known.Region] = known
		}
	}
	m.gateways = slices.Clone(m.replicaCandidates)
	for _, known := range m.peers {
		isGateway := best[known.Region] == known
		if isGateway && !known.isGateway {
			known.openLanesAt = m.env.Now() + laneDialDelay
		}
		known.isGateway = isGateway
		if isGateway {
			m.gateways = append(m.gateways, known)
		} else if !known.isReplicaCandidate && known.mediaLane.state != laneStalled {
			m.resetLane(known)
		}
	}
}

// ListGateways returns those of the region of destination, the ones in its site first. It returns none
// if destination is in this region or a gateway, or has sent no heartbeat.
func (m *Monitor) ListGateways(destination topology.NodeID) (nodes []topology.NodeID) {
	target, found := m.byID[destination]
	if !found || target.Region == m.self.Region || slices.Contains(m.gateways, target) {
		return nil
	}
	for _, gateway := range m.gateways {
		switch {
		case gateway.status.Boot == 0 || target.status.Boot == 0:
		case gateway.Site == target.Site:
			nodes = slices.Insert(nodes, 0, gateway.ID)
		case gateway.Region == target.Region:
			nodes = append(nodes, gateway.ID)
		}
	}
	return nodes
}
