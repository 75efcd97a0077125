package repair

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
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

func (s *Service) planWork(audited auditedSegment) (work segmentWork) {
	step, isSatisfied := s.planStep(audited)
	work.isDeferred = !isSatisfied && s.isRecent(audited.Descriptor)
	if s.options.OmitsThirdCopy && !audited.Archived && s.isRecent(audited.Descriptor) && s.getPriority(audited) >= priorityMissingCopy {
		step, isSatisfied = nil, true
	}
	work.step, work.needsRepair = step, !isSatisfied
	completeCount, requiredCount := audited.countCompleteCopies(), s.countRequiredCopies(audited.Descriptor)
	work.isUrgent = step != nil && !s.mayBeInOwnArchive(audited.Descriptor) && completeCount > 0 && s.getPriority(audited) <= priorityOneRegion
	if !isSatisfied && requiredCount > 0 && (s.getPriority(audited) <= priorityOneRegion || completeCount < requiredCount && (step == nil || !s.isRoutineRepair(audited))) {
		work.backlog.UnderReplicatedSegments, work.isDeferred = 1, false
	} else if !isSatisfied && completeCount < requiredCount {
		work.backlog.LaggingSegments = 1
	}
	work.needsArchival = s.needsArchival(audited.Descriptor)
	if work.needsArchival {
		work.backlog.UnarchivedSegments, work.backlog.UnarchivedBytes = 1, int64(audited.End-audited.Start)
	}
	work.needsConfirmation = audited.ConfirmedAt == 0 || !audited.IsAudited && completeCount == len(audited.Replicas)
	if work.needsArchival && s.isRecent(audited.Descriptor) { // The swap that records the upload confirms it too.
		work.needsConfirmation = false
	}
	return work
}

// queueWork queues the jobs of work and adds it to found. Each job passes its result to onResult.
func (s *Service) queueWork(audited auditedSegment, work segmentWork, found *findings, onResult func(jobKind, error)) {
	found.backlog.addMultiple(work.backlog, 1)
	found.isUrgent = found.isUrgent || work.isUrgent
	found.needsRetry = found.needsRetry || work.needsRepair || work.needsArchival
	priority, shard := s.getPriority(audited), s.getShard(audited.stream)
	queueJob := func(kind jobKind, queue *workQueue[record.SegmentKey], weight int, run segmentJob) {
		isNewRepair := kind == repairJob && !queue.hasJob(audited.getKey())
		isQueued := queue.addWeightedJob(audited.getKey(), priority, weight, func(release func()) {
			run(audited, func(err error) {
				if kind == repairJob {
					shard.repairJobCount--
				}
				if err != nil {
					s.env.Logger.Debug("segment job failed", "segment", audited.getKey(), "error", err)
				}
				onResult(kind, err)
				if task, found := s.tasks.Get(audited.stream); found && kind == repairJob && err == nil { // It counts the jobs of scans too.
					task.repairCount++
					s.advanceRepairedTask(task)
				} else if found && kind == repairJob && s.isRoutineRepair(audited) {
					task.failedRepairEnd = audited.End
					s.scheduleInspection(task, s.getShortDelay())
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
		run, minWeight := s.withChosenState(s.repairSegment), minExchangeWeight
		if slices.Equal(work.step.replicas, audited.Replicas) { // Completing a listed copy needs no quorum.
			minWeight = minCopyWeight
			run = func(audited auditedSegment, done func(error)) { s.completeCopies(audited, work.step.targets, done) }
		}
		queueJob(repairJob, &s.repairs, max(getCopyWeight(audited.Descriptor), minWeight), run)
	}
	if work.needsArchival && s.getPolicy().HasArchive {
		queue := &s.archivals
		if audited.Archived {
			queue = &s.objectChecks
		}
		queueJob(archivalJob, queue, 1, s.withChosenState(s.archiveSegment))
	}
	// A second swap would defeat that of a repair, unless the repair keeps failing and delays retention.
	if changesReplicas := work.step != nil && !slices.Equal(work.step.replicas, audited.Replicas); work.needsConfirmation && (!changesReplicas || audited.ConfirmedAt == 0 && !s.isRecent(audited.Descriptor)) {
		run := s.confirmSegment
		if audited.Version > 0 { // Version 0 has only one possible value.
			run = s.withChosenState(run)
		}
		queueJob(confirmationJob, &s.confirmations, 1, run)
	}
}

func (s *Service) getPriority(audited auditedSegment) int {
	switch complete := audited.selectReplicas(audited.Replicas, copyComplete); {
	case isOnlyInArchive(audited.Descriptor):
		return lowestPriority
	case len(complete) <= 1:
		return priorityOneCopy
	case s.lacksRegionSpread(complete):
		return priorityOneRegion
	case len(complete) < record.ReplicaCount:
		return priorityMissingCopy
	default:
		return lowestPriority
	}
}

// lacksRegionSpread reports that replicas are all in one region, and that the cluster has another.
func (s *Service) lacksRegionSpread(replicas []record.Replica) bool {
	distinct, _ := s.partitionByRegion(replicas)
	return len(distinct) == 1 && slices.ContainsFunc(s.env.Topology.Map().Nodes, func(node topology.Node) bool {
		return node.State == topology.NodeActive && !s.hasRegion(distinct, node.Region)
	})
}

// isRoutineRepair reports a recently sealed segment with three replicas, none of which had a fault. Takeovers leave
// such segments with a short third copy all the time, so alerts and removals of nodes must not wait for them. A failed repair is a fault.
func (s *Service) isRoutineRepair(audited auditedSegment) bool {
	if task, found := s.tasks.Get(audited.stream); found && audited.End <= task.failedRepairEnd {
		return false
	}
	return !audited.IsAudited && s.isRecent(audited.Descriptor) && len(audited.Replicas) >= record.ReplicaCount &&
		!slices.ContainsFunc(audited.Replicas, s.hadFault)
}

func (s *Service) isRecent(sealed record.Descriptor) bool {
	return s.getSealAge(sealed).Abs() < routineRepairFactor*s.options.AuditDelay
}

func (s *Service) getSealAge(sealed record.Descriptor) time.Duration {
	return s.env.WallTime().Sub(time.UnixMilli(sealed.SealedAt))
}

func (s *Service) isUnreachable(replica record.Replica) bool {
	return !s.node.Peers.GetStatus(replica.Node).IsReachable
}

// isInterrupted reports that the boot that replica names is not reachable.
func (s *Service) isInterrupted(replica record.Replica) bool {
	status := s.node.Peers.GetStatus(replica.Node)
	return !status.IsReachable || status.Boot != replica.Boot
}

func (s *Service) hadFault(replica record.Replica) bool {
	history := s.histories[replica.Node]
	hasLostCopies := history != nil && s.env.Now() < history.damagedUntil
	return hasLostCopies || s.isInterrupted(replica) || !s.node.Peers.GetStatus(replica.Node).AcceptsSegments
}
