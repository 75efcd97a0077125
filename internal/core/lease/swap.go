package lease

import (
	"bytes"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// updateTimeout limits the time for which other proposers may preempt an update.
	updateTimeout = 10 * time.Second
	// minUpdateBackoff covers a competing proposer's syncs when the round trip is short.
	minUpdateBackoff = 40 * time.Millisecond
	// epochSpread is the range of the random increment of a retried epoch. Proposers of one epoch can
	// all lose, whereas the highest of distinct epochs wins.
	epochSpread = 64
)

// registerUpdate is a read-modify-write of a register that has no long-lived owner.
//
// A Prepare makes the register unconfirmed for every reader (L3), whose write-backs would preempt it
// in turn. So a node runs one update of a register at a time, and an update that meets a competing proposer
// only reads until that proposer has finished or stalled.
type registerUpdate struct {
	id registerID
	// epoch is the first one to try. It is 0 for a write-back, which needs only a chosen value that is
	// at least known.
	epoch protocol.Epoch
	// known is the highest state seen, for the acceptors that missed the register's creation.
	known register
	// promised is the highest promise seen.
	promised protocol.Epoch
	// modify returns the value to propose. It may run any number of times.
	modify func(current []byte) []byte
	// done receives the chosen value, which is empty if the register is absent or trimmed.
	done func(chosen []byte, err error)

	queuedAt, startedAt time.Duration
	// roundTime is the duration of the latest read or Prepare.
	roundTime time.Duration
}

func (u *registerUpdate) isWriteBack() bool { return u.epoch == 0 }

// observeState reports whether result shows a promise or a value that u has not seen.
func (u *registerUpdate) observeState(result summary) (hasChanged bool) {
	hasChanged = result.highest.Revision.IsAfter(u.known.Revision)
	if hasChanged {
		u.known = result.highest
	}
	hasChanged = hasChanged || result.promised > u.promised
	u.promised = max(u.promised, result.promised)
	return hasChanged
}

// isIdle reports a chosen value that no proposer is replacing.
func (r summary) isIdle() bool { return r.isChosen && r.promised == r.highest.Revision.Epoch }

func (s *Service) enqueueUpdate(update *registerUpdate) {
	update.queuedAt = s.env.Now()
	s.updates[update.id] = append(s.updates[update.id], update)
	if len(s.updates[update.id]) == 1 {
		s.startUpdate(update)
	}
}

func (s *Service) startUpdate(update *registerUpdate) {
	update.startedAt = s.env.Now()
	if update.promised == 0 {
		s.proposeUpdate(update, update.epoch)
	} else {
		s.awaitOtherProposer(update)
	}
}

// finishUpdate also finishes the queued updates that chosen satisfies, or that waited throughout a failure.
func (s *Service) finishUpdate(update *registerUpdate, chosen register, err error) {
	finished, remaining := []*registerUpdate{update}, []*registerUpdate(nil)
	for _, queued := range s.updates[update.id][1:] {
		if err != nil && queued.queuedAt <= update.startedAt ||
			err == nil && queued.isWriteBack() && !queued.known.Revision.IsAfter(chosen.Revision) {
			finished = append(finished, queued)
		} else {
			remaining = append(remaining, queued)
		}
	}
	delete(s.updates, update.id)
	if len(remaining) > 0 {
		s.updates[update.id] = remaining
		s.startUpdate(remaining[0])
	}
	for _, each := range finished {
		each.done(chosen.Value, err)
	}
}

func (s *Service) proposeUpdate(update *registerUpdate, epoch protocol.Epoch) {
	sentAt := s.env.Now()
	s.startPrepare(update.id, prepareRequest{Epoch: epoch, Known: update.known}, func(promises *tally) {
		result := promises.summarize()
		update.roundTime = s.env.Now() - sentAt
		update.observeState(result)
		if promises.getOutcome() != Granted {
			s.handleRejection(update, promises)
			return
		}
		proposal := register{Revision: record.Revision{Epoch: epoch}, Value: update.modify(result.highest.Value)}
		if len(proposal.Value) == 0 {
			s.finishUpdate(update, register{}, nil)
			return
		}
		s.startAccept(update.id, proposal.Revision, proposal.Value, func(votes *tally) {
			if votes.getOutcome() != Granted {
				update.observeState(votes.summarize())
				s.handleRejection(update, votes)
				return
			}
			s.finishUpdate(update, proposal, nil)
		})
	})
}

func (s *Service) handleRejection(update *registerUpdate, replies *tally) {
	switch result := replies.summarize(); {
	case !replies.hasMajority():
		s.finishUpdate(update, register{}, replies.checkMajority())
	case replies.getTrimOffset() != 0, update.id.isDescriptor() && len(update.known.Value) == 0:
		s.finishUpdate(update, register{}, nil)
	case result.isIdle(): // The replies to an Accept have a promise and no revision, so they never are.
		s.retryUpdate(update, result)
	default:
		s.awaitOtherProposer(update)
	}
}

// retryUpdate proposes a higher epoch, unless result confirms a value that update would not change.
func (s *Service) retryUpdate(update *registerUpdate, result summary) {
	if current := result.highest; result.isChosen && bytes.Equal(update.modify(current.Value), current.Value) {
		s.finishUpdate(update, current, nil)
		return
	}
	s.proposeUpdate(update, update.promised+1+protocol.Epoch(s.env.Random.IntN(epochSpread)))
}

// awaitOtherProposer reads the register after each round trip, for as long as it changes.
func (s *Service) awaitOtherProposer(update *registerUpdate) {
	if s.env.Now() >= update.startedAt+updateTimeout {
		s.finishUpdate(update, register{}, protocol.Errorf(protocol.CodeNoQuorum, "update of a register of %q was preempted for %s", update.id.Name, updateTimeout))
		return
	}
	s.env.AfterFunc(s.env.AddJitter(max(update.roundTime, minUpdateBackoff)), func() {
		sentAt := s.env.Now()
		s.startRead(update.id, func(result summary, err error) {
			update.roundTime = s.env.Now() - sentAt
			hasChanged := update.observeState(result)
			switch {
			case err != nil:
				s.finishUpdate(update, register{}, err)
			case !hasChanged, result.isIdle(), result.isChosen && update.isWriteBack():
				s.retryUpdate(update, result)
			default:
				s.awaitOtherProposer(update)
			}
		})
	})
}

// swapRegister writes next, whose version is nextVersion, if isReplaceable holds for the current value.
func (s *Service) swapRegister(id registerID, next []byte, nextVersion uint64, isReplaceable func(current []byte) bool, done func(error)) {
	s.enqueueUpdate(&registerUpdate{
		id:    id,
		epoch: protocol.Epoch(max(nextVersion, 1)), // Without contention, each version takes one epoch.
		modify: func(current []byte) []byte {
			if isReplaceable(current) {
				return next
			}
			return current
		},
		done: func(chosen []byte, err error) {
			if err == nil && !bytes.Equal(chosen, next) {
				err = protocol.Errorf(protocol.CodeConflict, "register of %q does not hold the predecessor of version=%d", id.Name, nextVersion)
			}
			done(err)
		},
	})
}

// resolveValue passes a chosen value of the register to done. If the read that produced result
// did not confirm one, it first writes back the highest value.
func (s *Service) resolveValue(id registerID, result summary, done func(chosen []byte, err error)) {
	highest := result.highest
	if result.isChosen {
		done(highest.Value, nil)
		return
	}
	s.env.Metrics.Add(finishedRegistersMetric, 1)
	if highest.Revision.Epoch == 0 {
		s.startMerge(id, highest.Revision.Version, highest.Value, func(err error) { done(highest.Value, err) })
		return
	}
	s.enqueueUpdate(&registerUpdate{id: id, promised: result.promised, known: highest, modify: func(current []byte) []byte { return current }, done: done})
}
