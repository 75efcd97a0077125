package ingest

import (
	"fmt"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// RedirectError names a node of this region at which the encoder should ask for its session.
type RedirectError struct{ Target topology.Node }

func (e *RedirectError) Error() string {
	return fmt.Sprintf("node %s has more capacity for a new session", e.Target.ID)
}

// checkRedirect balances the new sessions of a region, and keeps them off an outlier.
func (s *Service) checkRedirect(hello Hello) error {
	if !hello.AcceptsRedirect {
		return nil
	}
	target := s.peers.ChooseRedirect()
	if target == "" {
		return nil
	}
	s.env.Metrics.Add(&redirects, 1)
	return &RedirectError{s.peers.GetNode(target)}
}
