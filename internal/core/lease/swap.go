package lease

import (
	"bytes"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxUpdateAttempts and updateBackoff spread duelling proposers over about 2 s in total.
	maxUpdateAttempts = 7
	updateBackoff     = 80 * time.Millisecond
)

// registerUpdate is a read-modify-write of a register that has no long-lived owner.
type registerUpdate struct {
	id registerID
	// epoch is the next one to try.
	epoch protocol.Epoch
	// known is the highest state seen, for the acceptors that missed the register's creation.
	known register
	// modify returns the value to propose. It may run once per attempt.
	modify func(current []byte) []byte
	// done receives the chosen value, which is empty if the register is absent or trimmed.
	done         func(chosen []byte, err error)
	attemptCount int
	// isWriteBack marks an update that only needs any chosen value.
	isWriteBack bool
}

func (s *Service) runUpdate(update registerUpdate) {
	s.startPrepare(update.id, prepareRequest{Epoch: update.epoch, Known: update.known}, func(promises *tally) {
		if highest := promises.summarize().highest; highest.Revision.IsAfter(update.known.Revision) {
			update.known = highest // The replies to an Accept carry no value.
		}
		if promises.getOutcome() != Granted {
			s.retryUpdate(update, promises)
			return
		}
		value := update.modify(promises.summarize().highest.Value)
		if len(value) == 0 {
			update.done(nil, nil)
			return
		}
		s.startAccept(update.id, record.Revision{Epoch: update.epoch}, value, func(votes *tally) {
			if votes.getOutcome() != Granted {
				s.retryUpdate(update, votes)
				return
			}
			update.done(value, nil)
		})
	})
}

func (s *Service) retryUpdate(update registerUpdate, replies *tally) {
	switch result := replies.summarize(); {
	case !replies.hasMajority():
		update.done(nil, replies.checkMajority())
	case replies.getTrimOffset() != 0, update.id.isDescriptor() && len(update.known.Value) == 0:
		update.done(nil, nil)
	case update.attemptCount+1 == maxUpdateAttempts:
		update.done(nil, protocol.Errorf(protocol.CodeNoQuorum, "update of a register of %q was preempted %d times", update.id.Name, maxUpdateAttempts))
	default:
		delay := s.env.AddJitter(time.Duration(update.attemptCount) * updateBackoff)
		update.epoch = max(update.epoch, result.promised) + 1
		update.attemptCount++
		s.env.AfterFunc(delay, func() {
			if update.isWriteBack {
				s.rereadRegister(update)
			} else {
				s.runUpdate(update)
			}
		})
	}
}

// rereadRegister runs a write-back only if the register is still unconfirmed. Its Prepare makes the
// register unconfirmed for every other reader, so immediate write-backs would preempt each other forever.
func (s *Service) rereadRegister(update registerUpdate) {
	s.env.AfterFunc(s.env.AddJitter(updateBackoff), func() {
		s.startRead(update.id, func(result summary, err error) {
			if err != nil || result.isChosen {
				update.done(result.highest.Value, err)
				return
			}
			isContended := result.promised >= update.epoch
			update.epoch = max(update.epoch, result.promised+1)
			if isContended && update.attemptCount+1 < maxUpdateAttempts {
				update.attemptCount++
				s.rereadRegister(update)
				return
			}
			s.runUpdate(update)
		})
	})
}

// swapRegister writes next, whose version is nextVersion, if isReplaceable holds for the current value.
func (s *Service) swapRegister(id registerID, next []byte, nextVersion uint64, isReplaceable func(current []byte) bool, done func(error)) {
	s.runUpdate(registerUpdate{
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
	s.rereadRegister(registerUpdate{id: id, isWriteBack: true, epoch: result.promised + 1, known: highest, modify: func(current []byte) []byte { return current }, done: done})
}
