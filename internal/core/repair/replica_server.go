package repair

import (
	"errors"
	"slices"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// replicaServer serves the audits, copies and uploads that coordinators request.
type replicaServer struct {
	*nodeContext
	archiver  *archiver
	collector *collector
	inventory *inventory
	policy    *archivePolicy

	lookups workQueue[*auditRequest]
	// No key is in both copies and collector.collecting.
	copies, uploads transferSet
	checks          transferSet
	throttle        throttle
}

// serveAudit drops a request that has waited for pollInterval, since every coordinator may ask at once.
func (r *replicaServer) serveAudit(_ env.Sender, request *auditRequest, respond func(*auditReply)) {
	if r.node.Chunks.GetHealth().IsStalled {
		respond(&auditReply{slices.Repeat([]copyState{copyDamaged}, len(request.Copies)), r.inventory.advertised})
		return
	}
	isDropped := false
	timer := r.env.AfterFunc(pollInterval, func() {
		isDropped = true
		respond(&auditReply{})
	})
	r.lookups.addJob(request, 0, func(release func()) {
		timer.Stop()
		if isDropped {
			r.env.Post(release)
			return
		}
		r.lookUpCopies(request.Copies, func(states []copyState) {
			release()
			r.inventory.recordLookup(states, func() { respond(&auditReply{states, r.inventory.advertised}) })
		})
	})
}

func (r *replicaServer) lookUpCopies(copies []auditedCopy, done func([]copyState)) {
	starts := make([]env.SegmentStart, len(copies))
	for index, audited := range copies {
		starts[index] = env.SegmentStart{Key: audited.Key, Start: audited.Start}
	}
	r.env.Metrics.Add(auditedCopiesCounter, len(copies))
	r.node.Chunks.FindEnds(starts, func(ends []protocol.Offset, err error) {
		states, isFailed := make([]copyState, len(copies)), r.node.Chunks.GetHealth().Failed
		for index, audited := range copies {
			switch {
			case errors.Is(err, env.ErrQueueFull):
				states[index] = copyUnknown
			case err != nil || isFailed || ends[index] < audited.End || r.inventory.isDamaged(audited.Key):
				states[index] = copyDamaged
			default:
				states[index] = copyComplete
			}
		}
		done(states)
	})
}

func (r *replicaServer) serveTransfer(_ env.Sender, request *transferRequest, respond func(*transferReply)) {
	key := record.SegmentKey{Stream: request.Stream, ID: request.Segment.ID}
	priority := clampPriority(request.Priority)
	switch {
	case r.node.Chunks.GetHealth().IsStalled:
		respond(&transferReply{transferFailed})
	case request.IsCheck:
		r.checks.joinTransfer(key, priority, 1, respond, func(done func(error)) { r.checkCopy(key, request.Segment, done) })
	case request.IsUpload && r.policy.getPolicy().HasArchive && request.ArchiveID == r.policy.archiveID:
		r.uploads.joinTransfer(key, priority, 1, respond, func(done func(error)) { r.archiver.uploadSegment(request.Stream, request.Segment, done) })
	case !request.IsUpload && priority > priorityOneRegion && r.node.Replica.GetRenewalAge(key) < pollInterval && !r.copies.hasJob(key):
		// The segment's writer still feeds this trailing copy.
		r.env.AfterFunc(pollInterval, func() { respond(&transferReply{transferPending}) })
	case !request.IsUpload && !r.collector.collecting[key]:
		if r.copies.hasJob(key) && priority < r.copies.getPriority(key) {
			r.throttle.raisePriority(key, priority)
		}
		r.copies.joinTransfer(key, priority, getCopyWeight(request.Segment), respond, func(done func(error)) {
			r.copySegment(key, request, func(err error) { r.confirmStall(key, request.Segment, err, done) })
		})
	default:
		respond(&transferReply{transferFailed})
	}
}
