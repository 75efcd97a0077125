package repair

import (
	"errors"
	"fmt"
	"slices"

	"github.com/covey-live/baton/internal/core/lease/record"
)

var (
	errTrimmed        = errors.New("segment is trimmed")
	errNoCompleteCopy = errors.New("no reachable replica has a complete copy")
)

// queueJob runs work on the state that the segment has when the job starts. If the queue is full,
// a later inspection adds the job again.
func (s *Service) queueJob(queue *workQueue[record.SegmentKey], audited auditedSegment, work func(auditedSegment, func(error))) {
	queue.addJob(audited.getKey(), audited.countCompleteCopies(), func(release func()) {
		finish := func(err error) {
			if err == nil {
				s.requestInspection(streamReport{Stream: audited.stream, From: audited.Start, NeedsQuorum: true})
				if queue == &s.repairs {
					s.countRepair(audited.stream)
				}
			} else {
				s.env.Logger.Debug("segment job failed", "segment", audited.getKey(), "error", err)
			}
			release()
		}
		s.readDescriptor(audited.stream, audited.Descriptor, func(current record.Descriptor, err error) {
			if err != nil {
				finish(err)
				return
			}
			s.auditSegment(audited.stream, current, func(current auditedSegment) { work(current, finish) })
		})
	})
}

// readDescriptor returns the latest chosen version of a descriptor that has been in its register.
func (s *Service) readDescriptor(stream string, sealed record.Descriptor, done func(record.Descriptor, error)) {
	s.node.Lease.ListDescriptors(stream, sealed.Start, 1, func(page []record.Descriptor, err error) {
		switch current := findSegment(page, sealed.ID); {
		case err != nil:
			done(sealed, err)
		case current == nil:
			done(sealed, errTrimmed)
		default:
			done(*current, nil)
		}
	})
}

// repairSegment takes steps until the replica set needs no further change.
func (s *Service) repairSegment(audited auditedSegment, done func(error)) {
	step, _ := s.planStep(audited)
	if step == nil {
		done(nil)
		return
	}
	request := &transferRequest{Stream: audited.stream, Segment: audited.Descriptor, Priority: audited.countCompleteCopies()}
	runConcurrently(step.targets, func(target record.Replica, done func(error)) { s.requestTransfer(target.Node, request, done) }, continueWith(done, func() {
		if slices.Equal(step.replicas, audited.Replicas) {
			done(nil)
			return
		}
		next := audited.Descriptor
		next.Version, next.Replicas = next.Version+1, step.replicas
		s.swapDescriptor(audited.stream, audited.Descriptor, next, continueWith(done, func() {
			s.auditSegment(audited.stream, next, func(current auditedSegment) { s.repairSegment(current, done) })
		}))
	}))
}

// swapDescriptor checks new replicas in the event that proposes them, which the removal of a node relies on.
func (s *Service) swapDescriptor(stream string, current, next record.Descriptor, done func(error)) {
	for _, replica := range next.Replicas {
		if !hasReplica(current.Replicas, replica.Node) && (!s.isActive(replica.Node) || s.node.Peers.GetStatus(replica.Node).Boot != replica.Boot) {
			done(fmt.Errorf("node %s restarted or became inactive during the copy", replica.Node))
			return
		}
	}
	s.node.Lease.SwapDescriptor(stream, next, func(err error) {
		// Even after an error, next may be chosen.
		s.notifyDroppedReplicas(stream, current, next.Replicas)
		done(err)
	})
}

func (s *Service) notifyDroppedReplicas(stream string, previous record.Descriptor, remaining []record.Replica) {
	for _, replica := range previous.Replicas {
		if !hasReplica(remaining, replica.Node) && s.node.Peers.GetStatus(replica.Node).IsReachable {
			s.env.Router.Send(replica.Node, &obsoleteCopy{record.SegmentKey{Stream: stream, ID: previous.ID}})
		}
	}
}

// archiveSegment has a replica upload the segment, and records that in the descriptor. The replica
// is random, so that one without access to the store does not block the retries.
func (s *Service) archiveSegment(audited auditedSegment, done func(error)) {
	switch complete := audited.selectReplicas(audited.Replicas, copyComplete); {
	case audited.Archived:
		done(nil)
	case len(complete) == 0:
		done(errNoCompleteCopy)
	default:
		request := &transferRequest{Stream: audited.stream, Segment: audited.Descriptor, Priority: len(complete), IsUpload: true}
		uploader := complete[s.env.Random.IntN(len(complete))].Node
		s.requestTransfer(uploader, request, continueWith(done, func() { s.markArchived(audited.stream, audited.Descriptor, done) }))
	}
}

func (s *Service) markArchived(stream string, uploaded record.Descriptor, done func(error)) {
	s.readDescriptor(stream, uploaded, func(current record.Descriptor, err error) {
		if err != nil || current.Archived {
			done(err)
			return
		}
		next := current
		next.Version, next.Archived = next.Version+1, true
		if s.countRequiredCopies(next) == 0 {
			next.Replicas = nil
		}
		s.swapDescriptor(stream, current, next, done)
	})
}
