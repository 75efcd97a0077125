package peers

import (
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

// upgradeSteps applies while the minimum release is below topology.Release4.
const upgradeSteps = "for a rolling upgrade, install 0.4 on every node first; otherwise start this release on every node, and declare lost any that cannot start"

// olderNode runs a release before topology.CurrentRelease. Its release is 0 if that precedes topology.Release4.
type olderNode struct {
	release topology.Release
	// isLogged is set once the log has named the node as refused.
	isLogged bool
}

// AdmitMessage implements env.PeerFilter.
func (m *Monitor) AdmitMessage(from env.Sender, envelope env.Envelope) bool {
	if envelope.SenderRelease >= topology.CurrentRelease {
		delete(m.olderNodes, from.Node)
		return true
	}
	m.RecordOlderRelease(from.Node, envelope.SenderRelease)
	return !m.IsRefused(from.Node)
}

// RecordOlderRelease implements env.PeerFilter.
func (m *Monitor) RecordOlderRelease(node topology.NodeID, release topology.Release) {
	minRelease, wasLogged := m.env.Topology.Map().GetMinRelease(), m.olderNodes[node].isLogged
	isRefused := !release.IsAdmitted(minRelease)
	m.olderNodes[node] = olderNode{release: release, isLogged: isRefused}
	if !isRefused || wasLogged {
		return
	}
	steps := "upgrade it"
	if !m.env.HasMinRelease(topology.Release4) {
		steps = upgradeSteps
	}
	m.env.Logger.Error("refused a node that runs an older release: "+steps, "peer", node, "min_release", minRelease)
	if known, found := m.byID[node]; found {
		status := known.status
		status.IsReachable, status.Release = false, release
		m.setStatus(known, status)
	}
}

// IsRefused implements env.PeerFilter. It holds until a message shows that node has been upgraded.
func (m *Monitor) IsRefused(node topology.NodeID) bool {
	older, found := m.olderNodes[node]
	return found && !older.release.IsAdmitted(m.env.Topology.Map().GetMinRelease())
}

// CheckMinRelease fails while a node of release 3 or earlier may be in the cluster, which could not read a new chunk.
func (m *Monitor) CheckMinRelease() error {
	if m.env.HasMinRelease(topology.Release4) { // U4: no session below release 4
		return nil
	}
	return protocol.Errorf(protocol.CodeUnavailable, "node %s takes no session while min_release=%d: %s", m.env.Self, m.env.Topology.Map().GetMinRelease(), upgradeSteps)
}
