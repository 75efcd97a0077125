package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// A node places segments only on its replica candidates: a small set that load does not change, so that batches
// are large, TCP windows stay open and a node's work does not grow with the cluster.
const (
	// replicaCandidateRegionCount is the node's own region, two for the other copies, and a spare.
	replicaCandidateRegionCount = 4
	// replicaCandidatesPerRegion exceeds replicaCandidatesPerSite, so a cluster of one region still gets three sites.
	// One node of the own site is a replica candidate besides.
	replicaCandidatesPerRegion = 3
	replicaCandidatesPerSite   = 2
	// roundTripTolerance is the difference below which two round trips count as equal.
	roundTripTolerance              = 8 * time.Millisecond
	replicaCandidateRefreshInterval = time.Second
)

// placementRank orders equally healthy nodes. The distances count along rings of the regions and of each
// region's nodes, from this node's own index. Every node is thus the replica candidate of equally many others.
type placementRank struct {
	siteRoundTrip time.Duration
	// siteClass ranks siteRoundTrip, and regionClass the lowest of the region.
	siteClass, regionClass       int
	regionDistance, nodeDistance int
}

func (m *Monitor) assignRingDistances(clusterMap *topology.Map) {
	var regions []string
	members := map[string][]*peer{}
	for _, node := range clusterMap.Nodes {
		if known, found := m.byID[node.ID]; found {
			if members[node.Region] == nil {
				regions = append(regions, node.Region)
			}
			members[node.Region] = append(members[node.Region], known)
		}
	}
	ownRegionIndex := max(0, slices.Index(regions, m.self.Region))
	ownNodeIndex, ownSize := max(0, slices.Index(members[m.self.Region], m.self)), max(1, len(members[m.self.Region]))
	for regionIndex, region := range regions {
		size := len(members[region])
		start := (ownNodeIndex*size + ownRegionIndex%max(1, size/ownSize)*ownSize) / ownSize
		for index, member := range members[region] {
			member.rank.regionDistance = getRingDistance(ownRegionIndex, regionIndex, len(regions))
			member.rank.nodeDistance = getStrideDistance(start, index, size)
		}
	}
}

func getRingDistance(from, to, size int) int { return (to + size - from%size) % size }

// getStrideDistance ranks first the nodes about a third of the ring apart, and then their successors. The
// strides are unequal, so that a node shares its senders with many others, which then divide its load if it fails.
func getStrideDistance(from, to, size int) int {
	distance := size * replicaCandidatesPerRegion
	for index := range replicaCandidatesPerRegion {
		distance = min(distance, getRingDistance(from+index*size/replicaCandidatesPerRegion+index/2, to, size)*replicaCandidatesPerRegion+index)
	}
	return distance
}

func (m *Monitor) invalidateReplicaCandidates() { m.replicaCandidatesExpireAt = 0 }

// refreshReplicaCandidates selects the first few usable nodes of each of the nearest regions.
func (m *Monitor) refreshReplicaCandidates() {
	if m.env.Now() < m.replicaCandidatesExpireAt {
		return
	}
	m.replicaCandidatesExpireAt = m.env.Now() + replicaCandidateRefreshInterval
	m.replicaCandidates = m.replicaCandidates[:0]
	regionCounts, siteCounts := map[string]int{m.self.Region: 0}, map[string]int{}
	siteLimit := replicaCandidatesPerSite
	if m.getHealth(m.self) != healthy {
		siteLimit = 1 // The replica candidates alone must span three sites.
	}
	for _, candidate := range m.rankCandidates() {
		regionCount, isRegionSelected := regionCounts[candidate.Region]
		switch {
		case candidate.Site == m.self.Site && siteCounts[candidate.Site] == 0:
		case candidate.Site == m.self.Site, regionCount == replicaCandidatesPerRegion, siteCounts[candidate.Site] == siteLimit,
			!isRegionSelected && len(regionCounts) == replicaCandidateRegionCount:
			continue
		default:
			regionCounts[candidate.Region]++
		}
		siteCounts[candidate.Site]++
		m.replicaCandidates = append(m.replicaCandidates, candidate)
	}
	m.needsOwnRegion = len(regionCounts) < record.ReplicaCount
	for _, known := range m.peers {
		m.setReplicaCandidate(known, slices.Contains(m.replicaCandidates, known))
	}
}

// rankCandidates returns the usable nodes, best first. All sites of another region count as equally near, so that
// its nearest one does not receive the copies of all the nodes of this one.
func (m *Monitor) rankCandidates() []*peer {
	candidates := slices.DeleteFunc(slices.Clone(m.peers), func(known *peer) bool { return m.getHealth(known) == unusable })
	assignRoundTripClasses(candidates)
	regionClasses := map[string]int{}
	for _, candidate := range candidates {
		if _, found := regionClasses[candidate.Region]; !found || candidate.Region == m.self.Region {
			regionClasses[candidate.Region] = candidate.rank.siteClass
		}
		candidate.rank.regionClass = regionClasses[candidate.Region]
	}
	slices.SortFunc(candidates, func(a, b *peer) int {
		return cmp.Or(
			compareFalseFirst(m.getHealth(a) == suspect, m.getHealth(b) == suspect),
			cmp.Compare(a.rank.regionClass, b.rank.regionClass),
			cmp.Compare(a.rank.regionDistance, b.rank.regionDistance),
			cmp.Compare(a.rank.nodeDistance, b.rank.nodeDistance))
	})
	return candidates
}

// assignRoundTripClasses sorts candidates by the lowest estimate of their site, which has the least noise.
func assignRoundTripClasses(candidates []*peer) {
	siteRoundTrips := map[string]time.Duration{}
	for _, candidate := range candidates {
		if lowest, found := siteRoundTrips[candidate.Site]; !found || candidate.status.RoundTrip < lowest {
			siteRoundTrips[candidate.Site] = candidate.status.RoundTrip
		}
	}
	for _, candidate := range candidates {
		candidate.rank.siteRoundTrip = siteRoundTrips[candidate.Site]
	}
	slices.SortFunc(candidates, func(a, b *peer) int { return cmp.Compare(a.rank.siteRoundTrip, b.rank.siteRoundTrip) })
	classStart := 0
	for index, candidate := range candidates {
		if candidate.rank.siteRoundTrip > candidates[classStart].rank.siteRoundTrip+roundTripTolerance {
			classStart = index
		}
		candidate.rank.siteClass = classStart
	}
}

func (m *Monitor) setReplicaCandidate(known *peer, isReplicaCandidate bool) {
	if isReplicaCandidate && !known.isReplicaCandidate {
		now := m.env.Now()
		known.nextPingAt, known.openLanesAt, known.warmAt = min(known.nextPingAt, now+replicaCandidatePingInterval), now+laneDialDelay, now+warmUpTime
		m.addNeighbor(known)
	}
	known.isReplicaCandidate = isReplicaCandidate
}
