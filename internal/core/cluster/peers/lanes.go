package peers

import "time"

const (
	// laneDialDelay avoids connections to nodes that are replica candidates only while others still start.
	laneDialDelay = 500 * time.Millisecond
	// warmUpTime leaves as long again for the handshakes.
	warmUpTime = 2 * laneDialDelay
	// laneRenewalInterval keeps the lanes to a replica candidate from closing as idle.
	laneRenewalInterval = 10 * time.Second
)

// isWarm is false for a new replica candidate. It may have failed with the one that it replaces, unnoticed by the rare pings to other nodes.
func (p *peer) isWarm() bool { return p.pongReceivedAt >= p.warmAt }

// openReplicaCandidateLanes omits the node's own region while others can have all its copies.
func (m *Monitor) openReplicaCandidateLanes() {
	m.refreshGateways()
	for _, replicaCandidate := range m.gateways {
		if now := m.env.Now(); now >= replicaCandidate.openLanesAt && (replicaCandidate.Region != m.self.Region || m.needsOwnRegion) {
			replicaCandidate.openLanesAt = now + laneRenewalInterval
			m.sendLaneProbe(replicaCandidate)
			m.env.Router.Send(replicaCandidate.ID, &openReadLane{})
		}
	}
}
