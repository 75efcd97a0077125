package record

import (
	"cmp"
	"slices"

	"github.com/covey-live/baton/protocol"
)

// Broadcast runs from the first byte after a stream's creation or last end to its next end.
// Times are Unix milliseconds. End and EndedAt are 0 until it ends.
type Broadcast struct {
	Start     protocol.Offset `cbor:"1,keyasint,omitempty"`
	End       protocol.Offset `cbor:"2,keyasint,omitempty"`
	StartedAt int64           `cbor:"3,keyasint,omitempty"`
	EndedAt   int64           `cbor:"4,keyasint,omitempty"`
	// IsTimedOut reports that its session could still continue, and that no end followed before the next broadcast. Releases 1 and 2 did not store it.
	IsTimedOut bool `cbor:"5,keyasint,omitempty"`
}

// HasEnded reports whether End is final.
func (b Broadcast) HasEnded() bool { return b.EndedAt != 0 }

// EndsBy reports whether the broadcast has ended with no byte at or above offset.
func (b Broadcast) EndsBy(offset protocol.Offset) bool { return b.HasEnded() && b.End <= offset }

// History is the part of a record that describes broadcasts. It changes in the same proposal as the
// state that it describes, so whatever a chosen record says of them is true (B1).
type History struct {
	// Broadcasts lists the latest retained ones, contiguous and ascending. Earlier ones are in the
	// broadcast log. Only the last one can change.
	Broadcasts []Broadcast `cbor:"1,keyasint,omitempty"`
	// BroadcastCount includes the trimmed ones. After RestoreHistory it only shows whether there were several.
	BroadcastCount uint64 `cbor:"2,keyasint,omitempty"`
	// PublisherEpoch is the latest epoch that opened a segment for an encoder.
	PublisherEpoch protocol.Epoch `cbor:"3,keyasint,omitempty"`
	// IsLive is set from a start or resumption to the next interruption or end.
	IsLive bool `cbor:"4,keyasint,omitempty"`
	// Offset and ChangedAt are those of the latest event.
	Offset    protocol.Offset `cbor:"5,keyasint,omitempty"`
	ChangedAt int64           `cbor:"6,keyasint,omitempty"`
	// Events lists, ascending, those above MovedThrough. The others are delivered or in the event log.
	// The latest one always stays.
	Events       []Event       `cbor:"7,keyasint,omitempty"`
	MovedThrough EventPosition `cbor:"8,keyasint,omitempty"`
	// IsStartUnknown marks a first broadcast that began before any segment of a record without a history.
	IsStartUnknown bool `cbor:"9,keyasint,omitempty"`
	// FinalizedEnd is that of the latest broadcast that release 4 or earlier ended after its timeout. Those left IsTimedOut set.
	FinalizedEnd protocol.Offset `cbor:"10,keyasint,omitempty"`
}

// HasEnded reports whether readers are at the end of the stream once they reach SealedEnd.
func (r Record) HasEnded() bool { return r.Ended || r.IsTimedOut }

// GetHistory returns History. A record that a node without broadcasts proposed does not show earlier
// ends, so its log is one broadcast, dated by the first seal that it lists.
func (r Record) GetHistory() History {
	if r.History != nil {
		return *r.History
	}
	h := History{PublisherEpoch: r.Revision.Epoch, Offset: r.SealedEnd, ChangedAt: max(r.ProposedAt, 1)}
	if r.Open != nil {
		h.PublisherEpoch = r.Open.ID.Epoch
	}
	h.MovedThrough = max(NewEventPosition(h.PublisherEpoch, EventStarted), 1) - 1 // B5: any earlier event is in the log.
	if r.StartOffset == r.SealedEnd {
		return h
	}
	only := Broadcast{StartedAt: h.ChangedAt}
	if len(r.Sealed) > 0 {
		only.StartedAt = max(r.Sealed[0].SealedAt, 1)
		h.ChangedAt = max(only.StartedAt, r.Sealed[len(r.Sealed)-1].SealedAt)
	}
	if r.Ended {
		only.End, only.EndedAt = r.SealedEnd, h.ChangedAt
	}
	h.Broadcasts, h.BroadcastCount, h.IsLive = []Broadcast{only}, 1, r.Open != nil
	h.IsStartUnknown = len(r.Sealed) == 0 || r.Sealed[0].Start > r.StartOffset
	return h
}

// IsIncomplete reports that the session of ended, which may have left the record, could have continued it.
func (h History) IsIncomplete(ended Broadcast) bool {
	return ended.IsTimedOut && ended.End != h.FinalizedEnd
}

// GetOpenBroadcast returns the broadcast that has started and not ended.
func (h History) GetOpenBroadcast() (open Broadcast, found bool) {
	if count := len(h.Broadcasts); count > 0 && !h.Broadcasts[count-1].HasEnded() {
		return h.Broadcasts[count-1], true
	}
	return Broadcast{}, false
}

// GetBroadcastStart returns the start of the latest broadcast of an ended stream, and otherwise that
// of the broadcast to which the next byte belongs.
func (r Record) GetBroadcastStart() protocol.Offset {
	h := r.GetHistory()
	if _, isOpen := h.GetOpenBroadcast(); isOpen || r.HasEnded() && len(h.Broadcasts) > 0 {
		return h.Broadcasts[len(h.Broadcasts)-1].Start
	}
	return h.Offset
}

// GetDiscontinuityOffset returns the start of the latest session or broadcast. Its chunk has that flag.
func (r Record) GetDiscontinuityOffset() protocol.Offset {
	return max(r.SessionStart, r.GetBroadcastStart())
}

// OmitsBytes reports whether a log that reaches end has started or resumed a broadcast since h.
func (h History) OmitsBytes(end protocol.Offset) bool { return !h.IsLive && end > h.Offset }

// UpdateHistory adds what has happened since the record's predecessor, whose History it has. end is
// the offset that is committed once the record is chosen. firstChunkTime is the time of the chunk at
// History.Offset, or 0 if it has none. Events are kept only with keepsEvents.
func (r *Record) UpdateHistory(end protocol.Offset, firstChunkTime, now int64, keepsEvents bool) {
	h := r.GetHistory()
	h.Broadcasts, h.Events = slices.Clone(h.Broadcasts), slices.Clip(h.Events)
	previousEventCount, hasNewPublisher := len(h.Events), r.Open != nil && r.Open.ID.Epoch > h.PublisherEpoch
	now = max(now, 1)
	if h.OmitsBytes(end) { // B1: only a committed byte starts a broadcast.
		h.startOrResume(h.Offset, cmp.Or(firstChunkTime, now), now)
		r.AwaitsFirstByte = false
	}
	if _, isOpen := h.GetOpenBroadcast(); isOpen && r.HasEnded() {
		h.endBroadcast(r.Revision.Epoch, end, r.getChunkTimeAt(end), now)
		h.Broadcasts[len(h.Broadcasts)-1].IsTimedOut = !r.Ended
	} else if h.IsLive && (r.Open == nil || hasNewPublisher) {
		h.addEvent(NewEventPosition(h.PublisherEpoch, EventInterrupted), end, now)
	}
	if last := len(h.Broadcasts) - 1; r.Ended && last >= 0 {
		h.Broadcasts[last].IsTimedOut = false
	}
	if hasNewPublisher {
		h.PublisherEpoch, h.Offset = r.Open.ID.Epoch, end
		if _, isOpen := h.GetOpenBroadcast(); isOpen && end > r.SessionStart {
			h.startOrResume(end, now, now)
		}
	}
	if !keepsEvents {
		h.Events = h.Events[:previousEventCount]
	}
	h.Broadcasts = slices.DeleteFunc(h.Broadcasts, func(listed Broadcast) bool { return listed.EndsBy(max(r.StartOffset, listed.Start)) })
	r.History = &h
}

func (h *History) startOrResume(offset protocol.Offset, startedAt, now int64) {
	kind := EventResumed
	if _, isOpen := h.GetOpenBroadcast(); !isOpen {
		kind, h.IsStartUnknown = EventStarted, false
		h.Broadcasts = append(h.Broadcasts, Broadcast{Start: offset, StartedAt: startedAt})
		h.BroadcastCount++
	}
	h.addEvent(NewEventPosition(h.PublisherEpoch, kind), offset, now)
}

// getChunkTimeAt returns the time of the chunk that ends at end, or 0 if the record does not show it.
func (r Record) getChunkTimeAt(end protocol.Offset) int64 {
	if end != r.SealedEnd {
		return 0
	}
	return r.SealedLast.Time
}

// endBroadcast dates the end just after lastChunkTime, so that a read up to EndedAt has that chunk. If that
// is 0, it dates the end of an interrupted broadcast by the interruption.
func (h *History) endBroadcast(epoch protocol.Epoch, end protocol.Offset, lastChunkTime, now int64) {
	open, endedAt := &h.Broadcasts[len(h.Broadcasts)-1], h.ChangedAt
	if lastChunkTime != 0 {
		endedAt = lastChunkTime + 1
	} else if h.IsLive {
		endedAt = now
	}
	open.End, open.EndedAt = end, max(endedAt, open.StartedAt)
	h.addEvent(NewEventPosition(epoch, EventEnded), end, now)
}

func (h *History) addEvent(position EventPosition, offset protocol.Offset, now int64) {
	h.IsLive, h.Offset, h.ChangedAt = position.GetKind() <= EventResumed, offset, now
	h.Events = append(h.Events, Event{Position: position, BroadcastStart: h.Broadcasts[len(h.Broadcasts)-1].Start, Offset: offset, At: now})
}

// HistoryProgress says how much of a history the logs hold.
type HistoryProgress struct {
	BroadcastEnd protocol.Offset
	Event        EventPosition
}

// CountMoved returns the number of entries that DropMovedHistory removes.
func (h History) CountMoved(moved HistoryProgress) (broadcastCount, eventCount int) {
	for broadcastCount+1 < len(h.Broadcasts) && h.Broadcasts[broadcastCount].EndsBy(moved.BroadcastEnd) {
		broadcastCount++
	}
	for eventCount+1 < len(h.Events) && h.Events[eventCount].Position <= moved.Event {
		eventCount++
	}
	return broadcastCount, eventCount
}

// DropMovedHistory removes the broadcasts and events that the logs hold, except the latest of each (B2).
func (r *Record) DropMovedHistory(moved HistoryProgress) {
	h := r.GetHistory()
	broadcastCount, eventCount := h.CountMoved(moved)
	if eventCount > 0 {
		h.MovedThrough = h.Events[eventCount-1].Position
	}
	h.Broadcasts, h.Events = h.Broadcasts[broadcastCount:], h.Events[eventCount:]
	r.History = &h
}

// HasIncompleteHistory reports that only the broadcast log and the descriptor registers show where and
// when the latest broadcast started (B5).
func (r Record) HasIncompleteHistory() bool {
	return r.StartOffset < r.SealedEnd && (r.History == nil || r.History.IsStartUnknown && len(r.History.Broadcasts) > 0)
}

// RestoreHistory completes a record with HasIncompleteHistory. logged is the last broadcast that the
// record has dropped, or the zero value. sealedAt is that of the first retained segment after it, or 0.
func (r *Record) RestoreHistory(logged Broadcast, sealedAt int64) {
	h := r.GetHistory()
	latest := h.Broadcasts[0]
	sealedAt = cmp.Or(sealedAt, latest.StartedAt)
	if logged.HasEnded() {
		latest.Start, latest.StartedAt = logged.End, max(sealedAt, logged.EndedAt)
	} else {
		latest.StartedAt = min(latest.StartedAt, sealedAt)
	}
	if latest.HasEnded() {
		latest.EndedAt = max(latest.EndedAt, latest.StartedAt)
	}
	switch {
	case !logged.HasEnded():
		h.Broadcasts = []Broadcast{latest}
	case logged.End == r.SealedEnd:
		h.Broadcasts, h.BroadcastCount, h.IsLive = []Broadcast{logged}, 2, false
	default:
		h.Broadcasts, h.BroadcastCount = []Broadcast{logged, latest}, 2
	}
	h.IsStartUnknown = false
	r.History = &h
}
