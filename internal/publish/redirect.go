package publish

import (
	"golang.org/x/time/rate"

	"github.com/covey-live/baton/internal/ingest"
	"github.com/covey-live/baton/protocol"
)

// A region rarely fails at one instant. If the streams of each failed node moved to the nearest
// survivor, the last survivor would hold all of the region's streams, and lose them at once.
// A node therefore adopts only a few streams of its failed neighbors, about half a node's load at
// 6 Mbps, and redirects the rest to other regions. See journal/storm.md.
const (
	adoptionBurst            = 32
	adoptionRate  rate.Limit = 1
)

var errRedirected = protocol.Errorf(protocol.CodeRedirected, "the node has adopted %d streams of failed nodes in its region", adoptionBurst)

// shouldRedirect runs inside an event.
func (s *Service) shouldRedirect(hello ingest.Hello) bool {
	if hello.State.Segment == nil {
		return false
	}
	env := s.engine.Env
	self, _ := env.Topology.Map().FindNode(env.Self)
	previous, _ := env.Topology.Map().FindNode(hello.State.Segment.Owner)
	hasFailedNeighbor := previous.Region == self.Region && !s.engine.Peers.GetStatus(previous.ID).IsReachable
	return hasFailedNeighbor && !s.adoptions.Allow() && len(s.getAlternatives().otherRegions) > 0
}
