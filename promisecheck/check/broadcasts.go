package check

import (
	"cmp"
	"slices"

	"github.com/covey-live/baton/promisecheck/history"
)

const (
	started     = "broadcast.started"
	resumed     = "broadcast.resumed"
	interrupted = "broadcast.interrupted"
	ended       = "broadcast.ended"
)

var (
	typesInOrder = []string{started, resumed, interrupted, ended}
	nextTypes    = map[string][]string{started: {interrupted, ended}, resumed: {interrupted, ended}, interrupted: {resumed, ended}, ended: {started}}
)

func compareEvents(a, b history.Delivery) int {
	return cmp.Or(cmp.Compare(a.Data.Epoch, b.Data.Epoch), cmp.Compare(slices.Index(typesInOrder, a.Type), slices.Index(typesInOrder, b.Type)))
}

func (s *stream) checkBroadcasts() {
	if endOffset := s.committed.getOffset(never); s.Agent != nil && s.Agent.Error == "" && endOffset > 0 {
		expected := []history.Broadcast{{ID: s.Name + "~0", Stream: s.Name, EndOffset: endOffset}}
		s.expect("agent_run_is_one_broadcast", slices.Equal(s.ListedBroadcasts, expected), "listed %+v, expected %+v", s.ListedBroadcasts, expected)
	}
	events := s.checkDeliveries()
	s.checkEventSequence(events)
	s.checkEventsAreComplete(events)
	s.checkListing(s.ListedBroadcasts, history.Interval{Start: never, End: never})
}

// checkDeliveries returns the first accepted delivery of each event, by epoch and type.
func (s *stream) checkDeliveries() (events []history.Delivery) {
	for _, d := range s.Deliveries {
		s.report.Coverage[d.Type]++
		s.expect("event_is_signed", d.HasValidSignature && d.WebhookID == d.ID, "%+v", d)
		s.expect("event_is_true", s.mayBeTrue(d), "%+v", d)
		first := s.Deliveries[slices.IndexFunc(s.Deliveries, func(other history.Delivery) bool { return other.ID == d.ID || compareEvents(other, d) == 0 })]
		s.expect("repeated_event_is_identical", d.Event == first.Event, "%+v after %+v", d, first)
		if d.WasAccepted && !slices.ContainsFunc(events, func(other history.Delivery) bool { return other.ID == d.ID }) {
			if len(events) > 0 {
				s.expect("events_arrive_in_order", compareEvents(events[len(events)-1], d) < 0, "%+v after %+v", d, events[len(events)-1])
			}
			events = append(events, d)
		}
	}
	slices.SortFunc(events, compareEvents)
	return events
}

func (s *stream) mayBeTrue(d history.Delivery) bool {
	offset := d.Data.Offset
	isOver := func(epoch int64) bool {
		return epoch < d.Data.Epoch || epoch == d.Data.Epoch && (d.Type == interrupted || d.Type == ended)
	}
	for _, r := range s.Reads {
		if !r.IsRaw && slices.ContainsFunc(r.Ranges, func(part history.Range) bool { return isOver(part.Epoch) && part.Offset+part.Length > offset }) {
			return false
		}
	}
	for _, a := range s.resumes {
		if a.Epoch > d.Data.Epoch && a.ResumeOffset < offset {
			return false
		}
		continuesLater := func(later history.Delivery) bool {
			return (later.Type == started || later.Type == resumed) && !isOver(later.Data.Epoch) && s.mayHaveEpoch(a, later.Data.Epoch)
		}
		if isOver(a.Epoch) && a.getHighestAck() > offset && !slices.ContainsFunc(s.Deliveries, continuesLater) {
			return false
		}
	}
	switch d.Type {
	case started:
		writer, _ := s.findWriter(offset)
		return writer != nil && writer.startOffset == offset && (offset < s.committed.getOffset(never) || s.mayBeTrimmed(offset, never))
	case ended:
		return s.mayEndAt(offset, d.At)
	}
	return true
}

// mayHaveEpoch also covers an epoch that the attempt takes without another Resume, after a takeover that replaced nobody.
func (s *stream) mayHaveEpoch(a attempt, epoch int64) bool {
	return epoch >= a.Epoch && !slices.ContainsFunc(s.resumes, func(other attempt) bool { return other.Epoch > a.Epoch && other.Epoch <= epoch })
}

func (s *stream) checkEventSequence(events []history.Delivery) {
	previous := history.Delivery{Event: history.Event{Type: ended}}
	for _, event := range events {
		isValid := slices.Contains(nextTypes[previous.Type], event.Type) && (event.Type == started) != (event.Data.Broadcast == previous.Data.Broadcast)
		if event.Type == started || event.Type == resumed {
			isValid = isValid && event.Data.Offset == previous.Data.Offset
		}
		s.expect("event_sequence_has_no_gap", isValid, "%+v after %+v", event, previous)
		previous = event
	}
}

func (s *stream) checkEventsAreComplete(events []history.Delivery) {
	expectEnded := func(offset int64) {
		isDelivered := slices.ContainsFunc(events, func(d history.Delivery) bool { return d.Type == ended && d.Data.Offset == offset })
		s.expect("event_is_delivered", offset == 0 || isDelivered, "no %s at offset %d", ended, offset)
	}
	if s.Agent != nil && s.Agent.Error == "" {
		expectEnded(s.committed.getOffset(never))
	}
	for _, a := range s.resumes {
		if a.EndedAt != 0 {
			expectEnded(a.EndOffset)
		}
		if a.getHighestAck() > a.ResumeOffset {
			isDelivered := slices.ContainsFunc(events, func(d history.Delivery) bool {
				return s.mayHaveEpoch(a, d.Data.Epoch) && d.Data.Offset == a.ResumeOffset
			})
			s.expect("event_is_delivered", isDelivered, "no %s or %s for %v", started, resumed, a)
		}
	}
	for _, request := range s.Requests {
		if request.Reply.State == "ended" {
			expectEnded(request.Reply.CommittedOffset)
		}
	}
}

// checkListing compares a complete list of the stream's broadcasts with its events.
func (s *stream) checkListing(broadcasts []history.Broadcast, interval history.Interval) {
	for _, d := range s.Deliveries {
		if d.At < interval.Start && (d.Type == started && !s.mayBeTrimmed(d.Data.Offset, interval.End) || d.Type == ended && !s.mayBeTrimmed(d.Data.Offset-1, interval.End)) {
			isListed := slices.ContainsFunc(broadcasts, func(b history.Broadcast) bool { return matchesEvent(b, d, d.Type) })
			s.expect("list_reflects_events", isListed, "list at %v is %+v after %+v", interval, broadcasts, d)
		}
	}
	for index, b := range broadcasts {
		hasEvent := func(eventType string) bool {
			return slices.ContainsFunc(s.Deliveries, func(d history.Delivery) bool { return matchesEvent(b, d, eventType) })
		}
		isInOrder := index == 0 || broadcasts[index-1].StartOffset < b.StartOffset
		s.expect("listed_broadcast_is_real", isInOrder && hasEvent(started) && (b.EndOffset == 0 || hasEvent(ended)), "list at %v has %+v at index %d", interval, b, index)
	}
}

func matchesEvent(b history.Broadcast, d history.Delivery, eventType string) bool {
	return d.Type == eventType && d.Data.Broadcast == b.ID && (d.Type == started && d.Data.Offset == b.StartOffset || d.Type == ended && d.Data.Offset == b.EndOffset)
}
