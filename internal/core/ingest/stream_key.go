package ingest

import (
	"cmp"

	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// KeyGenerations is the part of the lease layer that stores the generation of each stream's key.
type KeyGenerations interface {
	ReadKeyGeneration(stream string, done func(uint64, error))
	ReadNearestKeyGeneration(stream string, done func(uint64, error))
	RaiseKeyGeneration(stream string, minGeneration uint64, done func(uint64, error))
}

// IssueKey returns the generation of the key of stream, which it creates if there is none.
// It disturbs no publisher.
func (s *Service) IssueKey(stream string, done func(generation uint64, err error)) {
	createKey := func(_ record.Record, err error) {
		if err != nil && protocol.GetCode(err) != protocol.CodeConflict {
			done(0, err)
			return
		}
		s.lease.RaiseKeyGeneration(stream, 1, done)
	}
	s.lease.ReadKeyGeneration(stream, func(generation uint64, err error) {
		if err != nil || generation > 0 {
			done(generation, err)
			return
		}
		s.readExistingStream(stream, func(snapshot lease.Snapshot, err error) {
			if protocol.GetCode(err) != protocol.CodeNotFound {
				createKey(snapshot.Record, err)
				return
			}
			// A stream with a key has a record, so that it can be deleted.
			s.sealStream(stream, snapshot, lease.Claim{Observed: &record.Revision{}}, recordChange{apply: deleteContent}, createKey)
		})
	})
}

// ResetKey revokes the key of the given generation, or the current one for 0, and returns the
// generation that is then valid. It ends the session of stream, unless that has a valid key (K2).
func (s *Service) ResetKey(stream string, revoked uint64, done func(generation uint64, err error)) {
	s.IssueKey(stream, func(current uint64, err error) {
		if err == nil && revoked > current {
			err = protocol.Errorf(protocol.CodeConflict, "the key of stream %q has generation=%d, below generation=%d", stream, current, revoked)
		}
		if err != nil {
			done(0, err)
			return
		}
		s.lease.RaiseKeyGeneration(stream, cmp.Or(revoked, current)+1, func(generation uint64, err error) {
			complete := func(err error) { done(generation, protocol.MarkOutcomeUnknown(err)) }
			if err != nil {
				complete(err)
				return
			}
			s.endSessionBelow(stream, generation, complete)
		})
	})
}

// endSessionBelow always takes a new epoch, which refuses the sessions that have not yet resumed (L4).
func (s *Service) endSessionBelow(stream string, minGeneration uint64, done func(error)) {
	change := recordChange{apply: func(next *record.Record) {
		if next.Owner == "" {
			deleteContent(next)
		} else if next.Attributes.KeyGeneration < minGeneration { // K2: end the session
			endSession(next)
			next.EndConnection(protocol.CodeTokenRevoked, s.getUnixMilliseconds())
		}
		next.EndConnection(protocol.CodeLeaseLost, s.getUnixMilliseconds())
	}}
	s.lease.Read(stream, func(snapshot lease.Snapshot, err error) {
		if err != nil {
			done(err)
			return
		}
		s.sealStream(stream, snapshot, lease.Claim{}, change, func(_ record.Record, err error) { done(err) })
	})
}

// deleteAfterRevokingKey keeps the key of a deleted stream from working for the next user of its name (K3).
func (s *Service) deleteAfterRevokingKey(stream string, snapshot lease.Snapshot, claim lease.Claim, generation uint64, done func(error)) {
	deleteStream := func(done func(error)) {
		s.sealStream(stream, snapshot, claim, recordChange{deleteContent, discardTail}, func(_ record.Record, err error) { done(err) })
	}
	isRepeated := claim.MaxSessionEpoch != 0 && snapshot.Record.Deleted && snapshot.Record.Revision.Epoch > claim.MaxSessionEpoch
	if generation == 0 || isRepeated { // K3: a repeated request spares a later key
		deleteStream(done)
		return
	}
	s.lease.RaiseKeyGeneration(stream, generation+1, func(_ uint64, err error) {
		complete := func(err error) { done(protocol.MarkOutcomeUnknown(err)) }
		if err != nil {
			complete(err)
			return
		}
		deleteStream(complete)
	})
}

// CheckKey fails with protocol.CodeTokenRevoked unless generation is that of the key of stream.
func (s *Service) CheckKey(stream string, generation uint64, done func(error)) {
	s.lease.ReadKeyGeneration(stream, func(current uint64, err error) {
		if err == nil && generation != current {
			err = protocol.Errorf(protocol.CodeTokenRevoked, "the key of stream %q was reset: generation=%d, expected generation=%d", stream, generation, current)
		}
		done(err)
	})
}

// CreateSessionFor creates the session of a Hello without one. A revoked key gets no token, so that it
// cannot disturb the stream with a Prepare (K1).
func (s *Service) CreateSessionFor(hello Hello, done func(ResumeState, record.Record, error)) {
	stream, generation := hello.Stream, hello.Attributes.KeyGeneration
	createSession, readGeneration := s.CreateSession, s.lease.ReadKeyGeneration
	if hello.IsOptimistic {
		createSession, readGeneration = s.CreateOptimisticSession, s.lease.ReadNearestKeyGeneration
	}
	if generation == 0 || s.checkQuorum(stream) != nil {
		createSession(stream, done)
		return
	}
	var state ResumeState
	var latest record.Record
	var current uint64
	completeOne := joinTwoCalls(func(err error) {
		if err == nil && generation != max(current, latest.Attributes.KeyGeneration) { // K1: a new session
			s.CheckKey(stream, generation, func(err error) { done(state, latest, err) })
			return
		}
		done(state, latest, err)
	})
	readGeneration(stream, func(read uint64, err error) {
		current = read
		completeOne(err)
	})
	createSession(stream, func(created ResumeState, highest record.Record, err error) {
		state, latest = created, highest
		completeOne(err)
	})
}

// startKeyCheck runs beside the Prepare, unless the session has already resumed with the same key: a
// reset since then has ended it. The check of CreateSessionFor does not suffice, because a whole
// reset may lie between its two reads (K1).
func (t *takeover) startKeyCheck(hello Hello) {
	generation := hello.Attributes.KeyGeneration
	if generation == 0 || generation == hello.State.KeyGeneration { // K1: the first takeover with a key
		return
	}
	t.isCheckingKey = true
	t.CheckKey(t.stream, generation, func(err error) {
		if t.isCheckingKey = false; err != nil {
			t.fail(err)
		} else if t.state == stateCheckKey {
			t.enterState(stateRecoverLog)
		}
	})
}

// closeAfterRefusal reports a reset of the key in place of the end of the session that it caused.
func (o *Owner) closeAfterRefusal(refusal error) {
	generation, code := o.hello.Attributes.KeyGeneration, protocol.GetCode(refusal)
	if generation == 0 || code != protocol.CodeStreamEnded && code != protocol.CodeSessionReplaced {
		o.close(refusal)
		return
	}
	o.service.CheckKey(o.hello.Stream, generation, func(err error) {
		if protocol.GetCode(err) == protocol.CodeTokenRevoked {
			refusal = err
		}
		o.close(refusal)
	})
}

// joinTwoCalls returns a function whose second call passes the first error of both to done.
func joinTwoCalls(done func(error)) (completeOne func(error)) {
	var firstErr error
	pendingCount := 2
	return func(err error) {
		firstErr = cmp.Or(firstErr, err)
		if pendingCount--; pendingCount == 0 {
			done(firstErr)
		}
	}
}
