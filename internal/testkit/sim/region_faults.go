package sim

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func (c *Cluster) listRegionNodes(region string) []*world.Node {
	return c.selectNodes(func(node *world.Node) bool { return node.Region == region })
}

// failRegion crashes or isolates all nodes of a region, which return together.
func (f *injector) failRegion(node *world.Node) {
	inside := f.listRegionNodes(node.Region)
	if f.DrawBool(0.5) {
		f.blockLinks(inside, f.selectNodes(func(other *world.Node) bool { return other.Region != node.Region }))
		return
	}
	duration := f.drawFaultDuration()
	for _, member := range inside {
		if member.IsRunning() {
			f.crashNode(member)
			f.scheduleReversalAfter(duration, func() { f.startNode(member) })
		}
	}
}

// drawOutage returns the nodes of a region if the promises hold without it, and otherwise those of a site.
func (s *simulation) drawOutage() []*world.Node {
	node := s.drawClientNode()
	if s.toleratesLossOfRegion(node.Region) {
		if len(s.listRegionNodes(node.Region)) > len(s.listSiteNodes(node.Site)) {
			s.oracle.Counters["final_region_outages"]++
		}
		return s.listRegionNodes(node.Region)
	}
	return s.listSiteNodes(node.Site)
}

// toleratesLossOfRegion reports whether two other regions are active, and hold a majority of each group.
func (s *simulation) toleratesLossOfRegion(region string) bool {
	latest, otherRegions := s.oracle.GetLatestMap(), map[string]bool{}
	for _, member := range latest.Nodes {
		if member.Region != region && member.State == topology.NodeActive {
			otherRegions[member.Region] = true
		}
	}
	isInside := func(id topology.NodeID) bool { return s.GetNode(id).Region == region }
	return len(otherRegions) >= 2 && !slices.ContainsFunc(latest.Shards, func(shard topology.Shard) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(shard.Group.Members), isInside)) <= len(shard.Group.Members)
	})
}
