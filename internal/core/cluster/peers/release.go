package peers

import "slices"

// currentRelease counts the releases, so that a node can tell when a rolling upgrade has finished.
const currentRelease = 3

// HasOlderPeer reports whether any reachable node runs an earlier release.
func (m *Monitor) HasOlderPeer() bool {
	return slices.ContainsFunc(m.peers, func(known *peer) bool { return known.status.IsReachable && known.status.release < currentRelease })
}
