package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/membership"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

const (
	// maxMembershipChanges keeps the cluster, and so the cost of its heartbeats, small.
	maxMembershipChanges = 4
	maxOperatorDelay     = time.Second
	// overrideDelay is how long the operator waits for catch-ups, audits and repairs after a refusal.
	overrideDelay = 10 * time.Second
)

func (f *injector) traceResult(err error) { f.Tracef("operator: membership command error=%v", err) }

func (f *injector) admitMembershipChange() bool {
	f.membershipChangeCount++
	return f.membershipChangeCount <= maxMembershipChanges
}

func (f *injector) growCluster(*world.Node) {
	isAdmitted := f.admitMembershipChange()
	if isAdmitted {
		f.addNode(f.Random.IntN(f.scenario.siteCount + 2))
	}
}

func (f *injector) addNode(siteIndex int) {
	description := f.scenario.describeNode(siteIndex, len(f.Nodes))
	node := f.AddNode(description, f.config.Map)
	f.scheduleReversal(func() { f.startNode(node) })
	f.repeatCommand(
		func(current *topology.Map) bool { _, found := current.FindNode(node.ID); return found },
		func(service *membership.Service) { service.AddNodes([]topology.Node{description}, f.traceResult) })
}

// drainNode drains a node, and later removes it, makes it active again, or leaves it.
func (f *injector) drainNode(node *world.Node) {
	isAdmitted := f.admitMembershipChange()
	if !isAdmitted {
		return
	}
	ids := []topology.NodeID{node.ID}
	f.retireNode(node)
	f.sendCommand(func(service *membership.Service) { service.DrainNodes(ids, f.traceResult) })
	followUp := drawElement(f.Random, (*membership.Service).RemoveNodes, (*membership.Service).RemoveNodes, (*membership.Service).UndrainNodes)
	f.scheduleReversal(func() { f.sendCommand(func(service *membership.Service) { followUp(service, ids, f.traceResult) }) })
}

// loseNodes destroys nodes of the site that may lose data, and declares them lost.
func (f *injector) loseNodes(preferred *world.Node) {
	isAdmitted := f.admitMembershipChange()
	if !isAdmitted {
		return
	}
	for _, node := range f.selectLossyNodes(preferred) {
		if _, isMember := f.oracle.GetLatestMap().FindNode(node.ID); !isMember {
			continue
		}
		f.loseNode(node)
		f.retireNode(node)
		f.scheduleReversal(func() {
			var refusedAt time.Duration
			var waivers membership.Waivers
			f.repeatCommand(
				func(current *topology.Map) bool { return current.IsLost(node.ID) },
				func(service *membership.Service) {
					service.DeclareLost([]topology.NodeID{node.ID}, waivers, func(err error) {
						f.traceResult(err)
						if refusal, hasObstacles := errors.AsType[*membership.ObstacleError](err); f.isStopped && hasObstacles {
							refusedAt = cmp.Or(refusedAt, f.Now())
							if f.Now() >= refusedAt+overrideDelay && f.admitOverride(node) {
								waivers = append(waivers, slices.DeleteFunc(refusal.Obstacles, isKnownLoss)...)
							}
						}
					})
				})
		})
	}
}

// isKnownLoss holds for the obstacles that no fault within one site may cause, and that the operator never waives.
func isKnownLoss(obstacle membership.Obstacle) bool {
	return obstacle.Kind == membership.ObstacleLastCopies || obstacle.Kind == membership.ObstacleSites
}

// admitOverride reports whether the operator may override the refused declaration of lost. That takes a fault in
// another site whose repair or audit cannot end without the declaration. Any other lasting refusal violates
// progress. The oracle allows no loss in either case.
func (f *injector) admitOverride(lost *world.Node) bool {
	if !f.isBlockedByDestroyedNode() {
		return false
	}
	for _, node := range f.Nodes {
		switch member, _ := f.oracle.GetLatestMap().FindNode(node.ID); {
		case node.Site == lost.Site:
			continue
		case member.IsUnrepaired():
			f.oracle.Counters["overrides_for_unrepaired_site"]++
		case !node.IsRunning():
			continue
		case f.damagedDisks[node] && f.GetEngine(node).Lease.MayLackData():
			f.oracle.Counters["overrides_for_unrestored_disk"]++
		case !f.GetEngine(node).Repair.DescribeDisk().IsConfirmed:
			f.oracle.Counters["overrides_for_unconfirmed_disk"]++
		default:
			continue
		}
		return true
	}
	return false
}

// isBlockedByDestroyedNode reports whether a shard move, a catch-up or the recovery of an open segment may await such a node.
func (f *injector) isBlockedByDestroyedNode() bool {
	for _, shard := range f.oracle.GetLatestMap().Shards {
		if shard.Move != nil && slices.ContainsFunc(shard.Move.From.Members, func(id topology.NodeID) bool { return f.isDestroyed(f.GetNode(id)) }) {
			return true
		}
	}
	isDestroyed := func(replica record.Replica) bool { return f.isDestroyed(f.GetNode(replica.Node)) }
	return slices.ContainsFunc(f.Nodes, func(node *world.Node) bool {
		return node.IsRunning() && (!f.isCaughtUp(node) || slices.ContainsFunc(f.oracle.ListLogs(), func(stream *oracle.Stream) bool {
			open := f.GetEngine(node).Lease.GetLocalRecord(stream.Name).Open
			return open != nil && slices.ContainsFunc(open.Replicas, isDestroyed)
		}))
	})
}

// checkLossReports fails if a node that has caught up reports missing data, although no fault has damaged its
// disk. Such a report makes the cluster refuse the declaration of another site.
func (f *injector) checkLossReports() {
	for _, node := range f.selectNodes(f.isCaughtUp) {
		if !f.damagedDisks[node] && f.GetEngine(node).Lease.MayLackData() {
			oracle.Failf(oracle.Progress, "node %s reports that it may lack data, but its disk has lost nothing", node.ID)
		}
	}
}

// retireNode adds a node in a new site if the cluster would have too few sites without node.
func (f *injector) retireNode(node *world.Node) {
	f.retiredNodes = append(f.retiredNodes, node)
	sites := map[string]bool{}
	for _, other := range f.Nodes {
		if !slices.Contains(f.retiredNodes, other) {
			sites[other.Site] = true
		}
	}
	if len(sites) < topology.MinSiteCount {
		f.addNode(len(f.Nodes) + 2)
	}
}

func (f *injector) sendCommand(command func(*membership.Service)) {
	f.runOnEngine(drawElement(f.Random, f.Nodes...), func(e *engine.Engine) { command(e.Membership) })
}

// repeatCommand acts as an operator who repeats an idempotent command until every node shows its
// effect, and no disk can lose that any more.
func (f *injector) repeatCommand(hasEffect func(*topology.Map) bool, command func(*membership.Service)) {
	f.checkLossReports()
	lacksEffect := slices.ContainsFunc(f.Nodes, func(node *world.Node) bool { return node.IsRunning() && !hasEffect(node.Env.Topology.Map()) })
	if lacksEffect {
		f.sendCommand(command)
	}
	if lacksEffect || len(f.reversals) > 0 || !f.isStopped {
		f.pendingCommandCount++
		f.AfterFunc(f.DrawDuration(maxOperatorDelay), func() {
			f.pendingCommandCount--
			f.repeatCommand(hasEffect, command)
		})
	}
}

// checkMembership returns an error unless node has the latest map, and no change is unfinished.
func (c *Cluster) checkMembership(node *world.Node) error {
	current := node.Env.Topology.Map()
	if latest := c.oracle.GetLatestMap(); current.Version != latest.Version {
		return fmt.Errorf("node %s has map version %d, expected %d", node.ID, current.Version, latest.Version)
	}
	for _, member := range current.Nodes {
		if member.IsLeaving && member.State == topology.NodeDraining {
			return fmt.Errorf("node %s has not been removed", member.ID)
		}
	}
	for index, planned := range current.PlanGroups() {
		if shard := current.Shards[index]; shard.Move != nil || !slices.Equal(shard.Group.Members, planned) {
			return fmt.Errorf("shard %d has members %v and move %v, expected members %v", index, shard.Group.Members, shard.Move, planned)
		}
	}
	return nil
}
