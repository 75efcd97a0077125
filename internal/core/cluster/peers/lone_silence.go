package peers

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
)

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

// CanReplaceSilentReplica reports that a node of replicas is silent while the pongs of others show no queue, and that
// placement has a better set.
func (m *Monitor) CanReplaceSilentReplica(replicas []record.Replica) bool {
	isSilent := func(node topology.NodeID) bool { return m.byID[node] != nil && m.byID[node].isSilent() }
	return m.env.ReplyMargin == 0 && slices.ContainsFunc(replicas, func(replica record.Replica) bool { return isSilent(replica.Node) }) &&
		m.CanImprove(replicas, isSilent)
}
