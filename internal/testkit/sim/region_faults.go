package sim

import (
	"fmt"
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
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
	otherRegions := s.listActiveRegions()
	delete(otherRegions, region)
	isInside := func(id topology.NodeID) bool { return s.GetNode(id).Region == region }
	return len(otherRegions) >= 2 && !slices.ContainsFunc(s.oracle.GetLatestMap().Shards, func(shard topology.Shard) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(shard.Group.Members), isInside)) <= len(shard.Group.Members)
	})
}

func (s *simulation) listActiveRegions() map[string]bool {
	regions := map[string]bool{}
	for _, member := range s.oracle.GetLatestMap().Nodes {
		if member.State == topology.NodeActive && !s.isDestroyed(s.GetNode(member.ID)) { // No new map records the loss of a node without shards.
			regions[member.Region] = true
		}
	}
	return regions
}

// checkRegionSpread returns an error unless, as far as the cluster has that many, the stream's open
// segment spans three regions, and each sealed one two.
func (s *simulation) checkRegionSpread(stream *streamWorkload) error {
	regionCount := len(s.listActiveRegions())
	if open := stream.GetRecord().Open; open != nil && s.oracle.CountRegions(open) < min(regionCount, record.ReplicaCount) {
		return fmt.Errorf("open segment %v has replicas %v, although %d regions are active", open.ID, open.Replicas, regionCount)
	}
	return stream.CheckSealedRegions(min(regionCount, 2))
}
