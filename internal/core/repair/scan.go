package repair

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/repair/retention"
)

const (
	// A page takes about 1 ms, so scans use at most a third of the event loop.
	scanPageSize  = 256
	scanPageDelay = 2 * time.Millisecond
	// maxScanAudits, in segments, keeps scans at their full rate over a round trip of 120 ms.
	maxScanAudits = 64 * maxBatchEntries
	// maxScanTasks bounds the tasks that scans create to about 8 MB. A later scan creates the rest.
	maxScanTasks = 1 << 14
)

// shardScan is one pass over the local registers of a shard, after they were merged with those of a
// majority. It reads no quorum, and asks only the replicas that may lack their copy.
type shardScan struct {
	*coordinator
	shard      *shardState
	shardIndex int
	// conditions are those at the start of the scan.
	conditions  conditionSet
	isFullAudit bool
	startedAt   time.Duration
	cancelSync  func()
	isSynced    bool
	// now is set if the retention policy needs a time.
	now    retention.Time
	cursor lease.Cursor
	// pendingCount counts the unanswered audits, and the listing until it ends.
	pendingCount, pageCount int

	findings
	// byNode has entries only for the nodes in conditions.
	byNode   map[topology.NodeID]nodeBacklog
	rescanAt time.Duration
	// dependentSegments has at most maxDependentSegments entries.
	dependentSegments []dependentSegment
}

func (c *coordinator) startScan(shardIndex int) {
	c.env.Metrics.Add(scansCounter, 1)
	shard := &c.shards[shardIndex]
	scan := &shardScan{
		coordinator: c, shard: shard, shardIndex: shardIndex, conditions: c.monitor.conditions, isFullAudit: c.env.Now() >= shard.fullAuditAt,
		startedAt: c.env.Now(), pendingCount: 1, byNode: map[topology.NodeID]nodeBacklog{},
	}
	shard.running, shard.outdatedAt, shard.dueAt, shard.hasProgress, shard.hasNewStall = scan, never, never, false, false
	scan.cancelSync = c.node.Lease.SyncShard(shardIndex, func() {
		c.readRetentionTime(func(now retention.Time, err error) {
			scan.now, scan.needsRetry, scan.isSynced = now, err != nil, true
			c.scans = append(c.scans, scan)
			if len(c.scans) == 1 {
				c.env.AfterFunc(scanPageDelay, c.continueScans)
			}
		})
	})
}

// continueScans lists one page. It repeats while scans is not empty.
func (c *coordinator) continueScans() {
	scan := c.scans[0]
	finishPage := func(registerCount int) {
		if scan.shard.running != scan || scan.cursor == "" && scan.pageCount > 0 {
			c.scans = slices.Delete(c.scans, 0, 1)
			scan.completeStep()
		}
		if len(c.scans) > 0 {
			c.env.AfterFunc(scanPageDelay*time.Duration(registerCount)/scanPageSize, c.continueScans)
		}
	}
	switch {
	case scan.shard.running != scan:
		finishPage(0)
	case c.scanAuditCount >= maxScanAudits:
		finishPage(scanPageSize)
	default:
		c.node.Lease.ListLocalRegisters(scan.shardIndex, scan.cursor, scanPageSize, func(page []lease.StoredRegister, next lease.Cursor, err error) {
			if err != nil || scan.shard.running != scan { // After a permanent error, this node stops coordinating.
				finishPage(scanPageSize)
				return
			}
			scan.scanPage(page, next)
			finishPage(len(page))
		})
	}
}

func (scan *shardScan) completeStep() {
	scan.pendingCount--
	if scan.pendingCount == 0 && scan.shard.running == scan {
		scan.finishScan(scan)
	}
}

func (scan *shardScan) scanPage(page []lease.StoredRegister, next lease.Cursor) {
	scan.env.Metrics.Add(scannedRegistersCounter, len(page))
	scan.cursor = next
	scan.pageCount++
	for start, end := 0, 0; start < len(page); start = end {
		for end < len(page) && page[end].Stream == page[start].Stream {
			end++
		}
		scan.scanStream(page[start].Stream, page[start:end])
	}
}

// scanStream handles adjacent registers of one stream. Its record is the last of all its registers.
func (scan *shardScan) scanStream(stream string, registers []lease.StoredRegister) {
	latest := registers[len(registers)-1].Record
	if latest == nil {
		latest = new(scan.node.Lease.GetLocalRecord(stream))
		scan.needsRetry = scan.needsRetry || !latest.Exists()
	}
	for _, stored := range registers {
		switch sealed := stored.Descriptor; {
		case sealed == nil:
			scan.scanRecord(stored, registers)
		case sealed.End <= latest.StartOffset:
			scan.delegateStream(streamReport{Stream: stream, From: noOffset, NeedsQuorum: true})
		default:
			if stored.IsUnconfirmed() {
				scan.delegateStream(streamReport{Stream: stream, From: sealed.Start, NeedsQuorum: true})
			}
			if sealed.Start <= latest.StartOffset {
				if remaining, expires := scan.policy.getPolicy().Retention.GetTimeToLive(*sealed, latest.SealedEnd, scan.now); expires {
					scan.scheduleExpiry(stream, remaining)
				}
			}
			scan.scanSegment(stream, *sealed, true)
		}
	}
}

func (scan *shardScan) scanRecord(stored lease.StoredRegister, registers []lease.StoredRegister) {
	stream, latest := stored.Stream, *stored.Record
	for _, sealed := range latest.Sealed {
		isRegister := func(other lease.StoredRegister) bool {
			return other.Descriptor != nil && other.Descriptor.End == sealed.End
		}
		if !slices.ContainsFunc(registers, isRegister) && !scan.node.Lease.HasLocalDescriptor(stream, sealed.End) {
			scan.scanSegment(stream, sealed, false)
		}
	}
	needsQuorum := stored.IsUnconfirmed() || needsStartTime(latest) || scan.mayBeAbandoned(latest.Open) || scan.needsPurge(stream, latest) || isRetainedLiveLog(stream, latest)
	if !needsQuorum && latest.Open == nil && !isAwaitingReconnect(latest) {
		return
	}
	report := streamReport{Stream: stream, From: latest.SealedEnd, NeedsQuorum: needsQuorum}
	// A live owner rolls away from a failed replica before a scan starts, so this segment is blocked or abandoned.
	report.isInScanResult = latest.Open != nil && slices.ContainsFunc(latest.Open.Replicas, scan.isInterrupted)
	if report.isInScanResult {
		scan.backlog.UnderReplicatedSegments++
		scan.needsRetry = true
		for _, replica := range latest.Open.Replicas {
			scan.countOnNode(replica.Node, nodeBacklog{OpenSegments: 1, ExampleStream: stream})
		}
		scan.recordOpenDependency(stream, *latest.Open)
	}
	scan.delegateStream(report)
	// No replica tracks the lease of such a segment, and an outage of any one of them would block it.
	isRunning := func(replica record.Replica) bool { return !scan.isInterrupted(replica) }
	if _, found := scan.tasks.Get(stream); found && report.isInScanResult && !slices.ContainsFunc(latest.Open.Replicas, isRunning) {
		scan.advanceInspection(streamReport{Stream: stream, From: noOffset, isBackground: true})
	}
}

// scanSegment audits a sealed segment. One without a register may not be chosen, so it gets no job here.
func (scan *shardScan) scanSegment(stream string, sealed record.Descriptor, hasRegister bool) {
	isTrusted := func(node topology.NodeID) bool {
		condition := scan.conditions[node]
		return sealed.IsAudited && condition.presence == nodePresent && condition.audit == auditID{} && condition.state <= topology.NodeDraining
	}
	scan.pendingCount++
	scan.scanAuditCount++
	_, isStalled := scan.shard.stalledRepairs[record.SegmentKey{Stream: stream, ID: sealed.ID}]
	skipsAudit := func(node topology.NodeID) bool { return !scan.isFullAudit && !isStalled && isTrusted(node) }
	scan.auditor.auditReplicas(stream, sealed, skipsAudit, func(audited auditedSegment) {
		// The next scan would not ask a trusted node again, so a task has to follow its copy.
		isUnexpected := slices.ContainsFunc(sealed.Replicas, func(replica record.Replica) bool {
			return audited.getState(replica.Node) == copyDamaged && isTrusted(replica.Node)
		})
		scan.countSegment(audited, !hasRegister || isUnexpected)
		scan.scanAuditCount--
		scan.completeStep()
	})
}

func (scan *shardScan) countSegment(audited auditedSegment, needsTask bool) {
	missingCount := scan.policy.countRequiredCopies(audited.Descriptor) - audited.countCompleteCopies()
	isAtRisk, isCopyExpected := missingCount > 1, audited.IsAudited || audited.Archived && missingCount > 0
	for _, replica := range audited.Replicas {
		if isAtRisk {
			scan.countOnNode(replica.Node, nodeBacklog{AtRiskSegments: 1, ExampleStream: audited.stream})
		}
		if isCopyExpected && audited.getState(replica.Node) != copyComplete {
			scan.needsRetry = true
			scan.countOnNode(replica.Node, nodeBacklog{MissingCopies: 1})
		}
	}
	undamaged := filterReplicas(audited.Replicas, func(node topology.NodeID) bool { return audited.getState(node) != copyDamaged })
	if len(undamaged) == 1 && !audited.Archived {
		scan.countOnNode(undamaged[0].Node, nodeBacklog{LastCopies: 1, LastCopyStream: audited.stream})
	}
	scan.recordSealedDependency(audited)
	if scan.isUnrecoverable(audited) {
		scan.backlog.addMultiple(Backlog{UnrecoverableSegments: 1, UnrecoverableStream: audited.stream, UnrecoverableEnd: audited.End}, 1)
	}
	work := scan.planWork(audited)
	isLeaving := slices.ContainsFunc(audited.Replicas, scan.isInactive)
	isInOtherStore := work.needsArchival && audited.Archived && !scan.policy.isInOwnArchive(audited.Descriptor)
	switch isCounted := work.backlog.UnderReplicatedSegments > 0 || isInOtherStore; {
	case work.isEmpty() && !needsTask:
	case needsTask || !isCounted && !isLeaving && scan.isRecent(audited.Descriptor):
		// A busy shard always has recent segments, so their work must not call for another scan.
		if isCounted {
			scan.backlog.addMultiple(work.backlog, 1)
			scan.needsRetry = true
		}
		scan.delegateStream(streamReport{Stream: audited.stream, From: audited.Start, NeedsQuorum: isCounted || isLeaving, IsUrgent: work.isUrgent, isInScanResult: isCounted})
		if _, found := scan.tasks.Get(audited.stream); found && isCounted && work.step != nil {
			scan.advanceInspection(streamReport{Stream: audited.stream, From: audited.Start, isBackground: true})
		}
	default:
		scan.needsRetry = true
		shard := scan.shard
		scan.queueWork(audited, work, &scan.findings, func(kind jobKind, err error) {
			if err == nil && kind != confirmationJob {
				shard.recordProgress(kind == repairJob && isCounted)
			}
		})
	}
}

func (scan *shardScan) countOnNode(node topology.NodeID, found nodeBacklog) {
	if _, hasCondition := scan.conditions[node]; hasCondition {
		found.add(scan.byNode[node])
		scan.byNode[node] = found
	}
}

// delegateStream requests an inspection, which runs after those that acceptors request.
func (scan *shardScan) delegateStream(report streamReport) {
	if _, found := scan.tasks.Get(report.Stream); !found && scan.tasks.Len() >= 2*maxScanTasks {
		scan.needsRetry = true
		return
	}
	report.isBackground = true
	scan.requestInspection(report)
}
