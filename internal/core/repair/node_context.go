package repair

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// nodeContext is what every role of a Service uses. Its methods keep no state.
type nodeContext struct {
	env     *env.Env
	node    Dependencies
	options Options
}

func (n *nodeContext) getNode(id topology.NodeID) topology.Node {
	node, _ := n.env.Topology.Map().FindNode(id)
	return node
}

// isActive also holds for a node that this node's map does not have yet.
func (n *nodeContext) isActive(id topology.NodeID) bool {
	return n.getNode(id).State == topology.NodeActive
}

func (n *nodeContext) isInactive(replica record.Replica) bool { return !n.isActive(replica.Node) }

func (n *nodeContext) isUnreachable(replica record.Replica) bool {
	return !n.node.Peers.GetStatus(replica.Node).IsReachable
}

// isInterrupted reports that the boot that replica names is not reachable.
func (n *nodeContext) isInterrupted(replica record.Replica) bool {
	status := n.node.Peers.GetStatus(replica.Node)
	return !status.IsReachable || status.Boot != replica.Boot
}

func (n *nodeContext) listReachableNodes() (nodes []topology.NodeID) {
	for _, node := range n.env.Topology.Map().Nodes {
		if n.node.Peers.GetStatus(node.ID).IsReachable {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// mayBeAbandoned reports an open segment with an unreachable owner, or with a restarted replica,
// which no longer tracks the lease.
func (n *nodeContext) mayBeAbandoned(open *record.Descriptor) bool {
	hasRestarted := func(replica record.Replica) bool {
		status := n.node.Peers.GetStatus(replica.Node)
		return status.IsReachable && status.Boot != replica.Boot
	}
	return open != nil && (!n.node.Peers.GetStatus(open.Owner).IsReachable || slices.ContainsFunc(open.Replicas, hasRestarted))
}

// partitionByRegion separates the first replica of each region from the others.
func (n *nodeContext) partitionByRegion(replicas []record.Replica) (distinct, duplicates []record.Replica) {
	for _, replica := range replicas {
		if n.hasRegion(distinct, n.getNode(replica.Node).Region) {
			duplicates = append(duplicates, replica)
		} else {
			distinct = append(distinct, replica)
		}
	}
	return distinct, duplicates
}

func (n *nodeContext) hasRegion(replicas []record.Replica, region string) bool {
	return slices.ContainsFunc(replicas, func(replica record.Replica) bool { return n.getNode(replica.Node).Region == region })
}

// lacksRegionSpread reports that replicas are all in one region, and that the cluster has another.
func (n *nodeContext) lacksRegionSpread(replicas []record.Replica) bool {
	distinct, _ := n.partitionByRegion(replicas)
	return len(distinct) == 1 && slices.ContainsFunc(n.env.Topology.Map().Nodes, func(node topology.Node) bool {
		return node.State == topology.NodeActive && !n.hasRegion(distinct, node.Region)
	})
}

func (n *nodeContext) isRecent(sealed record.Descriptor) bool {
	return n.getSealAge(sealed).Abs() < routineRepairFactor*n.options.AuditDelay
}

func (n *nodeContext) getSealAge(sealed record.Descriptor) time.Duration {
	return n.env.WallTime().Sub(time.UnixMilli(sealed.SealedAt))
}
