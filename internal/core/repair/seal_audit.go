package repair

import (
	"github.com/covey-live/baton/internal/core/lease/record"
)

// auditNewSeals counts the lagging copies of a record's new sealed segments long before the routine inspection, which
// then replaces that count. It sends no lease message and starts no repair. The record need not be chosen.
func (c *coordinator) auditNewSeals(task *streamTask, latest record.Record) {
	for _, sealed := range latest.Sealed {
		if sealed.End <= task.sealAuditEnd || c.node.Lease.HasLocalDescriptor(task.Stream, sealed.End) {
			continue
		}
		task.sealAuditEnd = sealed.End
		now, delay := c.env.Now(), c.getShortDelay() // A third copy that keeps up is complete after half of it.
		c.env.AfterFunc(roundUp(now+delay/2, delay/2)-now, func() {
			c.auditor.auditSegment(task.Stream, sealed, func(audited auditedSegment) { c.countLaggingSeal(task, audited) })
		})
	}
}

func (c *coordinator) countLaggingSeal(task *streamTask, audited auditedSegment) {
	found := c.planWork(audited).backlog
	if current, _ := c.tasks.Get(task.Stream); current != task || found.UnderReplicatedSegments+found.LaggingSegments == 0 {
		return
	}
	c.addLaggingSeals(task, 1)
	c.requestInspection(streamReport{Stream: task.Stream, From: audited.Start, isBackground: true})
}

func (c *coordinator) addLaggingSeals(task *streamTask, count int64) {
	task.laggingSealCount += count
	c.getShard(task.Stream).taskBacklog.LaggingSegments += count
}
