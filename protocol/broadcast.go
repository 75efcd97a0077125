package protocol

import (
	"strconv"
	"strings"
	"time"
)

// Broadcast runs from the first byte after a stream's creation or last end to its next end.
type Broadcast struct {
	ID        string    `json:"id"`
	Stream    string    `json:"stream"`
	StartedAt time.Time `json:"started_at"`
	// EndedAt and EndOffset are nil until the broadcast ends.
	EndedAt *time.Time `json:"ended_at"`
	// StartOffset is the first retained offset.
	StartOffset Offset  `json:"start_offset"`
	EndOffset   *Offset `json:"end_offset"`
}

// BroadcastList is the reply to GET /v1/broadcasts: one page, sorted by StartedAt.
type BroadcastList struct {
	Broadcasts []Broadcast `json:"broadcasts"`
	// NextAfter, if not empty, is the "after" parameter that returns the next page.
	NextAfter string `json:"next_after,omitempty"`
}

// FormatBroadcastID returns the ID of the broadcast that began at an offset of a stream.
func FormatBroadcastID(stream string, start Offset) string {
	return stream + "~" + strconv.FormatUint(uint64(start), 10)
}

// ParseBroadcastID reverses FormatBroadcastID. The error has CodeBadRequest.
func ParseBroadcastID(id string) (stream string, start Offset, err error) {
	stream, text, _ := strings.Cut(id, "~")
	offset, err := strconv.ParseUint(text, 10, 63)
	if err != nil || ValidateStreamName(stream) != nil {
		return "", 0, Errorf(CodeBadRequest, "%.160q is not the ID of a broadcast, such as \"news~0\"", id)
	}
	return stream, Offset(offset), nil
}

// EventType names a change of a broadcast.
type EventType string

// An epoch of a stream has at most one event of each type, in this order.
const (
	EventBroadcastStarted     EventType = "broadcast.started"
	EventBroadcastResumed     EventType = "broadcast.resumed"
	EventBroadcastInterrupted EventType = "broadcast.interrupted"
	EventBroadcastEnded       EventType = "broadcast.ended"
)

// Event is the body of a webhook request.
type Event struct {
	// ID is the same in every delivery of the event, and equals the header webhook-id.
	ID        string    `json:"id"`
	Type      EventType `json:"type"`
	Timestamp time.Time `json:"timestamp"`
	Data      EventData `json:"data"`
}

// EventData says where in which stream an event occurred.
type EventData struct {
	Stream    string `json:"stream"`
	Broadcast string `json:"broadcast"`
	Epoch     Epoch  `json:"epoch"`
	Offset    Offset `json:"offset"`
}

// MarkTimeAsSet moves a time that a user gave past the zero time.Time, 0001-01-01, which means no limit.
func MarkTimeAsSet(value time.Time) time.Time {
	if earliest := (time.Time{}).Add(time.Nanosecond); value.Before(earliest) {
		return earliest
	}
	return value
}
