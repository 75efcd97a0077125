package record

import (
	"slices"

	"github.com/covey-live/baton/protocol"
)

// EventKind is a change of a broadcast. An epoch has at most one event of each kind, in this order.
type EventKind uint8

// The values are part of the disk format.
const (
	EventStarted EventKind = iota
	EventResumed
	EventInterrupted
	EventEnded
	eventKindCount
)

// EventPosition identifies and orders the events of one stream. 0 precedes them all.
type EventPosition uint64

// NewEventPosition combines an epoch and a kind.
func NewEventPosition(epoch protocol.Epoch, kind EventKind) EventPosition {
	return EventPosition(epoch)*EventPosition(eventKindCount) + EventPosition(kind)
}

// GetEpoch returns the epoch of the publisher, or for EventEnded that of the record that ended the broadcast.
func (p EventPosition) GetEpoch() protocol.Epoch {
	return protocol.Epoch(p / EventPosition(eventKindCount))
}

// GetKind returns the kind of the event.
func (p EventPosition) GetKind() EventKind { return EventKind(p % EventPosition(eventKindCount)) }

// Event is one change of a broadcast.
type Event struct {
	Position       EventPosition   `cbor:"1,keyasint"`
	BroadcastStart protocol.Offset `cbor:"2,keyasint,omitempty"`
	Offset         protocol.Offset `cbor:"3,keyasint,omitempty"`
	// At is in Unix milliseconds.
	At int64 `cbor:"4,keyasint,omitempty"`
}

// GetLastEventPosition returns the position of the latest event, or 0.
func (h History) GetLastEventPosition() EventPosition {
	if len(h.Events) == 0 {
		return 0
	}
	return h.Events[len(h.Events)-1].Position
}

// GetFinalEventPosition returns a position up to which no successor of a chosen record adds an event.
// A record without an open segment is the last of its epoch.
func (r Record) GetFinalEventPosition() EventPosition {
	if r.Open == nil {
		return NewEventPosition(r.Revision.Epoch, EventEnded)
	}
	return r.GetHistory().GetLastEventPosition()
}

// HasTentativeEvent reports whether the latest event announces a publisher that may not have resumed yet. Even
// if the record is chosen, only its proposer or a successor may release that event (B1).
func (r Record) HasTentativeEvent() bool {
	return r.Open != nil && r.Revision.Version == 1 && r.Open.ID == r.Revision && r.GetHistory().GetLastEventPosition().GetEpoch() == r.Revision.Epoch
}

// ContinuePublisher makes the open segment that of the latest publisher, whose takeover was retried. With
// movesEvent, the tentative event of the predecessor gets the new epoch.
func (r *Record) ContinuePublisher(movesEvent bool) {
	h := r.GetHistory()
	h.PublisherEpoch = r.Open.ID.Epoch
	if movesEvent {
		h.Events = slices.Clone(h.Events)
		h.Events[len(h.Events)-1].Position = NewEventPosition(h.PublisherEpoch, h.GetLastEventPosition().GetKind())
	}
	r.History = &h
}
