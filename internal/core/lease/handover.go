package lease

import (
	"slices"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// acquireHandover gets the handover marker for a caught-up member that lacks it.
func (s *Service) acquireHandover(self *member) {
	self.inheritance.cancel()
	if self.HasHandover {
		return
	}
	if move := s.chosenMap.Shards[self.shardIndex].Move; move != nil && !self.isRetired && !s.hasLostMajority(move.From) {
		s.startHandover(self, move)
		return
	}
	// The move has finished, so a majority of the group has the marker. An old
	// group loses its majority only after that, but possibly before any survivor can confirm the map
	// that says so: confirming it may need this member's vote.
	s.startInheritance(self)
}

// startInheritance merges one member that has the marker, and therefore the state of the old group.
func (s *Service) startInheritance(self *member) {
	inheritance := s.startTransfer(self.group, false)
	self.inheritance = inheritance
	inheritance.onReport = func(peer *source, received *report, boot topology.BootID, _ int) {
		peer.lacksMarker, peer.hasAcceptedLoss = received.IsCaughtUp && !received.HasHandover, received.HasAcceptedLoss
		if peer.lacksReport() && received.HasHandover { // Shard move: inherit only from a member with the marker.
			peer.setReport(received, boot)
		}
	}
	inheritance.advance = func() {
		if index := slices.IndexFunc(inheritance.sources, func(peer *source) bool { return peer.isMerged }); index >= 0 {
			inheritance.isDone = true
			self.copyMarker(inheritance.sources[index].report)
			s.saveMember(self)
		} else if s.isMarkerLost(self) && s.hasMajorityAcceptedLoss(inheritance) {
			inheritance.isDone, self.HasHandover = true, true
			s.saveMember(self)
		}
	}
}

func (s *Service) hasLostMajority(acceptors topology.Group) bool {
	return len(slices.DeleteFunc(slices.Clone(acceptors.Members), s.isLost)) < acceptors.CountMajority()
}

func (s *Service) startHandover(self *member, move *topology.Move) {
	previous := group{move.From, self.shardIndex}
	handover := s.startTransfer(previous, true)
	s.shards[self.shardIndex].handover.cancel()
	s.shards[self.shardIndex].handover = handover
	var known incarnations
	handover.needsReport = func(peer *source) bool { return !peer.isMerged }
	handover.onReport = func(peer *source, received *report, boot topology.BootID, _ int) {
		hasFinalState := received.IsCaughtUp && received.HasHandover &&
			received.IsRetired // Shard move: the old member has applied the new map.
		peer.reachableUntil = s.env.Now() + syncNoticeLifetime
		if !hasFinalState || peer.hasReport() {
			return
		}
		peer.setReport(received, boot)
		known.merge(received.Incarnations)
		for _, counted := range handover.sources {
			isSuperseded := counted.hasReport() && s.checkSuperseded(previous, counted.memberIndex, counted.report.Incarnations, known) // L6: handover.
			if isSuperseded {
				counted.setReport(nil, 0)
			}
		}
	}
	handover.advance = func() {
		if handover.countMerged() >= previous.CountMajority() { // Shard move: merge a majority of the old group.
			handover.isDone, self.HasHandover = true, true
			self.admitDisks(move, handover, known)
			s.saveMember(self)
			s.env.Metrics.Add(handoversMetric, 1)
		}
	}
}

// isHandoverProgressing reports whether a handover awaits only pages, from a majority that still replies.
func (s *Service) isHandoverProgressing(shardIndex int) bool {
	handover := s.shards[shardIndex].handover
	return handover != nil && !handover.isDone && handover.CountMajority() <= handover.countSources(func(peer *source) bool {
		return peer.isMerged || peer.hasReport() && s.env.Now() < peer.reachableUntil
	})
}

func (t *transfer) countMerged() int {
	return t.countSources(func(peer *source) bool { return peer.isMerged })
}

// PrefetchShard starts to copy the registers of a shard whose next group has this node,
// so that the handover, during which the shard cannot vote, transfers only recent changes. It
// reports whether the copy is complete. The next map change discards a copy that it does not use.
func (s *Service) PrefetchShard(shardIndex int) (isComplete bool) {
	shard := &s.shards[shardIndex]
	if shard.prefetch == nil {
		prefetch := s.startTransfer(s.getGroup(shardIndex), true)
		prefetch.advance = func() {
			prefetch.isDone = prefetch.countMerged() >= prefetch.CountMajority()
			if prefetch.isDone && prefetch.countSources(func(peer *source) bool { return peer.isMerged && peer.report.isIntact() }) > 0 {
				s.recordStoreAge()
			}
		}
		shard.prefetch = prefetch
	}
	return shard.prefetch.isDone && s.table.err == nil
}

// canVote reports whether this node votes in the current group of a shard.
func (s *Service) canVote(shardIndex int) bool {
	self := s.shards[shardIndex].current
	return self != nil && self.canVote() && s.table.err == nil
}

// WaitUntilSynced calls done once the state that this node has reported so far is durable, or
// never if its store has failed.
func (s *Service) WaitUntilSynced(done func()) {
	s.table.write(nil, func() { s.env.Post(done) })
}
