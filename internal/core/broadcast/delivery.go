package broadcast

import (
	"errors"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/clock"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/localindex"
	"github.com/covey-live/baton/internal/core/lease/record"
)

const (
	// maxDeliveries bounds their memory to about 20 MB. Acceptors report the other streams again.
	maxDeliveries = 1 << 14
	// MaxActiveDeliveries is the number of a node's slots for requests. It allows 640 per second at 100 ms each.
	MaxActiveDeliveries = 64
	// maxActiveRetries leaves slots for other streams while the receiver hangs for some.
	maxActiveRetries = MaxActiveDeliveries / 2
	logPageSize      = 16
	// The delay of a retry doubles from minRetryDelay to 16 times that, and jitter doubles it at most.
	minRetryDelay = time.Second
	maxRetryShift = 4
	// maxRequestedDelay bounds a RetryAfterError.
	maxRequestedDelay = time.Hour
	// After every delegationInterval failures another acceptor tries, since only this node's route to
	// the receiver may be down.
	delegationInterval = 4
	// trimDelay, doubled at most by jitter, lets the events of one reconnect share a trim.
	trimDelay = 2 * time.Second
	// noticeDelay is how long a report waits for the proposer's notice, which saves a quorum read.
	noticeDelay = 300 * time.Millisecond
	// maxEventAge bounds the event logs of a cluster whose receiver is gone.
	maxEventAge = 72 * time.Hour
)

// delivery sends the events of one stream to the receiver, one at a time and in order. It is waiting
// for its timer, or else ready or active.
type delivery struct {
	*Service
	stream string
	// chosen is the latest notice, and reported the latest event that any acceptor holds.
	chosen   *eventNotice
	reported localindex.PendingEvent
	// logged holds the next events of the log, if any precede those of chosen.
	logged []record.Event
	// delivered is a position through which every event is confirmed or expired, and trimmed the latest trim.
	delivered, trimmed record.EventPosition
	// expiredBefore is a time in Unix milliseconds, as of the last failure.
	expiredBefore int64

	timer        env.Timer
	trimAt       time.Duration
	failureCount int
	hasRetrySlot bool
}

// openDelivery returns nil at maxDeliveries. A new delivery starts after noticeDelay.
func (s *Service) openDelivery(stream string) *delivery {
	d, found := s.deliveries[stream]
	if !found && len(s.deliveries) < maxDeliveries {
		d = &delivery{Service: s, stream: stream, chosen: &eventNotice{}, trimAt: s.env.Now() + s.env.AddJitter(trimDelay)}
		d.timer = s.env.AfterFunc(noticeDelay, d.markReady)
		s.deliveries[stream] = d
	}
	return d
}

func (s *Service) handleNotice(notice *eventNotice) {
	d := s.openDelivery(notice.Stream)
	if d != nil {
		d.applyNotice(notice)
		if d.timer != nil && d.failureCount == 0 {
			d.markReady()
		}
	}
}

func (s *Service) handleReport(report *pendingReport) {
	for _, pending := range report.Events {
		d := s.openDelivery(pending.Stream)
		if d != nil && pending.Position > d.reported.Position {
			d.reported = pending
		}
	}
}

func (d *delivery) applyNotice(notice *eventNotice) {
	if notice.Revision.IsAfter(d.chosen.Revision) || notice.Revision == d.chosen.Revision && notice.Final > d.chosen.Final {
		d.chosen = notice
	}
}

func (d *delivery) markReady() {
	d.timer.Stop()
	d.timer = nil
	queue := &d.ready[min(d.failureCount, maxRetryShift)]
	*queue = append(*queue, d)
	d.startDeliveries()
}

// takeReadyDelivery returns nil if none may start. It takes the oldest and the newest in turn, so that
// a burst of streams for which the receiver hangs neither holds back all later ones nor is starved.
func (s *Service) takeReadyDelivery() *delivery {
	failureCount := slices.IndexFunc(s.ready[:], func(queue []*delivery) bool { return len(queue) > 0 })
	if failureCount < 0 || s.activeCount >= MaxActiveDeliveries || failureCount > 0 && s.activeRetryCount >= maxActiveRetries {
		return nil
	}
	queue := s.ready[failureCount]
	index, rest := 0, queue[1:]
	s.takesNewest = !s.takesNewest
	if s.takesNewest {
		index, rest = len(queue)-1, queue[:len(queue)-1]
	}
	d := queue[index]
	queue[index], s.ready[failureCount] = nil, rest
	return d
}

func (s *Service) startDeliveries() {
	for d := s.takeReadyDelivery(); d != nil; d = s.takeReadyDelivery() {
		s.activeCount++
		d.hasRetrySlot = d.failureCount > 0
		if d.hasRetrySlot {
			s.activeRetryCount++
		}
		lease.EventLog.ReadLocalTrim(s.node.Lease, d.stream, func(position uint64) {
			d.delivered = max(d.delivered, record.EventPosition(position))
			if d.delivered == 0 && !slices.Contains(s.node.Lease.GetAcceptors(d.stream), s.env.Self) {
				d.readLog() // Only that tells this node which events are delivered.
			} else {
				d.runNextStep()
			}
		})
	}
}

func (d *delivery) runNextStep() {
	switch event, found := d.findNextEvent(); {
	case found:
		d.sendEvent(event)
	case d.delivered < d.chosen.MovedThrough:
		d.readLog()
	case d.reported.Position > max(d.delivered, d.chosen.Final):
		d.resolveRecord()
	case d.env.Now() < d.trimAt:
		d.setFailureCount(0)
		d.waitFor(d.trimAt - d.env.Now())
	default:
		d.delivered = max(d.delivered, d.chosen.Final)
		d.finishDelivery()
	}
}

func (d *delivery) findNextEvent() (next record.Event, found bool) {
	events := d.chosen.Events
	if d.delivered < d.chosen.MovedThrough { // B3: the log precedes the record.
		events = d.logged
	}
	for _, event := range events {
		if event.Position > d.delivered {
			return event, true
		}
	}
	return record.Event{}, false
}

func (d *delivery) sendEvent(event record.Event) {
	if event.At < d.expiredBefore {
		d.env.Metrics.Add(expiredCounter, 1)
		d.delivered = event.Position
		d.runNextStep()
		return
	}
	d.node.Receiver.SendEvent(NewEvent(d.stream, event), func(err error) {
		if err != nil { // B3: only a confirmed event is delivered.
			d.handleSendFailure(event, err)
			return
		}
		d.env.Metrics.Add(deliveredCounter, 1)
		d.delivered = event.Position
		d.setFailureCount(0)
		d.runNextStep()
	})
}

func (d *delivery) handleSendFailure(event record.Event, cause error) {
	d.env.Metrics.Add(failuresCounter, 1)
	if d.node.Time.GetTime().Sub(time.UnixMilli(event.At)) < maxEventAge {
		d.scheduleRetry(cause)
		return
	}
	d.node.Clock.ReadBounds(func(bounds clock.Bounds, _ error) {
		d.expiredBefore = bounds.SteadyEarliest.Add(-maxEventAge).UnixMilli()
		if event.At < d.expiredBefore {
			d.runNextStep()
		} else {
			d.scheduleRetry(cause)
		}
	})
}

func (d *delivery) readLog() {
	movedThrough := d.chosen.MovedThrough
	lease.EventLog.List(d.node.Lease, d.stream, uint64(d.delivered), logPageSize, func(page lease.LogPage[record.Event], err error) {
		d.logged = nil
		if err != nil {
			d.scheduleRetry(err)
			return
		}
		for _, entry := range page.Entries {
			if entry.Value.Position <= movedThrough { // Appends are concurrent, so later entries may have gaps.
				d.logged = append(d.logged, entry.Value)
			}
		}
		if trimmed := record.EventPosition(page.TrimPosition); trimmed > d.delivered {
			d.delivered = trimmed
		} else if len(d.logged) == 0 {
			// These events left the record because they were delivered, by a trim that only a minority has.
			d.delivered = max(d.delivered, movedThrough)
		}
		d.runNextStep()
	})
}

// resolveRecord also replaces a reported record that its proposer abandoned, so that the reports end.
func (d *delivery) resolveRecord() {
	minimum := d.reported.Revision
	d.reported = localindex.PendingEvent{}
	d.node.ResolveRecord(d.stream, minimum, func(chosen record.Record, err error) { // B1: a report is only a hint.
		switch {
		case err != nil:
		case chosen.HasTentativeEvent(): // B1: a retry may move that event
			d.checkTentativeEvent(chosen)
			return
		default:
			d.applyNotice(newEventNotice(d.stream, chosen))
		}
		d.runNextStep()
	})
}

// checkTentativeEvent withholds the latest event of chosen unless its owner has resumed. The acceptors report it again.
func (d *delivery) checkTentativeEvent(chosen record.Record) {
	d.node.CheckResumption(d.stream, chosen, func(hasResumed bool) {
		notice := newEventNotice(d.stream, chosen)
		if !hasResumed {
			notice.Events, notice.Final = notice.Events[:len(notice.Events)-1], notice.Final-1
		}
		d.applyNotice(notice)
		d.runNextStep()
	})
}

// finishDelivery keeps the delivery until the trim ends, so that a new notice finds what is delivered.
func (d *delivery) finishDelivery() {
	d.setFailureCount(0)
	d.releaseSlot()
	d.trimLog(func() {
		if d.chosen.Final <= d.delivered {
			delete(d.deliveries, d.stream)
			return
		}
		d.trimAt, d.timer = d.env.Now()+trimDelay, d.env.AfterFunc(0, d.markReady)
	})
}

// trimLog ignores a failure: each acceptor that misses the trim reports the stream again.
func (d *delivery) trimLog(done func()) {
	d.trimmed = d.delivered
	lease.EventLog.Trim(d.node.Lease, d.stream, uint64(d.delivered), func(error) { done() })
}

// scheduleRetry leaves the retries to the coordinator.
func (d *delivery) scheduleRetry(cause error) {
	if d.trimmed < d.delivered {
		d.trimLog(func() {})
	}
	if d.node.FindCoordinator(d.stream) != d.env.Self {
		d.setFailureCount(0)
		delete(d.deliveries, d.stream)
		d.releaseSlot()
		return
	}
	delay := d.env.AddJitter(minRetryDelay << min(d.failureCount, maxRetryShift))
	d.setFailureCount(d.failureCount + 1)
	if requested, found := errors.AsType[*RetryAfterError](cause); found {
		delay = max(delay, min(requested.Delay, maxRequestedDelay)+d.env.AddJitter(minRetryDelay/2))
	} else if d.failureCount%delegationInterval == 0 {
		acceptors := d.node.Lease.GetAcceptors(d.stream)
		other := acceptors[(slices.Index(acceptors, d.env.Self)+1+d.env.Random.IntN(len(acceptors)-1))%len(acceptors)]
		pending := localindex.PendingEvent{Stream: d.stream, Position: d.chosen.Final, Revision: d.chosen.Revision}
		d.delegateDelivery(other, &pendingReport{[]localindex.PendingEvent{pending}}, func() {})
	}
	d.waitFor(delay)
}

func (d *delivery) setFailureCount(count int) {
	if change := min(count, 1) - min(d.failureCount, 1); change != 0 {
		d.failingCount += change
		d.env.Metrics.Set(failingGauge, float64(d.failingCount))
	}
	d.failureCount = count
}

func (d *delivery) waitFor(delay time.Duration) {
	d.timer = d.env.AfterFunc(delay, d.markReady)
	d.releaseSlot()
}

func (d *delivery) releaseSlot() {
	d.activeCount--
	if d.hasRetrySlot {
		d.activeRetryCount--
	}
	d.startDeliveries()
}
