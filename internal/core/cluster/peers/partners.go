package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// A node places segments only on its partners: a small, stable set, so that batches are large,
// TCP windows stay open and the cluster has few distinct replica sets.
const (
	// partnerRegionCount is the node's own region, two for the other copies, and a spare.
	partnerRegionCount = 4
	// partnersPerRegion exceeds partnersPerSite, so a cluster of one region still gets three sites.
	partnersPerRegion = 3
	partnersPerSite   = 2
	// roundTripTolerance is the difference below which two round trips count as equal.
	roundTripTolerance     = 8 * time.Millisecond
	partnerRefreshInterval = time.Second
)

// placementRank orders equally healthy nodes. The distances count along rings of the regions, of each
// region's nodes and of each site's nodes, from this node's own index. Every node therefore breaks
// round-trip ties in favor of a different peer, which spreads load more evenly than hashing does.
type placementRank struct {
	siteRoundTrip  time.Duration
	roundTripClass int
	regionDistance int
	siteDistance   int
	nodeDistance   int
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
	ownNodeIndex := max(0, slices.Index(members[m.self.Region], m.self))
	for regionIndex, region := range regions {
		siteMembers, siteDistances := map[string][]*peer{}, map[string]int{}
		for nodeIndex, member := range members[region] {
			distance := getRingDistance(ownNodeIndex, nodeIndex, len(members[region]))
			if lowest, found := siteDistances[member.Site]; !found || distance < lowest {
				siteDistances[member.Site] = distance
			}
			siteMembers[member.Site] = append(siteMembers[member.Site], member)
		}
		for _, member := range members[region] {
			site := siteMembers[member.Site]
			member.rank.regionDistance = getRingDistance(ownRegionIndex, regionIndex, len(regions))
			member.rank.siteDistance = siteDistances[member.Site]
			member.rank.nodeDistance = getRingDistance(ownNodeIndex, slices.Index(site, member), len(site))
		}
	}
}

func getRingDistance(from, to, size int) int { return (to + size - from%size) % size }

func (m *Monitor) invalidatePartners() { m.partnersExpireAt = 0 }

// refreshPartners selects the best few nodes of each of the nearest regions.
func (m *Monitor) refreshPartners() {
	if m.env.Now() < m.partnersExpireAt {
		return
	}
	m.partnersExpireAt = m.env.Now() + partnerRefreshInterval
	m.partners = m.partners[:0]
	regionCounts, siteCounts := map[string]int{m.self.Region: 0}, map[string]int{}
	siteLimit := partnersPerSite
	if !m.isOwnCopyPreferred() {
		siteLimit = 1 // The partners alone must span three sites.
	}
	for _, candidate := range m.rankCandidates() {
		regionCount, isRegionSelected := regionCounts[candidate.Region]
		if regionCount == partnersPerRegion || siteCounts[candidate.Site] == siteLimit ||
			!isRegionSelected && len(regionCounts) == partnerRegionCount {
			continue
		}
		regionCounts[candidate.Region]++
		siteCounts[candidate.Site]++
		m.partners = append(m.partners, candidate)
	}
	for _, known := range m.peers {
		m.setPartner(known, slices.Contains(m.partners, known))
	}
}

func (m *Monitor) isOwnCopyPreferred() bool {
	return m.getHealth(m.self) == healthy && !m.self.status.IsDiskSlow
}

// rankCandidates returns the usable nodes, best first. Those of this site only substitute for this node.
func (m *Monitor) rankCandidates() []*peer {
	candidates := slices.DeleteFunc(slices.Clone(m.peers), func(known *peer) bool {
		return known.Site == m.self.Site && m.isOwnCopyPreferred() || m.getHealth(known) == unusable
	})
	assignRoundTrips(candidates)
	slices.SortFunc(candidates, func(a, b *peer) int { return cmp.Compare(a.rank.siteRoundTrip, b.rank.siteRoundTrip) })
	classStart := 0
	for index, candidate := range candidates {
		if candidate.rank.siteRoundTrip > candidates[classStart].rank.siteRoundTrip+roundTripTolerance {
			classStart = index
		}
		candidate.rank.roundTripClass = classStart
	}
	slices.SortFunc(candidates, func(a, b *peer) int {
		return cmp.Or(
			cmp.Compare(m.getHealth(a), m.getHealth(b)),
			cmp.Compare(a.status.getCapacityDeficit(), b.status.getCapacityDeficit()),
			cmp.Compare(a.rank.roundTripClass, b.rank.roundTripClass),
			cmp.Compare(a.rank.regionDistance, b.rank.regionDistance),
			cmp.Compare(a.rank.siteDistance, b.rank.siteDistance),
			cmp.Compare(a.rank.nodeDistance, b.rank.nodeDistance))
	})
	return candidates
}

// assignRoundTrips gives each node the lowest estimate of its site, which has the least noise. A busy
// node gets that of its region's farthest site, so that the nearest site of a region does not
// receive the copies of all the nodes of another.
func assignRoundTrips(candidates []*peer) {
	siteRoundTrips, farthestRoundTrips, segmentCount := map[string]time.Duration{}, map[string]time.Duration{}, 0
	for _, candidate := range candidates {
		if lowest, found := siteRoundTrips[candidate.Site]; !found || candidate.status.RoundTrip < lowest {
			siteRoundTrips[candidate.Site] = candidate.status.RoundTrip
		}
		segmentCount += candidate.status.OpenSegmentCount
	}
	for _, candidate := range candidates {
		farthestRoundTrips[candidate.Region] = max(farthestRoundTrips[candidate.Region], siteRoundTrips[candidate.Site])
	}
	for _, candidate := range candidates {
		candidate.rank.siteRoundTrip = siteRoundTrips[candidate.Site]
		if candidate.status.OpenSegmentCount >= getBusyThreshold(segmentCount/len(candidates)) {
			candidate.rank.siteRoundTrip = farthestRoundTrips[candidate.Region]
		}
	}
}

// getBusyThreshold returns the open segment count at which a node is busy relative to referenceCount.
func getBusyThreshold(referenceCount int) int { return referenceCount*3/2 + loadMargin }

func (m *Monitor) setPartner(known *peer, isPartner bool) {
	if isPartner && !known.isPartner {
		now := m.env.Now()
		known.nextPingAt, known.openLanesAt = min(known.nextPingAt, now+partnerPingInterval), now+laneDialDelay
	}
	known.isPartner = isPartner
}
