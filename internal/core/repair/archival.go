package repair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// objectTimeout covers the timeout of a request to the store, and a round trip.
const objectTimeout = 12 * time.Second

// ErrColdObject is the error of Archive.Read for an object that exists, but needs a restore.
var ErrColdObject = errors.New("object is in cold storage")

var errNoCompleteCopy = errors.New("no reachable replica has a complete copy")

// archiveSegment only looks up the object of an earlier release if its replicas stay. An upload would read
// all of it back, and replace one in cold storage.
func (j *jobRunner) archiveSegment(audited auditedSegment, done func(error)) {
	if !audited.Archived || len(audited.ArchiveIDs) > 0 || isOnlyInArchive(audited.Descriptor) || j.policy.getPolicy().ArchiveSurvivesSiteLoss {
		j.ensureVerifiedObject(audited, done)
		return
	}
	j.findObject(audited, 0, func(archiveIDs []uint64, err error) {
		if err != nil {
			j.ensureVerifiedObject(audited, done)
			return
		}
		j.markArchived(audited.stream, audited.Descriptor, archiveIDs, false, done)
	})
}

// ensureVerifiedObject has a replica upload the segment, and records that in the descriptor. The replica
// is random, so that one without access to the store does not block the retries.
func (j *jobRunner) ensureVerifiedObject(audited auditedSegment, done func(error)) {
	finish := func(verifiedID uint64) {
		j.findObject(audited, verifiedID, func(archiveIDs []uint64, err error) {
			continueWith(done, func() { j.markArchived(audited.stream, audited.Descriptor, archiveIDs, true, done) })(err)
		})
	}
	switch complete := audited.selectReplicas(audited.Replicas, copyComplete); {
	case !j.policy.needsArchival(audited.Descriptor):
		done(nil)
	case isOnlyInArchive(audited.Descriptor): // An earlier release archived it, or an operator copies it from another store.
		finish(0)
	case len(complete) == 0:
		done(errNoCompleteCopy)
	default:
		uploader := complete[j.env.Random.IntN(len(complete))].Node
		request := &transferRequest{Stream: audited.stream, Segment: audited.Descriptor, Priority: len(complete), IsUpload: true, ArchiveID: j.policy.archiveIDs[uploader]}
		if audited.Archived {
			request.Priority = lowestPriority
		}
		j.requestTransfer(uploader, request, continueWith(done, func() { finish(request.ArchiveID) }))
	}
}

// findObject fails unless each endpoint of a reachable node, other than that of verifiedID, has the object
// of a segment. Only that tells another address of the store from another store.
func (j *jobRunner) findObject(audited auditedSegment, verifiedID uint64, done func(archiveIDs []uint64, err error)) {
	j.policy.refreshArchiveIDs()
	archiveIDs := j.policy.usedArchiveIDs
	runConcurrently(archiveIDs, func(archiveID uint64, done func(error)) {
		nodes := slices.DeleteFunc(j.listReachableNodes(), func(node topology.NodeID) bool { return j.policy.archiveIDs[node] != archiveID })
		if archiveID == j.policy.archiveID {
			nodes = []topology.NodeID{j.env.Self}
		}
		if archiveID == verifiedID {
			done(nil)
			return
		}
		node := nodes[j.env.Random.IntN(len(nodes))]
		env.Call(j.env.Router, node, &objectRequest{audited.stream, audited.Descriptor, archiveID}, objectTimeout, func(_ env.Sender, reply *objectReply, err error) {
			if err == nil && !reply.IsFound {
				err = fmt.Errorf("the archive of node %s does not return the object", node)
			}
			done(err)
		})
	}, func(err error) { done(archiveIDs, err) })
}

// markArchived is the only step that drops the last replicas, for which the object must be verified.
func (j *jobRunner) markArchived(stream string, uploaded record.Descriptor, archiveIDs []uint64, isVerified bool, done func(error)) {
	j.readDescriptor(stream, uploaded, func(current record.Descriptor, err error) {
		if err == nil && !j.policy.getPolicy().HasArchive {
			err = errArchiveNotAgreed
		}
		if err != nil || !j.policy.needsArchival(current) {
			done(err)
			return
		}
		next := current
		next.Archived, next.ArchiveIDs = true, archiveIDs
		if isVerified && j.policy.getPolicy().ArchiveSurvivesSiteLoss {
			next.Replicas, next.IsAudited = nil, true
		}
		j.swapDescriptor(stream, current, next, done)
	})
}
