package repair

import (
	"errors"
	"slices"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// descriptorPageSize keeps a listing below 10 KB.
const descriptorPageSize = 64

// inspection compares the chosen state of one stream with the required state, and queues the
// work that is missing. It repeats until it finds none, so a job that fails needs no retry of its own.
type inspection struct {
	*coordinator
	task   *streamTask
	stream string
	// latest and listDescriptors give chosen values, except in a local inspection, which changes nothing.
	latest          record.Record
	listDescriptors descriptorLister
	// cursor is the end of the audited segments, and unfinishedFrom the start of the first that needs work.
	cursor, unfinishedFrom protocol.Offset
	// copiedEnd is the offset of a live log below which its segments are obsolete.
	copiedEnd protocol.Offset
	findings
	// isDegraded and wasUrgent are taken from the task, and returned to it unless the audit completes.
	isDegraded, wasUrgent bool
	// laggingSealCount is that of the task at the start.
	laggingSealCount int64
	release          func()
}

func (c *coordinator) newInspection(task *streamTask, release func()) *inspection {
	c.env.Metrics.Add(inspectionsCounter, 1)
	i := &inspection{coordinator: c, task: task, stream: task.Stream, cursor: task.From, unfinishedFrom: noOffset, release: release}
	i.isDegraded, i.wasUrgent, i.laggingSealCount = task.IsDegraded, task.IsUrgent, task.laggingSealCount
	task.From, task.repairCount, task.IsDegraded, task.IsUrgent = noOffset, 0, false, false
	return i
}

func (c *coordinator) inspectByQuorum(task *streamTask, release func()) {
	i := c.newInspection(task, release)
	task.NeedsQuorum, task.isDeletion, i.listDescriptors = false, false, c.node.Lease.ListDescriptors
	err := c.checkMajority(i.stream)
	if err != nil {
		i.finish(err)
		return
	}
	// ResolveRecord also seals an open segment whose owner is gone.
	c.node.Ingest.ResolveRecord(i.stream, func(chosen record.Record, err error) {
		if err != nil {
			i.finish(err)
			return
		}
		i.latest = chosen
		if chosen.Deleted {
			i.broadcastDeletion()
		}
		// The lease may not have expired yet, or too few replicas may have answered the probes.
		i.needsRetry = c.mayBeAbandoned(chosen.Open)
		i.inspectLiveLogs()
		i.moveDescriptors(continueWith(i.finish, i.runSteps))
	})
}

// runSteps runs the steps independently, so that an archive outage does not delay a repair.
func (i *inspection) runSteps() {
	steps := []func(done func(error)){i.enforceReconnectWindow, i.setBroadcastStartTime, i.trimLog, i.auditSegments}
	runConcurrently(steps, func(step func(func(error)), done func(error)) { step(done) }, i.finish)
}

// moveDescriptors creates the registers of the descriptors that are only in the record.
func (i *inspection) moveDescriptors(done func(error)) {
	sealed := i.latest.Sealed
	if len(sealed) == 0 {
		done(nil)
		return
	}
	// After a failed listing all are created, which is idempotent.
	i.node.Lease.ListDescriptors(i.stream, sealed[0].Start, len(sealed), func(moved []record.Descriptor, _ error) {
		missing := slices.DeleteFunc(slices.Clone(sealed), func(listed record.Descriptor) bool { return findSegment(moved, listed.ID) != nil })
		runConcurrently(missing, func(listed record.Descriptor, done func(error)) {
			i.node.Lease.CreateDescriptor(i.stream, listed, done)
		}, done)
	})
}

func (i *inspection) auditSegments(done func(error)) {
	i.cursor = max(i.cursor, i.latest.StartOffset)
	if i.cursor >= i.latest.SealedEnd {
		done(nil)
		return
	}
	i.listDescriptors(i.stream, i.cursor, descriptorPageSize, func(page []record.Descriptor, err error) {
		if err != nil || len(page) == 0 {
			done(err)
			return
		}
		runConcurrently(page, func(sealed record.Descriptor, done func(error)) {
			i.auditor.auditSegment(i.stream, sealed, func(audited auditedSegment) {
				work := i.planWork(audited)
				if !work.isEmpty() {
					i.unfinishedFrom = min(i.unfinishedFrom, audited.Start)
				}
				if work.isDeferred {
					i.scheduleInspection(i.task, routineRepairFactor*i.options.AuditDelay-i.getSealAge(audited.Descriptor))
				}
				i.queueWork(audited, work, &i.findings, func(kind jobKind, err error) { i.handleJobResult(audited, kind, err) })
				done(nil)
			})
		}, func(error) {
			i.cursor = page[len(page)-1].End
			i.auditSegments(done)
		})
	})
}

// handleJobResult requests the inspection that follows a change. A confirmation needs one only after an error.
func (c *coordinator) handleJobResult(audited auditedSegment, kind jobKind, err error) {
	if isConfirmation := kind == confirmationJob; isConfirmation == (err != nil) {
		c.requestInspection(streamReport{Stream: audited.stream, From: audited.Start, NeedsQuorum: true})
	}
}

func (i *inspection) finish(err error) {
	task, shard := i.task, i.getShard(i.stream)
	isCounted := i.latest.Exists() && i.cursor >= i.latest.SealedEnd || err == nil
	if i.isDegraded {
		i.uninspectedCount--
	}
	i.mergeReport(task, streamReport{
		From: min(i.unfinishedFrom, i.cursor), NeedsQuorum: err != nil && !errors.Is(err, errNotMoved), isBackground: true,
		IsDegraded: i.isDegraded && !isCounted, IsUrgent: i.isUrgent || i.wasUrgent && !isCounted,
	})
	task.isInspecting = false
	if i.latest.Exists() || err == nil {
		task.open = i.latest.Open
	}
	if err == nil && !i.needsRetry && (task.isInScanResult || task.backlog.UnderReplicatedSegments > 0) {
		task.isInScanResult = false
		shard.hasProgress = true
	}
	if isCounted || errors.Is(err, errNotMoved) {
		shard.taskBacklog.addMultiple(task.backlog, -1)
		shard.taskBacklog.addMultiple(i.backlog, 1)
		task.backlog = i.backlog
		i.advanceRepairedTask(task)
	}
	if isCounted {
		i.addLaggingSeals(task, -i.laggingSealCount)
	}
	if err != nil {
		i.env.Logger.Debug("inspection failed", "stream", i.stream, "error", err)
	}
	switch {
	case errors.Is(err, errNeedsQuorum):
		i.scheduleInspection(task, 0)
	case errors.Is(err, errNotMoved):
		i.scheduleInspection(task, routineDelayFactor*i.options.AuditDelay)
	case err != nil || i.needsRetry:
		i.scheduleRetry(task)
	default:
		task.retryCount = 0
		if task.timer == nil && task.open == nil {
			i.tasks.Delete(i.stream)
		}
	}
	i.env.Post(i.release)
}
