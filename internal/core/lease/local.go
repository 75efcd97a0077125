package lease

import (
	"cmp"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// StoredRegister is one acceptor's state of a record or descriptor register. It is a hint: the
// value may be stale or not chosen.
type StoredRegister struct {
	Stream   string
	Promised protocol.Epoch
	// Accepted is the ballot of the value. It equals the revision of a record.
	Accepted record.Revision
	// Exactly one of Record and Descriptor is set. Record is the zero value if there is only a promise.
	Record     *record.Record
	Descriptor *record.Descriptor
}

// IsUnconfirmed reports a value that may hide an earlier, chosen one (L3).
func (r StoredRegister) IsUnconfirmed() bool {
	return r.Accepted.Epoch != 0 && r.Promised > r.Accepted.Epoch
}

// Cursor is a position in a listing of one shard. The zero value is both the start and the end.
type Cursor string

// DecodeStoredRegister decodes an entry of the register store. It reports false for a deletion,
// and for any entry but a record or descriptor register.
func DecodeStoredRegister(entry env.KeyValue) (StoredRegister, bool) {
	_, id, isRegister := parseRegisterKey(entry.Key)
	if !isRegister || entry.Value == nil {
		return StoredRegister{}, false
	}
	state, err := decodeRegister(entry.Value)
	if err != nil {
		return StoredRegister{}, false
	}
	return newStoredRegister(id, state, decodeValue[record.Record])
}

func newStoredRegister(id registerID, state register, decodeRecord func([]byte) record.Record) (StoredRegister, bool) {
	stored := StoredRegister{Stream: id.Name, Promised: state.Promised, Accepted: state.Revision}
	switch {
	case id.getStream() != id.Name:
		return StoredRegister{}, false
	case id.isDescriptor():
		stored.Descriptor = new(decodeValue[record.Descriptor](state.Value))
	case id.Position == recordPosition:
		stored.Record = new(decodeRecord(state.Value))
	default:
		return StoredRegister{}, false
	}
	return stored, true
}

// ListLocalShards returns, ascending, the shards in which this node votes. The map has their groups.
func (s *Service) ListLocalShards() (shardIndexes []int) {
	for shardIndex := range s.shards {
		if s.canVote(shardIndex) {
			shardIndexes = append(shardIndexes, shardIndex)
		}
	}
	return shardIndexes
}

// ListLocalRegisters returns at most maxCount of this node's registers of a shard. The registers of
// a stream are adjacent: its descriptors, ascending, then its record. A page may be short or empty;
// the listing ends when next is the zero value and err is nil. Unless Status.StoreError is set, the
// same call may succeed after an error.
func (s *Service) ListLocalRegisters(shardIndex int, from Cursor, maxCount int, done func(page []StoredRegister, next Cursor, err error)) {
	prefix := formatShardPrefix(levelRegister, shardIndex)
	s.table.scanAsync(max(prefix, string(from)), prefix+prefixEnd, maxCount+1, func(entries []env.KeyValue, err error) {
		var page []StoredRegister
		var next Cursor
		for index, entry := range entries {
			if index == maxCount {
				next = Cursor(entry.Key)
			} else if stored, isListed := DecodeStoredRegister(entry); isListed {
				page = append(page, stored)
			}
		}
		done(page, next, cmp.Or(err, s.table.err))
	})
}

// getLocalRegister serves only hints, in which the zero value means "not known here", never "absent".
// That includes a register that cannot be read.
func (s *Service) getLocalRegister(id registerID) register {
	state, _ := s.table.getRegister(id.formatKey(s.chosenMap.GetShardIndex(id.getStream())))
	return state
}

// PrefetchStream reads a stream's record, and what ListLocalDescriptors would return, into the
// store's cache, so that the hints below do not wait for the disk in done.
func (s *Service) PrefetchStream(stream string, from protocol.Offset, maxCount int, done func()) {
	request := &listRequest{AboveCount: maxCount}
	request.Group.ShardIndex, request.Register = s.chosenMap.GetShardIndex(stream), newDescriptorID(stream, from)
	s.table.store.Query(func(reader env.RegisterReader) error {
		_, _, listErr := request.readEntries(reader)
		_, err := reader.Get(request.formatKey(recordPosition))
		return cmp.Or(listErr, err)
	}, func(error) { done() })
}

// GetLocalRecord returns this node's record of a stream, or the zero value. It is a hint.
func (s *Service) GetLocalRecord(stream string) record.Record {
	return s.decodeRecord(s.getLocalRegister(newRecordID(stream)).Value)
}

// HasLocalDescriptor reports whether this node has a register for the sealed segment that ends at end.
func (s *Service) HasLocalDescriptor(stream string, end protocol.Offset) bool {
	return len(s.getLocalRegister(newDescriptorID(stream, end)).Value) > 0
}

// ListLocalDescriptors is like ListDescriptors for this node's own registers. It is a hint.
func (s *Service) ListLocalDescriptors(stream string, from protocol.Offset, maxCount int) (descriptors []record.Descriptor) {
	shardIndex, first := s.chosenMap.GetShardIndex(stream), newDescriptorID(stream, from+1)
	entries, _ := s.table.scan(first.formatKey(shardIndex), first.withPosition(valuePosition).formatKey(shardIndex), maxCount) // See getLocalRegister.
	for _, entry := range entries {
		if stored, isListed := DecodeStoredRegister(entry); isListed {
			descriptors = append(descriptors, *stored.Descriptor)
		}
	}
	return descriptors
}

// OnAccept registers observer for each new record or descriptor that this node votes for, once it
// is synced. Values that arrive through catch-up or a shard move are not reported.
func (s *Service) OnAccept(observer func(StoredRegister)) {
	s.localObservers = append(s.localObservers, observer)
}

func (s *Service) notifyLocalObservers(id registerID, state register) {
	if len(s.localObservers) == 0 {
		return
	}
	if stored, isReported := newStoredRegister(id, state, s.decodeRecord); isReported {
		for _, observer := range s.localObservers {
			observer(stored)
		}
	}
}
