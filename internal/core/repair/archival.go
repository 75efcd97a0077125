package repair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/protocol"
)

// objectTimeout covers the timeout of a request to the store, and a round trip.
const objectTimeout = 12 * time.Second

// ErrColdObject is the error of Archive.Read for an object that exists, but needs a restore.
var ErrColdObject = errors.New("object is in cold storage")

var errNoCompleteCopy = errors.New("no reachable replica has a complete copy")

// archiveSegment only looks up the object of an earlier release if its replicas stay. An upload would read
// all of it back, and replace one in cold storage.
func (s *Service) archiveSegment(audited auditedSegment, done func(error)) {
	if !audited.Archived || len(audited.ArchiveIDs) > 0 || isOnlyInArchive(audited.Descriptor) || s.getPolicy().ArchiveSurvivesSiteLoss {
		s.ensureVerifiedObject(audited, done)
		return
	}
	s.findObject(audited, 0, func(archiveIDs []uint64, err error) {
		if err != nil {
			s.ensureVerifiedObject(audited, done)
			return
		}
		s.markArchived(audited.stream, audited.Descriptor, archiveIDs, false, done)
	})
}

// ensureVerifiedObject has a replica upload the segment, and records that in the descriptor. The replica
// is random, so that one without access to the store does not block the retries.
func (s *Service) ensureVerifiedObject(audited auditedSegment, done func(error)) {
	finish := func(verifiedID uint64) {
		s.findObject(audited, verifiedID, func(archiveIDs []uint64, err error) {
			continueWith(done, func() { s.markArchived(audited.stream, audited.Descriptor, archiveIDs, true, done) })(err)
		})
	}
	switch complete := audited.selectReplicas(audited.Replicas, copyComplete); {
	case !s.needsArchival(audited.Descriptor):
		done(nil)
	case isOnlyInArchive(audited.Descriptor): // An earlier release archived it, or an operator copies it from another store.
		finish(0)
	case len(complete) == 0:
		done(errNoCompleteCopy)
	default:
		uploader := complete[s.env.Random.IntN(len(complete))].Node
		request := &transferRequest{Stream: audited.stream, Segment: audited.Descriptor, Priority: len(complete), IsUpload: true, ArchiveID: s.archiveIDs[uploader]}
		if audited.Archived {
			request.Priority = lowestPriority
		}
		s.requestTransfer(uploader, request, continueWith(done, func() { finish(request.ArchiveID) }))
	}
}

// findObject fails unless each endpoint of a reachable node, other than that of verifiedID, has the object
// of a segment. Only that tells another address of the store from another store.
func (s *Service) findObject(audited auditedSegment, verifiedID uint64, done func(archiveIDs []uint64, err error)) {
	s.refreshArchiveIDs()
	archiveIDs := s.usedArchiveIDs
	runConcurrently(archiveIDs, func(archiveID uint64, done func(error)) {
		nodes := slices.DeleteFunc(s.listReachableNodes(), func(node topology.NodeID) bool { return s.archiveIDs[node] != archiveID })
		if archiveID == s.archiveID {
			nodes = []topology.NodeID{s.env.Self}
		}
		if archiveID == verifiedID {
			done(nil)
			return
		}
		node := nodes[s.env.Random.IntN(len(nodes))]
		env.Call(s.env.Router, node, &objectRequest{audited.stream, audited.Descriptor, archiveID}, objectTimeout, func(_ env.Sender, reply *objectReply, err error) {
			if err == nil && !reply.IsFound {
				err = fmt.Errorf("the archive of node %s does not return the object", node)
			}
			done(err)
		})
	}, func(err error) { done(archiveIDs, err) })
}

// serveObjectLookup reads the last chunk of the object.
func (s *Service) serveObjectLookup(_ env.Sender, request *objectRequest, respond func(*objectReply)) {
	if s.node.Archive == nil || request.ArchiveID != s.archiveID {
		respond(&objectReply{})
		return
	}
	sealed := request.Segment
	s.node.Archive.Read(read.SegmentRange{Stream: request.Stream, Segment: sealed, From: sealed.End - 1, End: sealed.End}, 1, func(_ []protocol.Chunk, err error) {
		isFound := err == nil || errors.Is(err, ErrColdObject)
		if !isFound {
			s.env.Metrics.Add(archiveFailuresCounter, 1)
			s.env.Logger.Warn("the archive does not return a segment, which may be in another store", "stream", request.Stream, "error", err)
		}
		respond(&objectReply{isFound})
	})
}

// markArchived is the only step that drops the last replicas, for which the object must be verified.
func (s *Service) markArchived(stream string, uploaded record.Descriptor, archiveIDs []uint64, isVerified bool, done func(error)) {
	s.readDescriptor(stream, uploaded, func(current record.Descriptor, err error) {
		if err == nil && !s.getPolicy().HasArchive {
			err = errArchiveNotAgreed
		}
		if err != nil || !s.needsArchival(current) {
			done(err)
			return
		}
		next := current
		next.Archived, next.ArchiveIDs = true, archiveIDs
		if isVerified && s.getPolicy().ArchiveSurvivesSiteLoss {
			next.Replicas, next.IsAudited = nil, true
		}
		s.swapDescriptor(stream, current, next, done)
	})
}
