package peers

import "github.com/covey-live/baton/internal/core/env"

// isSilentAlone pings silent, and reports that it owes a pong while the neighbors in third regions show no queue, and
// most of them have answered a later ping. Slow disks delay appends, and can make a shortage general, but delay no pong.
func (m *Monitor) isSilentAlone(silent *peer) bool {
	m.ProbeNode(silent.ID)
	overdueTime := m.GetPongDelay(silent.ID)
	if overdueTime == 0 || m.env.IsRecovering(absorptionTime) {
		return false
	}
	balance := 0
	for _, known := range m.neighbors {
		switch {
		case !known.status.IsReachable || known.Region == m.self.Region || known.Region == silent.Region:
		case env.ComputeReplyMargin(max(known.pongDelay, known.meanPongDelay, m.GetPongDelay(known.ID))) > 0:
			return false
		case m.ProbeNode(known.ID)+known.status.RoundTrip < overdueTime+silent.status.RoundTrip:
			balance++
		default:
			balance--
		}
	}
	return balance > 0
}

// isInSilentRegion is stronger evidence of a failure than the lack of isWarm, which any new replica candidate shows.
func (p *peer) isInSilentRegion() bool { return p.pongReceivedAt < p.clearedAt }
