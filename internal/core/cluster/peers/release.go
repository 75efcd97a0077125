package peers

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// currentRelease counts the releases, so that a node can tell when a rolling upgrade has finished.
const currentRelease = 3

// MayRunFirstRelease reports whether the heartbeats of node have neither a release nor a StorageState.
// That also holds for the second release shortly after its start.
func (m *Monitor) MayRunFirstRelease(node topology.NodeID) bool {
	known, found := m.byID[node]
	return found && known != m.self && known.status.Boot != 0 && known.status.release == 0 && known.storage.current == StorageState{}
}

// RunsOnlyFirstRelease reports whether MayRunFirstRelease holds for each of nodes that is not lost.
func (m *Monitor) RunsOnlyFirstRelease(nodes []topology.NodeID) bool {
	return !slices.ContainsFunc(nodes, func(node topology.NodeID) bool {
		return !m.env.Topology.Map().IsLost(node) && !m.MayRunFirstRelease(node)
	})
}

// HasOlderPeer reports whether any node ran an earlier release when it was last heard.
func (m *Monitor) HasOlderPeer() bool {
	return slices.ContainsFunc(m.peers, func(known *peer) bool { return known.status.Boot != 0 && known.status.release < currentRelease })
}

// RunsOlderRelease reports whether another node is reachable, and runs an earlier release.
func (m *Monitor) RunsOlderRelease(node topology.NodeID) bool {
	status := m.GetStatus(node)
	return node != m.env.Self && status.IsReachable && status.Boot != 0 && status.release < currentRelease
}
