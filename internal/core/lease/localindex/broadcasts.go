// Package localindex defines the secondary indexes that an acceptor derives from its own registers,
// and writes atomically with them: broadcasts by time, and streams with undelivered events.
//
// Invariant: whatever a register of the node holds has its entries. The converse is false: an entry is
// a hint, which may be stale or come from a record that is not chosen.
package localindex

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// A broadcast has one entry with an empty scope, and one whose scope is its stream. Integers are
// big-endian; sizes are in bytes. The digit in a prefix is the format version.
//
//	key    "b1" scope 0x00 class(1) started_at(8) hash(8)
//	value  start(8) ended_at(8) stream
//
// The class bounds the duration, so a search for the broadcasts that overlap a period starts only
// that long before it. Class 0 holds those that have not ended.
const (
	broadcastPrefix = "b1"
	// ClassCount classes cover 1 min, 4 min, 16 min and so on to 45 days, and then any duration.
	ClassCount = 11
)

// GetMaxDuration returns the longest duration in a class, in milliseconds.
func GetMaxDuration(class int) int64 {
	if class == 0 || class == ClassCount-1 {
		return math.MaxInt64
	}
	return time.Minute.Milliseconds() << (2 * (class - 1))
}

// Position orders all broadcasts. It has a hash in place of the stream's name, because a cursor
// must not reveal a stream that its holder may not read.
type Position struct {
	StartedAt int64  `cbor:"1,keyasint"`
	Hash      uint64 `cbor:"2,keyasint"`
}

// Compare orders positions by time, then by hash.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.StartedAt, other.StartedAt), cmp.Compare(p.Hash, other.Hash))
}

// GetPosition returns the position of a broadcast.
func GetPosition(stream string, listed record.Broadcast) Position {
	return Position{listed.StartedAt, xxhash.Sum64(binary.BigEndian.AppendUint64([]byte(stream), uint64(listed.Start)))}
}

// BroadcastEntry is a decoded entry.
type BroadcastEntry struct {
	Position Position        `cbor:"1,keyasint"`
	Stream   string          `cbor:"2,keyasint"`
	Start    protocol.Offset `cbor:"3,keyasint,omitempty"`
	EndedAt  int64           `cbor:"-"`
}

// FormatBroadcastKey returns the key of a position.
func FormatBroadcastKey(scope string, class int, position Position) string {
	key := append([]byte(broadcastPrefix+scope), 0, byte(class))
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, uint64(position.StartedAt)), position.Hash))
}

// DecodeBroadcastEntry decodes an entry whose key is from FormatBroadcastKey.
func DecodeBroadcastEntry(entry env.KeyValue) BroadcastEntry {
	position := []byte(entry.Key[len(entry.Key)-16:])
	return BroadcastEntry{
		Position: Position{int64(binary.BigEndian.Uint64(position)), binary.BigEndian.Uint64(position[8:])},
		Start:    protocol.Offset(binary.BigEndian.Uint64(entry.Value)),
		EndedAt:  int64(binary.BigEndian.Uint64(entry.Value[8:])),
		Stream:   string(entry.Value[16:]),
	}
}

// IsIndexKey reports whether key belongs to an index. Such a key is only ever scanned.
func IsIndexKey(key string) bool {
	return strings.HasPrefix(key, broadcastPrefix) || strings.HasPrefix(key, FirstEventKey)
}

// Batch collects the writes that keep the indexes current. A later write of a key replaces an earlier one.
type Batch []env.KeyValue

// PutBroadcast adds the entries of a broadcast.
func (b *Batch) PutBroadcast(stream string, listed record.Broadcast) {
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(listed.Start)), uint64(listed.EndedAt))
	b.writeBroadcast(stream, listed, append(value, stream...))
}

// DeleteBroadcast removes the entries of a broadcast.
func (b *Batch) DeleteBroadcast(stream string, listed record.Broadcast) {
	b.writeBroadcast(stream, listed, nil)
}

func (b *Batch) writeBroadcast(stream string, listed record.Broadcast, value []byte) {
	class, position := 0, GetPosition(stream, listed)
	for listed.HasEnded() && (class == 0 || listed.EndedAt-listed.StartedAt > GetMaxDuration(class)) {
		class++
	}
	for _, scope := range [...]string{"", stream} {
		*b = append(*b, env.KeyValue{Key: FormatBroadcastKey(scope, class, position), Value: value})
	}
}

// ReplaceRecord adds the changes from one record of a stream to another. Either may be the zero value.
func (b *Batch) ReplaceRecord(stream string, stored, next record.Record) {
	before, after := stored.GetHistory(), next.GetHistory()
	dropsHistory := next.History == nil && stored.History != nil && next.Exists()
	for _, listed := range before.Broadcasts {
		// The entry of a broadcast that moved to the log stays, whether or not this node has that register.
		isMoved := len(after.Broadcasts) > 0 && listed.EndsBy(after.Broadcasts[0].Start) && !listed.EndsBy(next.StartOffset)
		// So do those that a record without a history omits, and the merged one, which can have the key of the first (B5).
		isRestored := stored.History == nil && after.BroadcastCount > 1
		if (dropsHistory || isRestored) && listed.HasEnded() && !listed.EndsBy(next.StartOffset) {
			continue
		}
		if !isMoved && !slices.Contains(after.Broadcasts, listed) {
			b.DeleteBroadcast(stream, listed)
		}
	}
	for _, listed := range after.Broadcasts {
		if !slices.Contains(before.Broadcasts, listed) {
			b.PutBroadcast(stream, listed)
		}
	}
	if previous, last := before.GetLastEventPosition(), after.GetLastEventPosition(); previous != last && !dropsHistory {
		b.DeletePendingEvent(stream, previous)
		b.putPendingEvent(PendingEvent{Stream: stream, Position: last, Revision: next.Revision})
	}
}
