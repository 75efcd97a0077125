package lease

import (
	"fmt"
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/protocol"
)

// minEpochGap separates the epochs before and after a loss of records if the clock is behind.
const minEpochGap = 1 << 30

// A member is intact unless its store is younger than its group and has not caught up there. Without
// an intact majority a chosen value may be on no member, so the group must not answer that a register
// is absent. That includes erased nodes that know only the initial map.

// isOlderThanGroup is also true during a move, when the old group still has the shard's state.
func (s *Service) isOlderThanGroup(self *member) bool {
	return s.local.FirstGeneration != 0 && s.local.FirstGeneration <= self.Generation ||
		!self.isRetired && s.chosenMap.Shards[self.shardIndex].Move != nil
}

// recordStoreAge follows an exchange with the majority of a group, which would have sent a later map.
func (s *Service) recordStoreAge() {
	if s.local.FirstGeneration == 0 {
		s.local.FirstGeneration = s.chosenMap.Version + 1
		s.saveMap()
	}
}

func (r *report) isIntact() bool { return r.HasHistory || r.IsOlderThanGroup }

// hasIntactMajority considers this node, and the sources for which isCounted holds.
func (s *Service) hasIntactMajority(catchUp *transfer, isCounted func(*source) bool) bool {
	intactCount := catchUp.countSources(func(peer *source) bool { return isCounted(peer) && peer.report.isIntact() })
	if self := s.findMember(catchUp.getID()); self.HasHistory || s.isOlderThanGroup(self) {
		intactCount++
	}
	return intactCount >= catchUp.CountMajority()
}

func (s *Service) lacksIntactMajority(self *member) bool {
	return !self.isCaughtUp && s.hasAllPeers(self.catchUp, (*source).hasReport) && !s.hasEnoughPeers(self.catchUp, (*source).hasReport)
}

// hasMissedHandover reports whether self lacks the handover marker although the move to its group has finished.
func (s *Service) hasMissedHandover(self *member) bool {
	return self != nil && self.HasHistory && !self.HasHandover && (self.isRetired || s.chosenMap.Shards[self.shardIndex].Move == nil)
}

// isMarkerLost reports whether no member is left from which self could inherit the handover marker. A majority
// had it when the move finished, and a catch-up copies it, so that majority has lost its registers.
func (s *Service) isMarkerLost(self *member) bool {
	return self.isCaughtUp && s.hasMissedHandover(self) && self.inheritance != nil &&
		s.hasAllPeers(self.inheritance, func(peer *source) bool { return peer.lacksMarker })
}

// hasMajorityAcceptedLoss requires this node and a majority, so that one stale bootstrap file does not
// suffice, and every quorum has a member that promises no epoch of a lost record.
func (s *Service) hasMajorityAcceptedLoss(inheritance *transfer) bool {
	acceptedCount := inheritance.countSources(func(peer *source) bool { return peer.hasAcceptedLoss && !s.isLost(peer.node) })
	return s.hasAcceptedLoss && acceptedCount+1 >= inheritance.CountMajority()
}

// acceptMarkerLoss applies a bootstrap file to a store that counts as intact already, as after an
// earlier bootstrap whose boot ended before the other members had replied.
func (s *Service) acceptMarkerLoss() {
	lacksMarker := func(shard localShard) bool {
		return s.hasMissedHandover(shard.current) || s.hasMissedHandover(shard.previous)
	}
	if !s.hasAcceptedLoss && slices.ContainsFunc(s.shards, lacksMarker) {
		s.hasAcceptedLoss = true
		s.excludeLostEpochs()
		s.saveMap()
	}
}

func (s *Service) countLostShards() (count int) {
	for _, shard := range s.shards {
		for _, self := range shard.listMembers() {
			if self != nil && (s.lacksIntactMajority(self) || s.isMarkerLost(self)) {
				count++
				break
			}
		}
	}
	return count
}

// DescribeLostShards explains a Status.LostShardCount, as a predicate of the node's name.
func DescribeLostShards(count int) string {
	return fmt.Sprintf("does not vote in %d shards, whose records may be lost: most of their acceptors are lost or started on an empty disk "+
		`without a bootstrap file; see "Lost records" in docs/operations.md`, count)
}

func (s *Service) reportLostShards() {
	count := s.countLostShards()
	if count > 0 && count != s.reportedLostShardCount {
		s.env.Logger.Error("this node " + DescribeLostShards(count))
	}
	s.reportedLostShardCount = count
	s.env.Metrics.Set(lostShardsMetric, float64(count))
}

// AcceptDataLoss makes this node count as intact in all its groups, whatever it has lost.
func (s *Service) AcceptDataLoss() {
	s.isBootstrapping, s.local.IsUnregistered, s.local.FirstGeneration = false, false, 1
	s.hasAcceptedLoss = true
	s.excludeLostEpochs()
	s.saveMap()
}

// mayLackVotes is false for the store of a new cluster, and for one that an earlier release wrote.
func (l localState) mayLackVotes() bool {
	return l.FirstGeneration > 1 || l.FirstGeneration == 0 && (l.HasLostDisk || l.IsUnregistered)
}

// excludeLostEpochs keeps a stream whose record was lost from repeating a segment ID, under which disks and the
// archive still hold chunks. No node knows the lost epochs, but a clock counts faster than takeovers do.
func (s *Service) excludeLostEpochs() {
	s.local.MinEpoch = max(s.local.MinEpoch+minEpochGap, protocol.Epoch(max(s.env.WallTime().UnixMilli(), 0)))
}

// ExcludeLostEpochs precedes a declaration that may lose records. The raised minimum spreads with that declaration.
func (s *Service) ExcludeLostEpochs() {
	s.excludeLostEpochs()
	s.saveMap()
}

// GetMinEpoch returns the least epoch that this node promises for a record. It rises whenever records may have been lost.
func (s *Service) GetMinEpoch() protocol.Epoch { return s.local.MinEpoch }

// ReportEarlierBoot says that a peer knows of an earlier boot of this node. If this one started empty,
// the disk was lost, whatever env.Env.CanBootstrap says.
func (s *Service) ReportEarlierBoot() {
	if s.mayBeFirstBoot {
		s.mayBeFirstBoot = false
		s.ReportDataLoss()
	}
}

// ReportDataLoss makes MayLackData true until MarkRestored, in later boots too.
func (s *Service) ReportDataLoss() {
	if !s.local.HasLostDisk {
		s.local.HasLostDisk = true
		s.saveMap()
	}
}

// revokeBootstrap follows the evidence that this node has registered an incarnation on another disk, as
// when a replacement machine is installed with a stale bootstrap file.
func (s *Service) revokeBootstrap() {
	if !s.mayBeFirstBoot && !s.local.IsUnregistered && !s.isBootstrapping {
		return // An earlier boot on this disk may have registered it.
	}
	if s.isBootstrapping {
		s.local.FirstGeneration = 0
	}
	s.mayBeFirstBoot, s.isBootstrapping, s.local.IsUnregistered, s.local.HasLostDisk = false, false, false, true
	s.saveMap()
}

// MayLackData reports whether this node's disk may be a replacement that is not restored yet.
func (s *Service) MayLackData() bool {
	return s.local.HasLostDisk || slices.ContainsFunc(s.shards, func(shard localShard) bool {
		self := shard.current
		if self == nil || self.HasHistory {
			return false
		}
		isUnverified := s.isBootstrapping && self.catchUp.incarnation == 0 && self.catchUp.countSources((*source).hasReport) == 0
		return isUnverified || !s.isOlderThanGroup(self)
	})
}

// MarkRestored says that this node has all its copies of segments.
func (s *Service) MarkRestored() {
	if s.local.HasLostDisk && s.GetStatus().IsCaughtUp {
		s.local.HasLostDisk = false
		s.saveMap()
	}
}

// PendingLoss is a declaration of lost nodes that its coordinator is checking, and may have applied.
type PendingLoss struct {
	ID          uint64            `cbor:"1,keyasint"`
	Coordinator topology.NodeID   `cbor:"2,keyasint"`
	Nodes       []topology.NodeID `cbor:"3,keyasint"`
}

// ListPendingLosses returns the argument of the last SetPendingLosses. The caller must not modify it.
func (s *Service) ListPendingLosses() []PendingLoss { return s.local.PendingLosses }

// SetPendingLosses stores losses, after the declarations that this node has merged so far.
func (s *Service) SetPendingLosses(losses []PendingLoss) {
	s.local.PendingLosses = losses
	s.saveMap()
}
