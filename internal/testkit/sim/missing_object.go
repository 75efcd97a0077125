package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// checkMissingObject removes an object, which a replica must then upload again, or a coordinator report.
// No earlier fault may have left such a report.
func (s *simulation) checkMissingObject() {
	countMissingObjects := func() (count float64) {
		for _, node := range s.selectNodes((*world.Node).IsRunning) {
			count += node.GetGauge("baton_archive_missing_objects")
		}
		return count
	}
	if count := countMissingObjects(); count > 0 {
		oracle.Failf(oracle.Progress, "%v objects are reported as missing, expected 0", count)
	}
	store := &s.oracle.Archive
	keys := slices.SortedFunc(maps.Keys(maps.Collect(store.Objects.All())), record.SegmentKey.Compare)
	keys = slices.DeleteFunc(keys, func(key record.SegmentKey) bool { return !s.oracle.IsRetained(key) })
	if len(keys) == 0 {
		return
	}
	s.restoreMajorityOfSites()
	key := drawElement(s.Random, keys...)
	store.RemovedKey = key
	s.oracle.Counters["removed_objects"]++
	s.waitUntil(s.recoveryTimeout+s.computeSweepTimeout()+2*time.Duration(len(keys))*visitInterval, func() error {
		if store.RemovedKey == key && s.oracle.IsRetained(key) && countMissingObjects() == 0 {
			return fmt.Errorf("the removed object of segment %v is neither uploaded again nor reported", key)
		}
		return nil
	})
	store.RemovedKey = record.SegmentKey{}
}

// restoreMajorityOfSites ends an outage of half of the sites, during which no node uses the archive (S7).
func (s *simulation) restoreMajorityOfSites() {
	sites, runningSites := map[string]bool{}, map[string]bool{}
	var stopped []*world.Node
	for _, member := range s.oracle.GetLatestMap().Nodes {
		node := s.GetNode(member.ID)
		if node.IsRunning() {
			sites[node.Site], runningSites[node.Site] = true, true
		} else if !s.isDestroyed(node) {
			sites[node.Site], stopped = true, append(stopped, node)
		}
	}
	if 2*len(runningSites) <= len(sites) {
		for _, node := range stopped {
			s.startNode(node)
		}
	}
}
