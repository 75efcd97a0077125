package repair

import (
	"github.com/covey-live/baton/internal/core/lease/record"
)

// auditNewSeals counts the lagging copies of a record's new sealed segments long before the routine inspection, which
// then replaces that count. It sends no lease message and starts no repair. The record need not be chosen.
func (s *Service) auditNewSeals(task *streamTask, latest record.Record) {
	for _, sealed := range latest.Sealed {
		if sealed.End <= task.sealAuditEnd || s.node.Lease.HasLocalDescriptor(task.Stream, sealed.End) {
			continue
		}
		task.sealAuditEnd = sealed.End
		now, delay := s.env.Now(), s.getShortDelay() // A third copy that keeps up is complete after half of it.
		s.env.AfterFunc(roundUp(now+delay/2, delay/2)-now, func() {
			s.auditSegment(task.Stream, sealed, func(audited auditedSegment) { s.countLaggingSeal(task, audited) })
		})
	}
}

func (s *Service) countLaggingSeal(task *streamTask, audited auditedSegment) {
	found := s.planWork(audited).backlog
	if current, _ := s.tasks.Get(task.Stream); current != task || found.UnderReplicatedSegments+found.LaggingSegments == 0 {
		return
	}
	s.addLaggingSeals(task, 1)
	s.requestInspection(streamReport{Stream: task.Stream, From: audited.Start, isBackground: true})
}

func (s *Service) addLaggingSeals(task *streamTask, count int64) {
	task.laggingSealCount += count
	s.getShard(task.Stream).taskBacklog.LaggingSegments += count
}
