package oracle

import (
	"fmt"
	"slices"

	"github.com/covey-live/baton/internal/core/broadcast"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// Broadcasts is the promise that events and listed broadcasts are true and complete.
const Broadcasts Property = "broadcasts and events"

// validPredecessors has the types that may precede each type in a stream. A stream begins as if ended.
var validPredecessors = map[protocol.EventType][]protocol.EventType{
	protocol.EventBroadcastStarted:     {protocol.EventBroadcastEnded},
	protocol.EventBroadcastResumed:     {protocol.EventBroadcastInterrupted},
	protocol.EventBroadcastInterrupted: {protocol.EventBroadcastStarted, protocol.EventBroadcastResumed},
	protocol.EventBroadcastEnded:       {protocol.EventBroadcastStarted, protocol.EventBroadcastResumed, protocol.EventBroadcastInterrupted},
}

func isLiveAfter(event protocol.Event) bool {
	return event.Type == protocol.EventBroadcastStarted || event.Type == protocol.EventBroadcastResumed
}

// ListEvents returns the events that the receiver has confirmed, without repetitions.
func (s *Stream) ListEvents() []protocol.Event { return s.events }

// CheckEvent checks an event that a node sends, whether or not the receiver gets it.
func (s *Stream) CheckEvent(event protocol.Event) {
	isSource := func(stored record.Event) bool {
		return stored.Position.GetEpoch() == event.Data.Epoch && broadcast.NewEvent(s.Name, stored) == event
	}
	if !s.hasChosenRecord(func(chosen *record.Record) bool { return slices.ContainsFunc(chosen.GetHistory().Events, isSource) }) {
		s.failf(Broadcasts, "a node sent %+v, which is in no chosen record", event)
	}
}

// ObserveReceipt checks that an event repeats an earlier one exactly, or else follows the latest one.
func (s *Stream) ObserveReceipt(event protocol.Event) {
	previous := protocol.Event{Type: protocol.EventBroadcastEnded}
	for _, previous = range s.events {
		if previous == event {
			s.oracle.Counters["repeated_events"]++
			return
		}
		if previous.ID == event.ID || previous.Type == event.Type && previous.Data.Epoch == event.Data.Epoch {
			s.failf(Broadcasts, "the receiver got both %+v and %+v", previous, event)
		}
	}
	expectedID := previous.Data.Broadcast
	if event.Type == protocol.EventBroadcastStarted {
		expectedID = protocol.FormatBroadcastID(s.Name, event.Data.Offset)
	}
	if !slices.Contains(validPredecessors[event.Type], previous.Type) || event.Data.Broadcast != expectedID || event.Data.Epoch < previous.Data.Epoch ||
		event.Data.Offset < previous.Data.Offset || !isLiveAfter(previous) && event.Data.Offset != previous.Data.Offset ||
		previous.Type == protocol.EventBroadcastStarted && event.Data.Offset == previous.Data.Offset {
		s.failf(Broadcasts, "the receiver got %+v after %+v", event, previous)
	}
	if !slices.ContainsFunc(s.records.proposals, func(proposed *proposal[*record.Record]) bool { return isCause(proposed.value, event) }) {
		s.failf(Broadcasts, "no record explains %+v", event)
	}
	s.events = append(s.events, event)
}

// isCause does not read the history of proposed.
func isCause(proposed *record.Record, event protocol.Event) bool {
	switch data := event.Data; {
	case isLiveAfter(event):
		return proposed.Open != nil && proposed.Open.ID.Epoch == data.Epoch
	case event.Type == protocol.EventBroadcastEnded:
		return proposed.HasEnded() && proposed.Revision.Epoch == data.Epoch && proposed.SealedEnd == data.Offset
	default:
		return proposed.Revision.Epoch >= data.Epoch && (proposed.Open == nil || proposed.Open.ID.Epoch > data.Epoch)
	}
}

// isRetriedResumption reports that event is the resumed event of a takeover whose retry opened a segment of
// epoch at the same offset. An event that was released before the retry keeps the first epoch.
func (s *Stream) isRetriedResumption(event protocol.Event, epoch protocol.Epoch) bool {
	findTakeover := func(epoch protocol.Epoch) *record.Record {
		for _, proposed := range s.records.proposals {
			if open := proposed.value.Open; open != nil && open.ID.Epoch == epoch && open.Start <= event.Data.Offset { // A tail may precede the offset.
				return proposed.value
			}
		}
		return nil
	}
	first, retry := findTakeover(event.Data.Epoch), findTakeover(epoch)
	return event.Type == protocol.EventBroadcastResumed && event.Data.Epoch < epoch && s.committed[s.findChunkIndex(event.Data.Offset)].Epoch == epoch && first != nil && retry != nil &&
		first.Owner == retry.Owner && first.Session == retry.Session && first.Attempt == retry.Attempt
}

// CheckEventsComplete returns an error unless the received events account for every committed chunk,
// every end, and the state of the stream, which must have no open segment.
func (s *Stream) CheckEventsComplete() error {
	chosen, index, last := s.GetRecord(), 0, protocol.Event{Type: protocol.EventBroadcastEnded}
	if len(s.events) > 0 {
		last = s.events[len(s.events)-1]
	}
	if isLiveAfter(last) || last.Data.Offset != chosen.SealedEnd {
		return fmt.Errorf("the last event is %+v, but the record is %v", last, recordSummary{chosen})
	}
	for _, chunk := range s.committed {
		for index+1 < len(s.events) && s.events[index+1].Data.Offset <= chunk.Offset {
			index++
		}
		event := s.events[index]
		isFirst := event.Type == protocol.EventBroadcastStarted && event.Data.Offset == chunk.Offset
		if !isLiveAfter(event) || event.Data.Epoch != chunk.Epoch && !s.isRetriedResumption(event, chunk.Epoch) || isFirst && chunk.Flags&protocol.FlagDiscontinuity == 0 {
			s.failf(Broadcasts, "the committed chunk %+v follows %+v", chunk.ChunkHeader, event)
		}
	}
	for _, proposed := range s.records.proposals {
		isItsEnd := func(event protocol.Event) bool {
			return event.Type == protocol.EventBroadcastEnded && event.Data.Offset == proposed.value.SealedEnd
		}
		if proposed.isInherited && proposed.value.HasEnded() && proposed.value.SealedEnd > 0 && !slices.ContainsFunc(s.events, isItsEnd) {
			return fmt.Errorf("no event reports the end in record %v", recordSummary{proposed.value})
		}
	}
	return nil
}
