package peers

import "time"

const (
	// laneDialDelay avoids connections to nodes that are partners only while others still start.
	laneDialDelay = 500 * time.Millisecond
	// warmUpTime leaves as long again for the handshakes.
	warmUpTime = 2 * laneDialDelay
	// laneRenewalInterval keeps the lanes to a partner from closing as idle.
	laneRenewalInterval = 10 * time.Second
)

// isWarm is false for a new partner. It may have failed with the one that it replaces, unnoticed by the rare pings to other nodes.
func (p *peer) isWarm() bool { return p.pongReceivedAt >= p.warmAt }

// openPartnerLanes omits the node's own region while others can have all its copies.
func (m *Monitor) openPartnerLanes() {
	m.refreshGateways()
	for _, partner := range m.gateways {
		if now := m.env.Now(); now >= partner.openLanesAt && (partner.Region != m.self.Region || m.needsOwnRegion) {
			partner.openLanesAt = now + laneRenewalInterval
			m.env.Router.Send(partner.ID, &openMediaLane{})
			m.env.Router.Send(partner.ID, &openReadLane{})
		}
	}
}
