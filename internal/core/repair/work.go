package repair

import (
	"slices"

	"github.com/covey-live/baton/internal/core/lease/record"
)

// The priorities of repairs, most urgent first.
const (
	// priorityOneCopy and priorityOneRegion segments would not survive the loss of one region.
	priorityOneCopy = iota
	priorityOneRegion
	priorityMissingCopy
	lowestPriority
)

type jobKind uint8

const (
	repairJob jobKind = iota
	archivalJob
	confirmationJob
)

// segmentWork is what a sealed segment needs.
type segmentWork struct {
	backlog Backlog
	// step is the repair that is possible now, or nil.
	step                                          *repairStep
	needsRepair, needsArchival, needsConfirmation bool
	// isUrgent is set if step restores a segment that would not survive the loss of one region.
	isUrgent bool
	// isDeferred is set if a missing copy is not repaired, or counts as lagging, only because the seal is recent.
	isDeferred bool
}

func (w segmentWork) isEmpty() bool {
	return !w.needsRepair && !w.needsArchival && !w.needsConfirmation
}

// findings sums the work that an inspection or a scan found.
type findings struct {
	backlog    Backlog
	needsRetry bool
	// isUrgent shortens the delay of the retry, in case the job of an urgent repair fails.
	isUrgent bool
	rejected rejectedJobs
}

// rejectedJobs counts the jobs that found their queue full, and names the queue of the most urgent.
type rejectedJobs struct {
	count    int
	queue    *workQueue[record.SegmentKey]
	kind     jobKind
	priority int
}

func (c *coordinator) planWork(audited auditedSegment) (work segmentWork) {
	step, isSatisfied := c.planner.planStep(audited)
	work.isDeferred = !isSatisfied && c.isRecent(audited.Descriptor)
	if c.options.OmitsThirdCopy && !audited.Archived && c.isRecent(audited.Descriptor) && c.getPriority(audited) >= priorityMissingCopy {
		step, isSatisfied = nil, true
	}
	work.step, work.needsRepair = step, !isSatisfied
	completeCount, requiredCount := audited.countCompleteCopies(), c.policy.countRequiredCopies(audited.Descriptor)
	work.isUrgent = step != nil && !c.policy.hasReachableObject(audited.Descriptor) && completeCount > 0 && c.getPriority(audited) <= priorityOneRegion
	if !isSatisfied && requiredCount > 0 && (c.getPriority(audited) <= priorityOneRegion || completeCount < requiredCount && (step == nil || !c.isRoutineRepair(audited))) {
		work.backlog.UnderReplicatedSegments, work.isDeferred = 1, false
	} else if !isSatisfied && completeCount < requiredCount {
		work.backlog.LaggingSegments = 1
	}
	work.needsArchival = c.policy.needsArchival(audited.Descriptor)
	if work.needsArchival {
		work.backlog.UnarchivedSegments, work.backlog.UnarchivedBytes = 1, int64(audited.End-audited.Start)
	}
	work.needsConfirmation = c.uptime.needsConfirmationTime(audited.Descriptor) || !audited.IsAudited && completeCount == len(audited.Replicas)
	if work.needsArchival && c.isRecent(audited.Descriptor) { // The swap that records the upload confirms it too.
		work.needsConfirmation = false
	}
	return work
}

// queueWork queues the jobs of work and adds it to found. Each job passes its result to onResult.
func (c *coordinator) queueWork(audited auditedSegment, work segmentWork, found *findings, onResult func(jobKind, error)) {
	found.backlog.addMultiple(work.backlog, 1)
	found.isUrgent = found.isUrgent || work.isUrgent
	found.needsRetry = found.needsRetry || work.needsRepair || work.needsArchival
	priority, shard := c.getPriority(audited), c.getShard(audited.stream)
	queueJob := func(kind jobKind, queue *workQueue[record.SegmentKey], weight int, run segmentJob) {
		isNewRepair := kind == repairJob && !queue.hasJob(audited.getKey())
		isQueued := queue.addWeightedJob(audited.getKey(), priority, weight, func(release func()) {
			run(audited, func(err error) {
				if kind == repairJob {
					shard.repairJobCount--
				}
				if err != nil {
					c.env.Logger.Debug("segment job failed", "segment", audited.getKey(), "error", err)
				}
				onResult(kind, err)
				if task, found := c.tasks.Get(audited.stream); found && kind == repairJob && err == nil { // It counts the jobs of scans too.
					task.repairCount++
					c.advanceRepairedTask(task)
				} else if found && kind == repairJob && c.isRoutineRepair(audited) {
					task.failedRepairEnd = audited.End
					c.scheduleInspection(task, c.getShortDelay())
				}
				release()
			})
		})
		if rejected := &found.rejected; !isQueued {
			if rejected.count == 0 || kind < rejected.kind || kind == rejected.kind && priority < rejected.priority {
				rejected.queue, rejected.kind, rejected.priority = queue, kind, priority
			}
			found.needsRetry = true
			rejected.count++
		} else if isNewRepair {
			shard.repairJobCount++
		}
	}
	if work.step != nil {
		run, minWeight := c.jobs.withChosenState(c.jobs.repairSegment), minExchangeWeight
		if slices.Equal(work.step.replicas, audited.Replicas) { // Completing a listed copy needs no quorum.
			minWeight = minCopyWeight
			run = func(audited auditedSegment, done func(error)) {
				c.jobs.completeCopies(audited, work.step.targets, done)
			}
		}
		queueJob(repairJob, &c.repairs, max(getCopyWeight(audited.Descriptor), minWeight), run)
	}
	if work.needsArchival && c.policy.getPolicy().HasArchive {
		queue := &c.archivals
		if audited.Archived {
			queue = &c.objectChecks
		}
		queueJob(archivalJob, queue, 1, c.jobs.withChosenState(c.jobs.archiveSegment))
	}
	// A second swap would defeat that of a repair, unless the repair keeps failing and delays retention.
	if changesReplicas := work.step != nil && !slices.Equal(work.step.replicas, audited.Replicas); work.needsConfirmation && (!changesReplicas || audited.ConfirmedAt == 0 && !c.isRecent(audited.Descriptor)) {
		run := c.jobs.confirmSegment
		if audited.Version > 0 { // Version 0 has only one possible value.
			run = c.jobs.withChosenState(run)
		}
		queueJob(confirmationJob, &c.confirmations, 1, run)
	}
}

func (n *nodeContext) getPriority(audited auditedSegment) int {
	switch complete := audited.selectReplicas(audited.Replicas, copyComplete); {
	case isOnlyInArchive(audited.Descriptor):
		return lowestPriority
	case len(complete) <= 1:
		return priorityOneCopy
	case n.lacksRegionSpread(complete):
		return priorityOneRegion
	case len(complete) < record.ReplicaCount:
		return priorityMissingCopy
	default:
		return lowestPriority
	}
}

// isRoutineRepair reports a recently sealed segment with three replicas, none of which had a fault. Takeovers leave
// such segments with a short third copy all the time, so alerts and removals of nodes must not wait for them. A failed repair is a fault.
func (c *coordinator) isRoutineRepair(audited auditedSegment) bool {
	if task, found := c.tasks.Get(audited.stream); found && audited.End <= task.failedRepairEnd {
		return false
	}
	return !audited.IsAudited && c.isRecent(audited.Descriptor) && len(audited.Replicas) >= record.ReplicaCount &&
		!slices.ContainsFunc(audited.Replicas, c.monitor.hadFault)
}
