package peers

import "slices"

// IsCongested reports a general shortage in which messages still arrive from a late node of another region. An
// isolated node gets none. Any message of a peer then restarts its pongTimeout, because a pong needs two
// transits without a retransmission timeout.
func (m *Monitor) IsCongested() bool {
	return m.IsShortageGeneral() && slices.ContainsFunc(m.neighbors, func(known *peer) bool {
		return known.Region != m.self.Region && known.status.IsLate && m.env.GetRunningTime()-known.deliveredAt < pongTimeout
	})
}

func (m *Monitor) recordDeliveries() {
	for _, known := range m.neighbors {
		if count := m.env.Router.CountDeliveries(known.ID); count != known.deliveryCount {
			known.deliveryCount, known.deliveredAt = count, m.env.GetRunningTime()
		}
	}
}

// IsShortageConfirmed is IsShortageGeneral without the case of an isolated site or region, all of whose answering
// neighbors are late.
func (m *Monitor) IsShortageConfirmed() bool {
	return m.IsCongested() || m.env.IsRecovering(absorptionTime)
}
