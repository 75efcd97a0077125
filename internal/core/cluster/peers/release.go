package peers

import "slices"

// currentRelease counts the releases, so that a node can tell when a rolling upgrade has finished.
const currentRelease = 3

// HasOlderPeer reports whether any node ran an earlier release when it was last heard.
func (m *Monitor) HasOlderPeer() bool {
	return slices.ContainsFunc(m.peers, func(known *peer) bool { return known.status.Boot != 0 && known.status.release < currentRelease })
}
