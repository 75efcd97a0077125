package broadcast

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

var eventTypes = [...]protocol.EventType{
	record.EventStarted:     protocol.EventBroadcastStarted,
	record.EventResumed:     protocol.EventBroadcastResumed,
	record.EventInterrupted: protocol.EventBroadcastInterrupted,
	record.EventEnded:       protocol.EventBroadcastEnded,
}

// NewEvent returns an event as a receiver gets it. The ID covers the time, so that a rebuilt cluster
// does not repeat the IDs of its predecessor.
func NewEvent(stream string, event record.Event) protocol.Event {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %d %d", stream, event.Position, event.At))
	return protocol.Event{
		ID:        fmt.Sprintf("evt_%x", digest[:16]),
		Type:      eventTypes[event.Position.GetKind()],
		Timestamp: time.UnixMilli(event.At).UTC(),
		Data: protocol.EventData{
			Stream: stream, Broadcast: protocol.FormatBroadcastID(stream, event.BroadcastStart), Epoch: event.Position.GetEpoch(), Offset: event.Offset,
		},
	}
}

// Describe returns a broadcast as a client gets it.
func (l Listed) Describe() protocol.Broadcast {
	described := protocol.Broadcast{
		ID: protocol.FormatBroadcastID(l.Stream, l.Start), Stream: l.Stream, StartedAt: time.UnixMilli(l.StartedAt).UTC(), StartOffset: l.RetainedStart,
	}
	if l.HasEnded() {
		described.EndedAt, described.EndOffset = new(time.UnixMilli(l.EndedAt).UTC()), &l.End
	}
	return described
}
