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

// planStep returns the next step that is possible now, or nil. isSatisfied reports that none is needed.
func (s *Service) planStep(audited auditedSegment) (step *repairStep, isSatisfied bool) {
	requiredCount := s.countRequiredCopies(audited.Descriptor)
	if len(audited.Replicas) == requiredCount && audited.countCompleteCopies() == requiredCount && !slices.ContainsFunc(audited.Replicas, s.isInactive) {
		return s.planRegionSpread(audited)
	}
	retained := filterReplicas(audited.Replicas, func(node topology.NodeID) bool { return s.canRetainCopy(node, audited.getState(node)) })
	complete, damaged := audited.selectReplicas(retained, copyComplete), audited.selectReplicas(retained, copyDamaged)
	if !s.mayBeInOwnArchive(audited.Descriptor) && audited.countCompleteCopies() == 1 && len(retained) >= requiredCount { // A last copy does not wait for UnreachableTimeout.
		retained = filterReplicas(retained, func(node topology.NodeID) bool { return s.conditions[node].presence != nodeAbsent })
	}
	switch {
	case len(complete) >= requiredCount && len(audited.Replicas) > requiredCount:
		distinct, duplicates := s.partitionByRegion(complete)
		remaining := append(distinct, duplicates...)[:requiredCount]
		return &repairStep{targets: remaining, replicas: remaining}, false
	case len(damaged) > 0:
		return &repairStep{targets: damaged, replicas: audited.Replicas}, false
	case len(retained) < requiredCount, slices.ContainsFunc(audited.Replicas, s.isInactive): // A drain does not wait for an absent replica.
		return s.planReplacement(audited, retained), false
	default:
		return nil, false
	}
}

func (s *Service) canRetainCopy(node topology.NodeID, state copyState) bool {
	switch {
	case !s.isActive(node):
		return false
	case state == copyDamaged:
		return s.node.Peers.GetStatus(node).AcceptsSegments
	default:
		return state == copyComplete || s.conditions[node].presence != nodeTimedOut
	}
}

// planReplacement adds one copy, in exchange for at most one that is not retained.
func (s *Service) planReplacement(audited auditedSegment, retained []record.Replica) *repairStep {
	target, found := s.chooseTarget(audited, retained)
	if !found {
		remaining := filterReplicas(audited.Replicas, func(node topology.NodeID) bool { return !s.env.Topology.Map().IsLost(node) })
		if complete := audited.selectReplicas(remaining, copyComplete); len(remaining) < len(audited.Replicas) && len(complete) >= record.WriteQuorum {
			return &repairStep{targets: complete, replicas: remaining}
		}
		return nil
	}
	leaving := filterReplicas(audited.Replicas, func(node topology.NodeID) bool { return !hasReplica(retained, node) })
	var replaced topology.NodeID
	if inSameSite := filterReplicas(leaving, func(node topology.NodeID) bool { return s.getNode(node).Site == target.Site }); len(inSameSite) > 0 {
		replaced = inSameSite[0].Node
	} else if len(audited.Replicas) >= record.ReplicaCount {
		replaced = slices.MinFunc(leaving, func(a, b record.Replica) int { return cmp.Compare(audited.getState(a.Node), audited.getState(b.Node)) }).Node
	}
	return s.newExchange(audited, replaced, target.ID)
}

// planRegionSpread moves one of two copies in the same region to a region without a copy.
func (s *Service) planRegionSpread(audited auditedSegment) (step *repairStep, isSatisfied bool) {
	distinct, duplicates := s.partitionByRegion(audited.Replicas)
	isInNewRegion := func(node topology.Node) bool {
		return node.State == topology.NodeActive && !s.hasRegion(distinct, node.Region)
	}
	if len(duplicates) == 0 || !slices.ContainsFunc(s.env.Topology.Map().Nodes, isInNewRegion) {
		return nil, true
	}
	if target, found := s.chooseTarget(audited, audited.Replicas); found && isInNewRegion(target) {
		return s.newExchange(audited, duplicates[0].Node, target.ID), false
	}
	return nil, false
}

func (s *Service) newExchange(audited auditedSegment, replaced, target topology.NodeID) *repairStep {
	added := record.Replica{Node: target, Boot: s.node.Peers.GetStatus(target).Boot}
	remaining := filterReplicas(audited.Replicas, func(node topology.NodeID) bool { return node != replaced })
	return &repairStep{targets: []record.Replica{added}, replicas: append(remaining, added)}
}

// chooseTarget returns a node outside the sites of retained, preferably in another region and with
// a fast disk. Rendezvous hashing spreads the load, and makes a retry continue the same copy.
func (s *Service) chooseTarget(audited auditedSegment, retained []record.Replica) (target topology.Node, found bool) {
	var bestScore []byte
	needsSpareSpace := s.getPriority(audited) > priorityOneRegion
	for _, node := range s.env.Topology.Map().Nodes {
		status := s.node.Peers.GetStatus(node.ID)
		isUsable := node.State == topology.NodeActive && status.IsReachable && status.AcceptsSegments && !status.IsDraining
		if storage, _ := s.node.Peers.GetStorageState(node.ID); storage.LacksSpareSpace && needsSpareSpace {
			continue
		}
		isInSite := func(replica record.Replica) bool { return s.getNode(replica.Node).Site == node.Site }
		if !isUsable || hasReplica(audited.Replicas, node.ID) || slices.ContainsFunc(retained, isInSite) {
			continue
		}
		var rank byte
		if !s.hasRegion(retained, node.Region) {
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

// partitionByRegion separates the first replica of each region from the others.
func (s *Service) partitionByRegion(replicas []record.Replica) (distinct, duplicates []record.Replica) {
	for _, replica := range replicas {
		if s.hasRegion(distinct, s.getNode(replica.Node).Region) {
			duplicates = append(duplicates, replica)
		} else {
			distinct = append(distinct, replica)
		}
	}
	return distinct, duplicates
}

func (s *Service) hasRegion(replicas []record.Replica, region string) bool {
	return slices.ContainsFunc(replicas, func(replica record.Replica) bool { return s.getNode(replica.Node).Region == region })
}

func (s *Service) getNode(id topology.NodeID) topology.Node {
	node, _ := s.env.Topology.Map().FindNode(id)
	return node
}

// isActive also holds for a node that this node's map does not have yet.
func (s *Service) isActive(id topology.NodeID) bool {
	return s.getNode(id).State == topology.NodeActive
}

func (s *Service) isInactive(replica record.Replica) bool { return !s.isActive(replica.Node) }

func hasReplica(replicas []record.Replica, node topology.NodeID) bool {
	return slices.ContainsFunc(replicas, func(replica record.Replica) bool { return replica.Node == node })
}

func filterReplicas(replicas []record.Replica, isSelected func(topology.NodeID) bool) []record.Replica {
	return slices.DeleteFunc(slices.Clone(replicas), func(replica record.Replica) bool { return !isSelected(replica.Node) })
}
