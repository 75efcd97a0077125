package standby

import "time"

const (
	// gapLifetime is how long a silence that has ended delays the next suspicion of its region.
	gapLifetime = 30 * time.Second
	// rateWindowTicks is one second.
	rateWindowTicks = uint64(time.Second / tickInterval)
)

// watchedRegion is another region than this node's. Its hosts stall independently, so its silence shows a failure
// sooner than that of one owner. The client's own timeout still decides. See journal/region-silence.md.
type watchedRegion struct {
	deliveryCount uint64
	// rate is that of the last tick, and meanRate its moving average. Both are in messages per second.
	rate, meanRate uint64
	// silentTicks counts the ticks without a message from any of its nodes, in which the other regions kept half their mean rate.
	silentTicks int
	// maxGapTicks is the highest silentTicks that a message has ended. It applies until gapExpiresAt.
	maxGapTicks  int
	gapExpiresAt time.Duration
}

func (r watchedRegion) isSuspected() bool { return r.silentTicks > r.maxGapTicks }

func (r *watchedRegion) endSilence(now time.Duration) {
	if r.silentTicks >= r.maxGapTicks || now >= r.gapExpiresAt {
		r.maxGapTicks, r.gapExpiresAt = r.silentTicks, now+gapLifetime
	}
	r.silentTicks = 0
}

// checkRegions counts the silence of the regions with owners in two sites. Others need not send a message in each tick.
func (s *Service) checkRegions() {
	if s.owners.Len() == 0 {
		clear(s.regions)
		return
	}
	counts, totalRate, totalMeanRate := s.countRegionDeliveries(), uint64(0), uint64(0)
	for name, count := range counts {
		region, found := s.regions[name]
		if found && count >= region.deliveryCount { // The count falls when a node leaves the map.
			region.rate = rateWindowTicks * (count - region.deliveryCount)
			region.meanRate = (region.meanRate*(rateWindowTicks-1) + region.rate) / rateWindowTicks
		}
		region.deliveryCount, totalRate, totalMeanRate = count, totalRate+region.rate, totalMeanRate+region.meanRate
		s.regions[name] = region
	}
	for name := range counts {
		region := s.regions[name]
		if region.rate > 0 || !s.hasOwnersInTwoSites(name) {
			region.endSilence(s.env.Now())
		} else if 2*totalRate > totalMeanRate-region.meanRate && !s.Peers.IsShortageGeneral() {
			region.silentTicks++
		}
		s.regions[name] = region
	}
}

// countRegionDeliveries sums Router.CountDeliveries for each other region.
func (s *Service) countRegionDeliveries() map[string]uint64 {
	counts := map[string]uint64{}
	for _, node := range s.env.Topology.Map().Nodes {
		counts[node.Region] += s.env.Router.CountDeliveries(node.ID)
	}
	delete(counts, s.getNode(s.env.Self).Region)
	return counts
}

func (s *Service) hasOwnersInTwoSites(region string) bool {
	site := ""
	for id := range s.owners.All() {
		if node := s.getNode(id); node.Region == region && site == "" {
			site = node.Site
		} else if node.Region == region && node.Site != site {
			return true
		}
	}
	return false
}
