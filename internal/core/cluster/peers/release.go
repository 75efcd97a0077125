package peers

import (
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// olderBoot is a boot that runs a release before topology.CurrentRelease. Its release is 0 if that is unknown, 1 or 2.
type olderBoot struct {
	boot    topology.BootID
	release topology.Release
	// isLogged is set once the log has named the node as refused.
	isLogged bool
}

// AdmitMessage implements env.PeerFilter. A boot of release 3 shows its release only in heartbeats, so
// its other messages are dropped until the first one.
func (m *Monitor) AdmitMessage(from env.Sender, envelope env.Envelope) bool {
	release := envelope.SenderRelease
	switch heartbeat := envelope.Message.(type) {
	case *ping:
		release = heartbeat.Advertisement.Release
	case *pong:
		release = heartbeat.Advertisement.Release
	default:
		if release == 0 {
			return m.olderBoots[from.Node].boot == from.Boot && !m.IsRefused(from.Node)
		}
	}
	if release >= topology.CurrentRelease {
		delete(m.olderBoots, from.Node)
		return true
	}
	m.RecordOlderRelease(from, release)
	return !m.IsRefused(from.Node)
}

// RecordOlderRelease implements env.PeerFilter.
func (m *Monitor) RecordOlderRelease(sender env.Sender, release topology.Release) {
	wasLogged := m.olderBoots[sender.Node].isLogged
	isRefused := release < m.env.Topology.Map().GetMinRelease()
	m.olderBoots[sender.Node] = olderBoot{boot: sender.Boot, release: release, isLogged: isRefused}
	if !isRefused || wasLogged {
		return
	}
	m.env.Logger.Error("refused a node that runs an older release: upgrade it", "peer", sender.Node, "min_release", m.env.Topology.Map().GetMinRelease())
	if known, found := m.byID[sender.Node]; found {
		status := known.status
		status.IsReachable, status.Release = false, release
		m.setStatus(known, status)
	}
}

// IsRefused implements env.PeerFilter. It holds until a message shows that node has been upgraded.
func (m *Monitor) IsRefused(node topology.NodeID) bool {
	older, found := m.olderBoots[node]
	return found && older.release < m.env.Topology.Map().GetMinRelease() // U3: below the minimum
}
