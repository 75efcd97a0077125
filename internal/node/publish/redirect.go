package publish

import (
	"golang.org/x/time/rate"

	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/protocol"
)

// A region rarely fails at one instant. If the streams of each failed node moved to the nearest
// survivor, the last survivor would hold all of the region's streams, and lose them at once.
// A node therefore adopts only a few streams of its failed neighbors, about half a node's load at
// 6 Mbps, and redirects the rest to other regions. See journal/storm.md.
const (
	adoptionBurst            = 32
	adoptionRate  rate.Limit = 1
	// The encoders of a failed node can arrive before its failure is known. A burst of them is
	// therefore redirected too, above a rate that link drops alone do not reach.
	arrivalBurst            = 64
	arrivalRate  rate.Limit = 200
)

var errRedirected = protocol.Errorf(protocol.CodeRedirected, "too many encoders are arriving from other nodes of this region")

// CheckRedirect returns an error with protocol.CodeRedirected if the session comes from another
// node of this region, and this node has adopted enough of those.
func (s *Service) CheckRedirect(state ingest.ResumeState) error {
	if state.Segment == nil {
		return nil
	}
	cache := s.getAlternatives()
	isReachable, isNeighbor := cache.neighbors[state.Segment.Owner]
	if !isNeighbor || len(cache.otherRegions) == 0 || (isReachable || s.adoptions.Allow()) && s.arrivals.Allow() {
		return nil
	}
	s.metrics.redirects.Inc()
	return errRedirected
}
