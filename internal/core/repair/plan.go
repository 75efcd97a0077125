package repair

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// repairStep is one change of a segment's copies.
type repairStep struct {
	// targets complete and verify their copies first.
	targets []record.Replica
	// replicas is the replica set after the step.
	replicas []record.Replica
}

// isOnlyInArchive reports a final state: no later version has replicas.
func isOnlyInArchive(sealed record.Descriptor) bool {
	return sealed.Archived && len(sealed.Replicas) == 0
}

// planner chooses the next change of a segment's replica set. It has no state.
type planner struct {
	*nodeContext
	monitor *conditionMonitor
	policy  *archivePolicy
}

// planStep returns the next step that is possible now, or nil. isSatisfied reports that none is needed.
func (p *planner) planStep(audited auditedSegment) (step *repairStep, isSatisfied bool) {
	requiredCount := p.policy.countRequiredCopies(audited.Descriptor)
	if len(audited.Replicas) == requiredCount && audited.countCompleteCopies() == requiredCount && !slices.ContainsFunc(audited.Replicas, p.isInactive) {
		return p.planRegionSpread(audited)
	}
	retained := filterReplicas(audited.Replicas, func(node topology.NodeID) bool { return p.canRetainCopy(node, audited.getState(node)) })
	complete, damaged := audited.selectReplicas(retained, copyComplete), audited.selectReplicas(retained, copyDamaged)
	if !p.policy.hasReachableObject(audited.Descriptor) && audited.countCompleteCopies() == 1 && len(retained) >= requiredCount { // A last copy does not wait for UnreachableTimeout.
		retained = filterReplicas(retained, func(node topology.NodeID) bool { return p.monitor.conditions[node].presence != nodeAbsent })
	}
	switch {
	case len(complete) >= requiredCount && len(audited.Replicas) > requiredCount:
		distinct, duplicates := p.partitionByRegion(complete)
		remaining := append(distinct, duplicates...)[:requiredCount]
		return &repairStep{targets: remaining, replicas: remaining}, false
	case len(damaged) > 0:
		return &repairStep{targets: damaged, replicas: audited.Replicas}, false
	case len(retained) < requiredCount, slices.ContainsFunc(audited.Replicas, p.isInactive): // A drain does not wait for an absent replica.
		return p.planReplacement(audited, retained), false
	default:
		return nil, false
	}
}

func (p *planner) canRetainCopy(node topology.NodeID, state copyState) bool {
	switch {
	case !p.isActive(node):
		return false
	case state == copyDamaged:
		return p.node.Peers.GetStatus(node).AcceptsSegments
	default:
		return state == copyComplete || p.monitor.conditions[node].presence != nodeTimedOut
	}
}

// planReplacement adds one copy, in exchange for at most one that is not retained.
func (p *planner) planReplacement(audited auditedSegment, retained []record.Replica) *repairStep {
	target, found := p.chooseTarget(audited, retained)
	if !found {
		remaining := filterReplicas(audited.Replicas, func(node topology.NodeID) bool { return !p.env.Topology.Map().IsLost(node) })
		if complete := audited.selectReplicas(remaining, copyComplete); len(remaining) < len(audited.Replicas) && len(complete) >= record.WriteQuorum {
			return &repairStep{targets: complete, replicas: remaining}
		}
		return nil
	}
	leaving := filterReplicas(audited.Replicas, func(node topology.NodeID) bool { return !hasReplica(retained, node) })
	var replaced topology.NodeID
	if inSameSite := filterReplicas(leaving, func(node topology.NodeID) bool { return p.getNode(node).Site == target.Site }); len(inSameSite) > 0 {
		replaced = inSameSite[0].Node
	} else if len(audited.Replicas) >= record.ReplicaCount {
		replaced = slices.MinFunc(leaving, func(a, b record.Replica) int { return cmp.Compare(audited.getState(a.Node), audited.getState(b.Node)) }).Node
	}
	return p.newExchange(audited, replaced, target.ID)
}

// planRegionSpread moves one of two copies in the same region to a region without a copy.
func (p *planner) planRegionSpread(audited auditedSegment) (step *repairStep, isSatisfied bool) {
	distinct, duplicates := p.partitionByRegion(audited.Replicas)
	isInNewRegion := func(node topology.Node) bool {
		return node.State == topology.NodeActive && !p.hasRegion(distinct, node.Region)
	}
	if len(duplicates) == 0 || !slices.ContainsFunc(p.env.Topology.Map().Nodes, isInNewRegion) {
		return nil, true
	}
	if target, found := p.chooseTarget(audited, audited.Replicas); found && isInNewRegion(target) {
		return p.newExchange(audited, duplicates[0].Node, target.ID), false
	}
	return nil, false
}

func (p *planner) newExchange(audited auditedSegment, replaced, target topology.NodeID) *repairStep {
	added := record.Replica{Node: target, Boot: p.node.Peers.GetStatus(target).Boot}
	remaining := filterReplicas(audited.Replicas, func(node topology.NodeID) bool { return node != replaced })
	return &repairStep{targets: []record.Replica{added}, replicas: append(remaining, added)}
}

// chooseTarget returns a node outside the sites of retained, preferably in another region and with
// a fast disk. Rendezvous hashing spreads the load, and makes a retry continue the same copy.
func (p *planner) chooseTarget(audited auditedSegment, retained []record.Replica) (target topology.Node, found bool) {
	var bestScore []byte
	needsSpareSpace := p.getPriority(audited) > priorityOneRegion
	for _, node := range p.env.Topology.Map().Nodes {
		status := p.node.Peers.GetStatus(node.ID)
		isUsable := node.State == topology.NodeActive && status.IsReachable && status.AcceptsSegments && !status.IsDraining
		if storage, _ := p.node.Peers.GetStorageState(node.ID); storage.LacksSpareSpace && needsSpareSpace {
			continue
		}
		isInSite := func(replica record.Replica) bool { return p.getNode(replica.Node).Site == node.Site }
		if !isUsable || hasReplica(audited.Replicas, node.ID) || slices.ContainsFunc(retained, isInSite) {
			continue
		}
		var rank byte
		if !p.hasRegion(retained, node.Region) {
			rank += 2
		}
		if !status.IsDiskSlow {
			rank++
		}
		hash := sha256.Sum256([]byte(audited.getKey().String() + " " + string(node.ID)))
		if score := append([]byte{rank}, hash[:]...); bytes.Compare(score, bestScore) > 0 {
			target, bestScore = node, score
		}
	}
	return target, bestScore != nil
}

func hasReplica(replicas []record.Replica, node topology.NodeID) bool {
	return slices.ContainsFunc(replicas, func(replica record.Replica) bool { return replica.Node == node })
}

func filterReplicas(replicas []record.Replica, isSelected func(topology.NodeID) bool) []record.Replica {
	return slices.DeleteFunc(slices.Clone(replicas), func(replica record.Replica) bool { return !isSelected(replica.Node) })
}
