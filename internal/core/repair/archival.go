package repair

import (
	"errors"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

var errNoCompleteCopy = errors.New("no reachable replica has a complete copy")

// archiveSegment has a replica upload the segment, and records that in the descriptor. The replica
// is random, so that one without access to the store does not block the retries.
func (s *Service) archiveSegment(audited auditedSegment, done func(error)) {
	markArchived := continueWith(done, func() { s.markArchived(audited.stream, audited.Descriptor, done) })
	switch complete := audited.selectReplicas(audited.Replicas, copyComplete); {
	case !s.needsArchival(audited.Descriptor):
		done(nil)
	case isOnlyInArchive(audited.Descriptor):
		s.findMovedObject(audited.stream, audited.Descriptor, markArchived)
	case len(complete) == 0:
		done(errNoCompleteCopy)
	default:
		request := &transferRequest{Stream: audited.stream, Segment: audited.Descriptor, Priority: len(complete), IsUpload: true, ArchiveID: s.archiveID}
		s.requestTransfer(complete[s.env.Random.IntN(len(complete))].Node, request, markArchived)
	}
}

// findMovedObject reads the end of an object that only an operator can have copied from another store.
func (s *Service) findMovedObject(stream string, sealed record.Descriptor, done func(error)) {
	s.node.Archive.Read(read.SegmentRange{Stream: stream, Segment: sealed, From: sealed.End - 1, End: sealed.End}, 1, func(_ []protocol.Chunk, err error) {
		if err != nil {
			s.env.Metrics.Add(archiveFailuresCounter, 1)
			s.env.Logger.Warn("a segment without local copies was archived in another store, and this one does not return it", "stream", stream, "error", err)
		}
		done(err)
	})
}

// markArchived follows a verification of the object, and is the only step that drops the last replicas.
func (s *Service) markArchived(stream string, uploaded record.Descriptor, done func(error)) {
	s.readDescriptor(stream, uploaded, func(current record.Descriptor, err error) {
		if err == nil && !s.getPolicy().HasArchive {
			err = errArchiveNotAgreed
		}
		if err != nil || !s.needsArchival(current) {
			done(err)
			return
		}
		next := current
		next.Archived, next.ArchiveID = true, s.archiveID
		if s.getPolicy().ArchiveSurvivesSiteLoss {
			next.Replicas, next.IsAudited = nil, true
		}
		s.swapDescriptor(stream, current, next, done)
	})
}
