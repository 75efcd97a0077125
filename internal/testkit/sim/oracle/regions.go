package oracle

import (
	"fmt"

	"github.com/covey-live/baton/internal/core/lease/record"
)

// CountRegions returns the number of regions in which a segment lists a replica.
func (o *Oracle) CountRegions(segment *record.Descriptor) int {
	regions := map[string]bool{}
	for _, replica := range segment.Replicas {
		regions[o.world.GetNode(replica.Node).Region] = true
	}
	return len(regions)
}

// CheckSealedRegions returns an error unless each sealed segment that needs replicas spans regionCount regions.
func (s *Stream) CheckSealedRegions(regionCount int) error {
	for _, segment := range s.listSealedSegments(s.GetRecord()) {
		if actual := s.oracle.CountRegions(segment); actual < s.oracle.countRequiredSites(segment, regionCount) {
			return fmt.Errorf("segment %v is in %d regions, expected %d", segmentSummary{segment}, actual, regionCount)
		}
	}
	return nil
}
