package publish

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

func TestOnlyBurstFromNeighborIsRedirected(t *testing.T) {
	const arrivalCount = 500
	targets := []string{"https://a.invalid", "https://b.invalid"}
	for name, test := range map[string]struct {
		previousOwner         topology.NodeID
		otherRegions          []string
		expectedAdmittedCount int
	}{
		"failed neighbor":    {"failed", targets, adoptionBurst},
		"reachable neighbor": {"reachable", targets, arrivalBurst},
		"other region":       {"remote", targets, arrivalCount},
		"no target":          {"failed", nil, arrivalCount},
	} {
		t.Run(name, func(t *testing.T) {
			runWithService(t, func(t *testing.T, service *Service) {
				neighbors := map[topology.NodeID]bool{"failed": false, "reachable": true}
				service.alternatives.Store(&alternativeCache{otherRegions: test.otherRegions, neighbors: neighbors, expiresAt: time.Hour})
				admittedCount := 0
				for range arrivalCount {
					if service.CheckRedirect(ingest.ResumeState{Segment: &record.Descriptor{Owner: test.previousOwner}}) == nil {
						admittedCount++
					}
				}
				require.Equal(t, test.expectedAdmittedCount, admittedCount)
				require.ElementsMatch(t, test.otherRegions, service.ListAlternatives(protocol.CodeRedirected))
			})
		})
	}
}
