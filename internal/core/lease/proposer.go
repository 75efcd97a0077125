package lease

import (
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// Prepare implements Client. The first majority of replies decides it: a retry with a higher epoch
// is faster than a wait for an acceptor that may be dead.
func (s *Service) Prepare(stream string, epoch protocol.Epoch, claim Claim, done func(Vote)) {
	id := newRecordID(stream)
	s.prepareRounds[id] = s.startPrepare(id, prepareRequest{Epoch: epoch, Claim: claim}, func(replies *tally) {
		result := replies.summarize()
		vote := Vote{Outcome: replies.getOutcome(), Record: s.decodeRecord(result.highest.Value), Promised: result.promised}
		if vote.Outcome == Preempted && claim.IsRefusedBy(vote.Record) { // L4: only the highest record refuses.
			vote.Outcome, vote.IsFinal = Refused, result.isChosen
		} else if vote.Outcome == Preempted {
			s.updateRefusingAcceptors(id, claim, replies, result.highest)
		}
		done(vote)
	})
}

// updateRefusingAcceptors sends highest to the acceptors that refuse claim only for a lower record. They would
// otherwise fail every retry until they merge the values that they have missed.
func (s *Service) updateRefusingAcceptors(id registerID, claim Claim, replies *tally, highest register) {
	for index, reply := range replies.replies {
		if reply != nil && highest.Revision.IsAfter(reply.State.Revision) && claim.IsRefusedBy(s.decodeRecord(reply.State.Value)) {
			s.env.Router.Send(replies.Members[index], &prepareRequest{roundHeader: roundHeader{Group: replies.getID(), Register: id}, Known: highest})
		}
	}
}

// Accept implements Client.
func (s *Service) Accept(stream string, proposal record.Record, done func(Vote)) {
	s.startAccept(newRecordID(stream), proposal.Revision, encodeValue(proposal), func(replies *tally) {
		done(Vote{Outcome: replies.getOutcome(), Promised: replies.summarize().promised})
	})
}

// Read implements Client.
func (s *Service) Read(stream string, done func(Snapshot, error)) {
	s.startRead(newRecordID(stream), func(result summary, err error) {
		done(Snapshot{Record: s.decodeRecord(result.highest.Value), Promised: result.promised, IsChosen: result.isChosen}, err)
	})
}

// ReadHighest implements Client.
func (s *Service) ReadHighest(stream string, done func(record.Record, error)) {
	s.ReadMajority(stream, func(snapshot Snapshot, err error) { done(snapshot.Record, err) })
}

// ReadMajority implements Client.
func (s *Service) ReadMajority(stream string, done func(Snapshot, error)) {
	s.startRound(&round{register: newRecordID(stream), newRequest: newReadRequest, done: func(replies *tally) {
		result := replies.summarize()
		done(Snapshot{Record: s.decodeRecord(result.highest.Value), Promised: result.promised, IsChosen: result.isChosen}, replies.checkMajority())
	}})
}

// ReadNearest implements Client.
func (s *Service) ReadNearest(stream string, done func(record.Record, error)) {
	s.readNearestValue(newRecordID(stream), func(value []byte, err error) { done(s.decodeRecord(value), err) })
}

func (s *Service) readNearestValue(id registerID, done func([]byte, error)) {
	r := &round{register: id, newRequest: newReadRequest, needsOneReply: true}
	r.done = func(replies *tally) {
		if !r.hasEnoughReplies() {
			done(nil, replies.checkMajority())
			return
		}
		done(replies.summarize().highest.Value, nil)
	}
	s.startRound(r)
}

func newReadRequest(header roundHeader) env.Message { return &readRequest{roundHeader: header} }

func (t *tally) getOutcome() Outcome {
	switch {
	case t.countGrants() >= t.CountMajority(): // L1, L2: a majority grants.
		return Granted
	case t.hasMajority():
		return Preempted
	default:
		return NoQuorum
	}
}

func (s *Service) startPrepare(id registerID, template prepareRequest, done func(*tally)) *round {
	r := &round{register: id, renewsPrecedence: template.Claim.HasPrecedence && !template.Claim.IsTentative, done: done, newRequest: func(header roundHeader) env.Message {
		request := template
		request.roundHeader = header
		return &request
	}}
	s.startRound(r)
	return r
}

// startAccept waits briefly for stragglers, so that a higher promise at a minority of the
// acceptors does not cost a live owner its lease.
func (s *Service) startAccept(id registerID, revision record.Revision, value []byte, done func(*tally)) {
	s.startRound(&round{
		register: id,
		newRequest: func(header roundHeader) env.Message {
			return &acceptRequest{roundHeader: header, Revision: revision, Value: value}
		},
		needsStragglers: func(replies *tally) bool { return replies.isUndecided(replies.countGrants()) },
		done:            done,
	})
}

func (s *Service) startMerge(id registerID, version uint64, value []byte, done func(error)) {
	s.startRound(&round{
		register: id,
		newRequest: func(header roundHeader) env.Message {
			return &mergeRequest{roundHeader: header, Version: version, Value: value}
		},
		done: func(replies *tally) { done(replies.checkMajority()) },
	})
}

func (s *Service) startRead(id registerID, done func(summary, error)) {
	s.startRound(&round{
		register:        id,
		newRequest:      newReadRequest,
		needsStragglers: func(replies *tally) bool { return replies.isUndecided(replies.summarize().confirmationCount) },
		done: func(replies *tally) {
			err := replies.checkMajority()
			if err != nil {
				done(summary{}, err)
				return
			}
			done(replies.summarize(), nil)
		},
	})
}
