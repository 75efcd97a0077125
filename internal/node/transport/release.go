package transport

import (
	"errors"
	"fmt"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// The ALPN name shows a peer's release before any frame is sent to it. Release 1 has none.
const (
	// release3Protocol is also the name of release 2. It is offered only so that a refusal can name the node.
	release3Protocol = "baton-peer/2"
	release4Protocol = "baton-peer/4-sealed"
	release5Protocol = "baton-peer/5"
)

var protocolReleases = map[string]topology.Release{release4Protocol: topology.Release4, release5Protocol: topology.Release5}

var errOlderRelease = errors.New("runs a release below the cluster's minimum")

// checkRelease returns the release that the negotiated ALPN name proves. It must not be called inside an event.
func (t *Transport) checkRelease(node topology.NodeID, protocol string) (topology.Release, error) {
	release, minRelease := protocolReleases[protocol], topology.Release(t.minRelease.Load())
	if release.IsAdmitted(minRelease) {
		return release, nil
	}
	t.config.Run(func() {
		if filter := t.receiver.Router.Filter; filter != nil {
			filter.RecordOlderRelease(node, release)
		}
	})
	return 0, fmt.Errorf("node %q %w: min_release=%d", node, errOlderRelease, minRelease)
}
