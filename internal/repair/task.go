package repair

import (
	"math"
	"time"

	"github.com/covey-live/baton/internal/machine"
	"github.com/covey-live/baton/internal/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// noOffset is above every segment.
	noOffset = protocol.Offset(math.MaxUint64)
	// maxConcurrentInspections allows about 100 per second, at three round trips of 100 ms each.
	maxConcurrentInspections = 32
	// maxRetryShift limits the delay between the inspections of a blocked stream to 16 audit delays.
	maxRetryShift = 4
)

// streamTask is a coordinator's state of one stream. It exists while an inspection is scheduled or running.
type streamTask struct {
	stream string
	// from is the offset above which the next inspection audits segments.
	from protocol.Offset
	// timer is nil unless an inspection is scheduled for dueAt.
	timer      machine.Timer
	dueAt      time.Duration
	retryCount int
	backlog    Backlog

	// disconnectedAt is when this node first saw disconnectedRevision.
	disconnectedRevision record.Revision
	disconnectedAt       time.Duration
}

func isAwaitingReconnect(latest record.Record) bool {
	return latest.Open == nil && !latest.Ended && latest.Attributes.ReconnectWindow > 0
}

// trackReconnectWindow returns the rest of the reconnect window of latest. It counts on the local
// monotonic clock, so a wrong calendar time never ends a stream early.
func (t *streamTask) trackReconnectWindow(latest record.Record, now time.Duration) time.Duration {
	if t.disconnectedRevision != latest.Revision {
		t.disconnectedRevision, t.disconnectedAt = latest.Revision, now
	}
	return max(latest.Attributes.ReconnectWindow-(now-t.disconnectedAt), 0)
}

func (s *Service) requestInspection(stream string, from protocol.Offset) {
	task, found := s.tasks.Get(stream)
	if !found {
		task = &streamTask{stream: stream, from: from}
		s.tasks.Set(stream, task)
	}
	task.from, task.retryCount = min(task.from, from), 0
	if task.timer == nil || task.dueAt > s.env.Now()+2*s.options.AuditDelay {
		s.scheduleInspection(task, s.env.AddJitter(s.options.AuditDelay))
	}
}

// resetRetryDelays retries the blocked streams, because a change of any node may unblock them.
func (s *Service) resetRetryDelays() {
	for stream, task := range s.tasks.All() {
		if task.retryCount > 0 {
			s.requestInspection(stream, noOffset)
		}
	}
}

func (s *Service) scheduleRetry(task *streamTask) {
	s.scheduleInspection(task, s.getRetryDelay(task.retryCount))
	task.retryCount++
}

func (s *Service) getRetryDelay(retryCount int) time.Duration {
	return s.env.AddJitter(s.options.AuditDelay << min(retryCount, maxRetryShift))
}

// scheduleInspection inspects the stream after delay, unless an inspection is due earlier.
func (s *Service) scheduleInspection(task *streamTask, delay time.Duration) {
	delay = min(delay, math.MaxInt64/2) // A client chooses the reconnect window, so dueAt could overflow.
	dueAt := s.env.Now() + delay
	if task.timer != nil {
		if task.dueAt <= dueAt {
			return
		}
		task.timer.Stop()
	}
	task.dueAt = dueAt
	task.timer = s.env.AfterFunc(delay, func() {
		task.timer = nil
		if s.inspections.hasJob(task.stream) || !s.inspections.addJob(task.stream, task.getPriority(), func(release func()) { s.inspectStream(task, release) }) {
			s.scheduleInspection(task, s.env.AddJitter(s.options.AuditDelay))
		}
	})
}

// getPriority puts reconnect windows before audits, and those before retries.
func (t *streamTask) getPriority() int {
	if t.disconnectedRevision != (record.Revision{}) {
		return t.retryCount
	}
	return t.retryCount + 1
}
