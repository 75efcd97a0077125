package repair

import (
	"errors"
	"fmt"
	"slices"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxConcurrentCollections deletes about 40 copies per second, at two round trips of 100 ms each.
	maxConcurrentCollections = 8
	// collectionDelayFactor, in audit delays, gives a coordinator time to list a new copy.
	collectionDelayFactor = 3
)

var errCopyInProgress = errors.New("a repair copy of the segment is in progress")

func (s *Service) handleObsoleteCopy(_ env.Sender, message *obsoleteCopy) {
	s.queueCollection(message.Key, 0)
}

func (s *Service) handleDeletedStream(_ env.Sender, message *deletedStream) {
	s.collectStream(record.SegmentKey{Stream: message.Stream})
}

// collectStream checks the copies of a stream that follow after. The next sweep covers a store error.
func (s *Service) collectStream(after record.SegmentKey) {
	s.node.Chunks.ListStreamSegments(after, 1, func(keys []record.SegmentKey, _ error) {
		if len(keys) > 0 {
			s.queueCollection(keys[0], 0)
			s.collectStream(keys[0])
		}
	})
}

// scheduleCollection checks a new copy once, since no descriptor may ever list it.
func (s *Service) scheduleCollection(key record.SegmentKey) {
	s.env.AfterFunc(s.env.AddJitter(collectionDelayFactor*s.options.AuditDelay), func() { s.queueCollection(key, 0) })
}

// queueCollection leaves the copy to the next sweep if the queue is full or the retries fail.
func (s *Service) queueCollection(key record.SegmentKey, retryCount int) {
	retry := func() {
		if retryCount <= maxRetryShift {
			s.env.AfterFunc(s.getRetryDelay(retryCount), func() { s.queueCollection(key, retryCount+1) })
		}
	}
	if s.collecting[key] { // That collection may have read an earlier state.
		retry()
		return
	}
	s.collections.addJob(key, retryCount, func(release func()) {
		s.collectCopy(key, func() { s.env.Post(release) }, func(err error) {
			if err != nil && !errors.Is(err, errNotClosed) {
				retry()
			}
		})
	})
}

// collectCopy deletes the local copy of a segment if chosen values show that it is obsolete (S7).
// From before the first read until the deletion completes, the node confirms no copy of the segment.
// It calls release before the deletion, because the store batches deletions over seconds.
func (s *Service) collectCopy(key record.SegmentKey, release func(), done func(error)) {
	if s.copies.hasJob(key) {
		release()
		done(errCopyInProgress)
		return
	}
	s.collecting[key] = true
	finish := func(err error) {
		delete(s.collecting, key)
		done(err)
	}
	s.proveObsolete(key, func(isObsolete bool, err error) {
		release()
		if isObsolete {
			s.deleteCopy(key, finish)
		} else {
			finish(err)
		}
	})
}

func (s *Service) proveObsolete(key record.SegmentKey, done func(isObsolete bool, err error)) {
	s.locateSegment(key, func(current *record.Descriptor, err error) {
		switch {
		case err != nil:
			done(false, err)
		case current == nil || isOnlyInArchive(*current):
			done(true, nil)
		case hasReplica(current.Replicas, s.env.Self):
			done(false, nil)
		default:
			s.checkListedCopies(key.Stream, *current, continueWith(func(err error) { done(false, err) }, func() {
				s.supersedeCopy(key.Stream, *current, func(err error) {
					if protocol.GetCode(err) == protocol.CodeConflict { // The coordinator chose a version during the audit.
						s.proveObsolete(key, done)
					} else {
						done(err == nil, err)
					}
				})
			}))
		}
	})
}

// checkListedCopies fails unless two of the replicas that replace this node's copy are complete now. If
// there are only two, it has them read their copies, and lists this one again if that shows damage.
func (s *Service) checkListedCopies(stream string, current record.Descriptor, done func(error)) {
	s.auditSegment(stream, current, func(audited auditedSegment) {
		isMinimal := len(current.Replicas) <= record.WriteQuorum
		switch completeCount := audited.countCompleteCopies(); {
		case completeCount < record.WriteQuorum:
			err := fmt.Errorf("%d listed copies are complete, expected %d", completeCount, record.WriteQuorum)
			if isMinimal && slices.Contains(audited.states, copyDamaged) {
				s.restoreOwnReplica(audited, func(restoreErr error) { done(errors.Join(err, restoreErr)) })
			} else {
				done(err)
			}
		case isMinimal:
			s.verifyCopies(audited, current.Replicas, done)
		default:
			done(nil)
		}
	})
}

// restoreOwnReplica verifies this node's copy, and adds it to the replicas of a chosen descriptor.
func (s *Service) restoreOwnReplica(audited auditedSegment, done func(error)) {
	if slices.ContainsFunc(audited.Replicas, func(replica record.Replica) bool { return s.getNode(replica.Node).Site == s.getNode(s.env.Self).Site }) {
		done(nil)
		return
	}
	s.node.Chunks.FindEnd(audited.getKey(), audited.Start, true, func(end protocol.Offset, err error) {
		if err != nil || end < audited.End {
			done(err)
			return
		}
		next := audited.Descriptor
		next.Replicas, next.IsAudited = append(slices.Clip(next.Replicas), record.Replica{Node: s.env.Self, Boot: s.env.Boot}), false
		s.swapDescriptor(audited.stream, audited.Descriptor, next, done)
	})
}

// supersedeCopy has the next version of a descriptor chosen with unchanged replicas. Any boot of
// this node may have confirmed the copy to a coordinator, but only for that version or an earlier one.
func (s *Service) supersedeCopy(stream string, current record.Descriptor, done func(error)) {
	current.Version++
	s.node.Lease.SwapDescriptor(stream, current, done)
}

func (s *Service) deleteCopy(key record.SegmentKey, done func(error)) {
	s.node.Replica.ReleaseSegment(key)
	s.node.Chunks.Delete(key, continueWith(done, func() {
		s.env.Metrics.Add(deletedCopiesCounter, 1)
		s.recordDeletion(key)
		done(nil)
	}))
}
