package repair

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
)

// coordinator scans the shards that this node coordinates, inspects their streams, and queues the jobs that they need.
type coordinator struct {
	*nodeContext
	archiver *archiver
	auditor  *auditor
	counter  *backlogCounter
	jobs     *jobRunner
	monitor  *conditionMonitor
	planner  *planner
	policy   *archivePolicy
	prober   *lostNodeProber
	uptime   *uptimeCounter

	shards []shardState
	// dueScans has the indexes of the shards whose scan awaits its start.
	dueScans workQueue[int]
	// scans holds those that are ready to list registers. scanAuditCount counts their unanswered audits.
	scans          []*shardScan
	scanAuditCount int
	// Until promptScansUntil, no scan waits for an unreachable node to return.
	promptScansUntil time.Duration
	// Until unpacedScansUntil, an operator waits for the scans.
	unpacedScansUntil time.Duration
	// tasks has the streams that are live, changed recently, or need work soon.
	tasks                               env.OrderedMap[string, *streamTask]
	localInspections, quorumInspections workQueue[string]
	// degradedStreams await prioritizeDegradedStream, which a storm makes due while its takeovers run.
	degradedStreams workQueue[string]
	repairs         workQueue[record.SegmentKey]
	archivals       workQueue[record.SegmentKey]
	// objectChecks has the archivals of segments that are archived already, which may be all retained ones at once.
	objectChecks  workQueue[record.SegmentKey]
	confirmations workQueue[record.SegmentKey]
	// uninspectedCount counts the tasks and inspections that have a degraded segment to count.
	uninspectedCount int
}

func (c *coordinator) serveReport(_ env.Sender, request *reportRequest, respond func(*reportReply)) {
	for _, report := range request.Streams {
		c.requestInspection(report)
	}
	respond(&reportReply{})
}

// handleAcceptedRecord updates the task of a stream, if it has one, when this node accepts its record.
func (c *coordinator) handleAcceptedRecord(stream string, accepted record.Record, isDegraded bool) {
	task, found := c.tasks.Get(stream)
	if !found {
		return
	}
	if !isDegraded && c.monitor.findCoordinator(stream) == c.env.Self { // A degraded seal makes the count incomplete until its inspection.
		c.auditNewSeals(task, accepted)
	}
	if isAwaitingReconnect(accepted) {
		c.scheduleInspection(task, c.trackReconnectWindow(task, accepted))
	}
}
