package ingest

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// descriptorMoveDelay, doubled at most by jitter, keeps moves out of a storm.
	descriptorMoveDelay = 10 * time.Second
	// compactionThreshold is the number of moved descriptors that is worth a record version of its
	// own. Fewer leave the record with its next roll or seal.
	compactionThreshold = 4
	// maxInheritedDescriptors is reached only if owners change faster than they compact.
	maxInheritedDescriptors = 24
)

// chooseReplicas returns the replica set of a new segment, or nil if there is no write quorum.
func (s *Service) chooseReplicas(request peers.Placement) []record.Replica {
	replicas := s.peers.ChooseReplicas(request)
	if len(replicas) < record.WriteQuorum {
		return nil
	}
	if len(replicas) < record.ReplicaCount {
		s.env.Metrics.Add(&twoCopySegments, 1)
	}
	return replicas
}

// chooseSuccessorReplicas avoids a previous owner that has not answered the fence. Heartbeats may not show
// its crash yet, and a segment that lists it would be blocked by one more outage, even after its reboot.
func (t *takeover) chooseSuccessorReplicas(hasTail bool) []record.Replica {
	request := peers.Placement{Load: t.load, HasTail: hasTail}
	if t.recovery != nil && t.base.Owner != t.env.Self && slices.Contains(t.recovery.ListAwaitedNodes(), t.base.Owner) {
		request.SilentNode = t.base.Owner
	}
	return t.chooseReplicas(request)
}

// proposeRecord timestamps and proposes next, whose log reaches end. firstChunkTime is that of the first chunk
// of the latest publisher's epoch. done receives the record as proposed. isWithdrawn, if not nil, reports that a retry
// may have moved the record's tentative event, which must then not be released even if the record is chosen.
func (s *Service) proposeRecord(stream string, next record.Record, end protocol.Offset, firstChunkTime int64, isWithdrawn func() bool, done func(proposed record.Record, vote lease.Vote)) {
	next.ProposedAt = s.getUnixMilliseconds()
	previousEvent := next.GetHistory().GetLastEventPosition()
	s.Histories.UpdateHistory(&next, max(end, next.SealedEnd), firstChunkTime)
	s.requestVotes(stream, next, s.env.Now()+maxCommitStall, func(vote lease.Vote) {
		if vote.Outcome == lease.Granted && (isWithdrawn == nil || !isWithdrawn()) { // B1: only a chosen record has events.
			hasNewEvents := next.History.GetLastEventPosition() != previousEvent || next.HasTentativeEvent()
			s.Histories.HandleChosenRecord(stream, next, hasNewEvents, func(moved record.HistoryProgress) { s.handleMovedHistory(stream, moved) })
			s.retainChosenRecord(stream, next)
		}
		done(next, vote)
	})
}

// requestVotes repeats an owner's round until deadline while its peers are congested, since a failed one closes the
// session. The revision and the value stay the same, as in a retransmission (L2).
func (s *Service) requestVotes(stream string, next record.Record, deadline time.Duration, done func(lease.Vote)) {
	s.lease.Accept(stream, next, func(vote lease.Vote) {
		if vote.Outcome == lease.NoQuorum && next.Revision.Version > 1 && s.env.Now() < deadline && s.peers.IsCongested() {
			s.requestVotes(stream, next, deadline, done)
			return
		}
		done(vote)
	})
}

// retainChosenRecord lets a probe learn that chosen was chosen (L3) after its owner is fenced. A distant node
// would otherwise confirm no record of a stream whose owners change within its round trip.
func (s *Service) retainChosenRecord(stream string, chosen record.Record) {
	if chosen.Revision.Version > 1 { // See isRefusedByFirstVersion.
		return
	}
	s.recentlyChosen[stream] = &chosen
	s.env.AfterFunc(quorumTimeout, func() {
		if s.recentlyChosen[stream] == &chosen {
			delete(s.recentlyChosen, stream)
		}
	})
}

// moveDescriptors copies the sealed descriptors of a chosen record to their registers, in order,
// and reports the end of each one moved. After a failure, the next record repeats the move.
func (s *Service) moveDescriptors(stream string, sealed []record.Descriptor, onMoved func(end protocol.Offset)) {
	var moveNext func()
	moveNext = func() {
		s.lease.CreateDescriptor(stream, sealed[0], func(err error) {
			if err != nil {
				return
			}
			onMoved(sealed[0].End)
			sealed = sealed[1:]
			if len(sealed) > 0 {
				moveNext()
			}
		})
	}
	if len(sealed) >= compactionThreshold {
		s.env.AfterFunc(s.env.AddJitter(descriptorMoveDelay/10), moveNext)
	} else if len(sealed) > 0 {
		s.env.AfterFunc(s.env.AddJitter(descriptorMoveDelay), func() { s.descriptorPacer.RunJob(s.lease.GetAcceptors(stream), moveNext) })
	}
}
