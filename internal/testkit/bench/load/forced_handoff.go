package load

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/covey-live/baton/internal/testkit/workload"
)

// maxExclusionTime ends an exclusion, in case faults have left no other node.
const maxExclusionTime = 3 * time.Second

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// forceHandoffs keeps a broadcaster from rejoining its owner after a drop, if reconnect_to names
// other nodes. The client would otherwise never consult the resolver.
func (g *generator) forceHandoffs(s *stream, dial dialFunc) dialFunc {
	if s.Group.ReconnectTo == workload.ReconnectNearest || s.Group.ReconnectTo == workload.ReconnectSameNode {
		return dial
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if target := g.directory.byAddress[address]; target != nil && s.isExcluded(target, g.clock.Now()) {
			return nil, fmt.Errorf("reconnect_to excludes the previous node %s", target.ID)
		}
		return dial(ctx, network, address)
	}
}

func (s *stream) isExcluded(target *server, now time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lastNode == nil || s.lastNode.ID != target.ID {
		return false
	}
	drop := s.Drops.FindNext(s.history.Connections[len(s.history.Connections)-1].ResumeTime)
	return drop.Start <= now && now-drop.End < maxExclusionTime
}
