package repair

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/clock"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxClockSpread limits how much longer a fast clock retains a segment when only two sites answer.
	maxClockSpread = time.Minute
	// maxConcurrentConfirmations allows about 200 seals per second, at three round trips of 100 ms each.
	maxConcurrentConfirmations = 64
)

var errTrimmed = errors.New("segment is trimmed")

// segmentJob calls done once, in a later event.
type segmentJob = func(audited auditedSegment, done func(error))

// jobRunner repairs, archives and confirms sealed segments, and proposes their next descriptor versions.
type jobRunner struct {
	*nodeContext
	auditor     *auditor
	coordinator *coordinator
	planner     *planner
	policy      *archivePolicy
	prober      *lostNodeProber
}

// withChosenState runs job on the chosen descriptor and the copies that the segment has when it starts.
func (j *jobRunner) withChosenState(job segmentJob) segmentJob {
	return func(queued auditedSegment, done func(error)) {
		j.readDescriptor(queued.stream, queued.Descriptor, func(current record.Descriptor, err error) {
			if err != nil {
				done(err)
				return
			}
			j.auditor.auditSegment(queued.stream, current, func(audited auditedSegment) { job(audited, done) })
		})
	}
}

// confirmSegment records the time from which retention counts, and that all copies are complete.
func (j *jobRunner) confirmSegment(audited auditedSegment, done func(error)) {
	next := audited.Descriptor
	next.IsAudited = audited.IsAudited || audited.countCompleteCopies() == len(audited.Replicas)
	if next.IsAudited == audited.IsAudited && !j.coordinator.uptime.needsConfirmationTime(next) {
		j.env.Post(func() { done(nil) })
		return
	}
	j.swapDescriptor(audited.stream, audited.Descriptor, next, done)
}

// readDescriptor returns the latest chosen version of a descriptor that has been in its register.
func (j *jobRunner) readDescriptor(stream string, sealed record.Descriptor, done func(record.Descriptor, error)) {
	j.node.Lease.ListDescriptors(stream, sealed.Start, 1, func(page []record.Descriptor, err error) {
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

// completeCopies has each of targets complete and verify its copy.
func (j *jobRunner) completeCopies(audited auditedSegment, targets []record.Replica, done func(error)) {
	request := &transferRequest{Stream: audited.stream, Segment: audited.Descriptor, Priority: j.getPriority(audited), SalvageSources: j.prober.listSalvageSources(audited)}
	isStalled := true
	runConcurrently(targets, func(target record.Replica, done func(error)) {
		j.requestTransfer(target.Node, request, func(err error) {
			isStalled = isStalled && errors.Is(err, errNoSource)
			done(err)
		})
	}, func(err error) {
		j.coordinator.recordRepairResult(audited, request.SalvageSources, isStalled)
		done(err)
	})
}

// verifyCopies is completeCopies followed by an audit, since one copy may fail while another is being read.
func (j *jobRunner) verifyCopies(audited auditedSegment, targets []record.Replica, done func(error)) {
	j.completeCopies(audited, targets, continueWith(done, func() {
		j.auditor.auditSegment(audited.stream, audited.Descriptor, func(current auditedSegment) {
			if complete := current.selectReplicas(targets, copyComplete); len(complete) < len(targets) {
				done(fmt.Errorf("%d verified copies are still complete, expected %d", len(complete), len(targets)))
				return
			}
			done(nil)
		})
	}))
}

// repairSegment takes steps until the replica set of a chosen descriptor needs no further change.
func (j *jobRunner) repairSegment(audited auditedSegment, done func(error)) {
	step, _ := j.planner.planStep(audited)
	if step == nil {
		j.confirmSegment(audited, done)
		return
	}
	completeCopies := j.completeCopies
	if len(step.replicas) < len(audited.Replicas) {
		completeCopies = j.verifyCopies
	}
	completeCopies(audited, step.targets, continueWith(done, func() {
		if slices.Equal(step.replicas, audited.Replicas) {
			done(nil)
			return
		}
		next := audited.Descriptor
		isNew := func(replica record.Replica) bool { return !hasReplica(audited.Replicas, replica.Node) }
		// A new replica may lose its disk before next is chosen.
		next.Replicas, next.IsAudited = step.replicas, next.IsAudited && !slices.ContainsFunc(step.replicas, isNew)
		j.swapDescriptor(audited.stream, audited.Descriptor, next, func(err error) {
			// The replica that the previous step dropped causes a conflict when it supersedes its copy.
			if err != nil && protocol.GetCode(err) != protocol.CodeConflict {
				done(err)
				return
			}
			j.withChosenState(j.repairSegment)(audited, done)
		})
	}))
}

// swapDescriptor proposes next as the successor of current, which is chosen. The first successor gets ConfirmedAt.
func (j *jobRunner) swapDescriptor(stream string, current, next record.Descriptor, done func(error)) {
	next.Version = current.Version + 1
	if !j.coordinator.uptime.needsConfirmationTime(next) {
		j.proposeDescriptor(stream, current, next, done)
		return
	}
	j.readConfirmationTime(func(confirmedAt, confirmedUptime int64, err error) {
		if err == nil {
			next.ConfirmedAt, next.ConfirmedUptime = cmp.Or(next.ConfirmedAt, confirmedAt), confirmedUptime
		} else if next.Archived == current.Archived && next.IsAudited == current.IsAudited && slices.Equal(next.Replicas, current.Replicas) {
			done(err)
			return
		}
		j.proposeDescriptor(stream, current, next, func(swapErr error) {
			if maxAge := j.policy.getPolicy().Retention.MaxAge; maxAge > 0 && err == nil {
				j.coordinator.scheduleExpiry(stream, maxAge)
			}
			done(cmp.Or(swapErr, err))
		})
	})
}

// readConfirmationTime passes upper bounds of both clocks of retention.Time to done, in milliseconds.
func (j *jobRunner) readConfirmationTime(done func(calendar, uptime int64, err error)) {
	j.node.Clock.ReadBounds(func(bounds clock.Bounds, err error) {
		if spread := bounds.Latest.Sub(bounds.Earliest); spread > maxClockSpread {
			err = fmt.Errorf("the clocks of the reachable sites differ by %v, expected at most %v", spread, maxClockSpread)
		}
		if err != nil {
			done(0, 0, err)
			return
		}
		j.coordinator.uptime.readUpperBound(func(uptime int64, err error) { done(bounds.Latest.UnixMilli()+1, uptime, err) })
	})
}

// proposeDescriptor checks new replicas in the event that proposes them, which the removal of a node relies on.
func (j *jobRunner) proposeDescriptor(stream string, current, next record.Descriptor, done func(error)) {
	for _, replica := range next.Replicas {
		if !hasReplica(current.Replicas, replica.Node) && (!j.isActive(replica.Node) || j.node.Peers.GetStatus(replica.Node).Boot != replica.Boot) {
			done(fmt.Errorf("node %s restarted or became inactive during the copy", replica.Node))
			return
		}
	}
	j.node.Lease.SwapDescriptor(stream, next, func(err error) {
		// Even after an error, next may be chosen.
		j.notifyDroppedReplicas(stream, current, next.Replicas)
		done(err)
	})
}

func (j *jobRunner) notifyDroppedReplicas(stream string, previous record.Descriptor, remaining []record.Replica) {
	for _, replica := range previous.Replicas {
		if !hasReplica(remaining, replica.Node) && j.node.Peers.GetStatus(replica.Node).IsReachable {
			j.env.Router.Send(replica.Node, &obsoleteCopy{record.SegmentKey{Stream: stream, ID: previous.ID}})
		}
	}
}

// requestTransfer repeats request until node reports its result, each time with the priority that its job has reached.
func (j *jobRunner) requestTransfer(node topology.NodeID, request *transferRequest, done func(error)) {
	env.Call(j.env.Router, node, request, callTimeout, func(_ env.Sender, reply *transferReply, err error) {
		switch {
		case err != nil:
			done(fmt.Errorf("transfer on node %s: %w", node, err))
		case reply.Status == transferPending:
			repeated := *request
			if !request.IsUpload {
				repeated.Priority = min(request.Priority, j.coordinator.repairs.getPriority(record.SegmentKey{Stream: request.Stream, ID: request.Segment.ID}))
			}
			j.requestTransfer(node, &repeated, done)
		case reply.Status == transferVerified:
			done(nil)
		case reply.Status == transferStalled:
			done(fmt.Errorf("transfer on node %s: %w", node, errNoSource))
		default:
			done(fmt.Errorf("transfer on node %s failed: is_upload=%t", node, request.IsUpload))
		}
	})
}
