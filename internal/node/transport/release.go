package transport

import (
	"errors"
	"fmt"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// The ALPN name shows a peer's release before any frame is sent to it. Release 1 has none.
const (
	// release3Protocol is also the name of release 2.
	release3Protocol = "baton-peer/2"
	// release4Protocol also selects sealed records.
	release4Protocol = "baton-peer/4-sealed"
)

var errOlderRelease = errors.New("runs a release below the cluster's minimum")

// checkRelease returns the release that the negotiated ALPN name proves, or 0. It must not be called inside an event.
func (t *Transport) checkRelease(node topology.NodeID, protocol string) (topology.Release, error) {
	minRelease := topology.Release(t.minRelease.Load())
	switch {
	case protocol == release4Protocol:
		return topology.Release4, nil
	case protocol == release3Protocol && minRelease <= topology.Release3:
		return 0, nil
	}
	t.config.Run(func() {
		if filter := t.receiver.Router.Filter; filter != nil {
			filter.RecordOlderRelease(env.Sender{Node: node}, 0)
		}
	})
	return 0, fmt.Errorf("node %q %w: min_release=%d", node, errOlderRelease, minRelease)
}
