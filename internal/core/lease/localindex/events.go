package localindex

import (
	"encoding/binary"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// The keys of all PendingEvent entries are in [FirstEventKey, EventKeyEnd).
//
//	key    "e1" stream 0x00 position(8)
//	value  epoch(8) version(8)
const FirstEventKey, EventKeyEnd = "e1", "e2"

// PendingEvent is the latest event of a local record, until this node learns that it was delivered.
type PendingEvent struct {
	Stream   string               `cbor:"1,keyasint"`
	Position record.EventPosition `cbor:"2,keyasint"`
	// Revision is that of the first local record that had the event.
	Revision record.Revision `cbor:"3,keyasint"`
}

func formatEventKey(stream string, position record.EventPosition) string {
	return string(binary.BigEndian.AppendUint64([]byte(FirstEventKey+stream+"\x00"), uint64(position)))
}

// DecodePendingEvent decodes an entry.
func DecodePendingEvent(entry env.KeyValue) PendingEvent {
	positionIndex := len(entry.Key) - 8
	return PendingEvent{
		Stream:   entry.Key[len(FirstEventKey) : positionIndex-1],
		Position: record.EventPosition(binary.BigEndian.Uint64([]byte(entry.Key[positionIndex:]))),
		Revision: record.Revision{Epoch: protocol.Epoch(binary.BigEndian.Uint64(entry.Value)), Version: binary.BigEndian.Uint64(entry.Value[8:])},
	}
}

func (b *Batch) putPendingEvent(pending PendingEvent) {
	if pending.Position != 0 {
		value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(pending.Revision.Epoch)), pending.Revision.Version)
		*b = append(*b, env.KeyValue{Key: formatEventKey(pending.Stream, pending.Position), Value: value})
	}
}

// DeletePendingEvent removes the entry of a position, if there is one.
func (b *Batch) DeletePendingEvent(stream string, position record.EventPosition) {
	if position != 0 {
		*b = append(*b, env.KeyValue{Key: formatEventKey(stream, position)})
	}
}
