package lease

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/localindex"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// A page of the backfill takes about 2 ms of the event loop.
	backfillPageSize  = 512
	backfillPageDelay = 5 * time.Millisecond
)

// indexChange adds the index writes that follow from a change of a register. It reads nothing.
func (d *recordDecoder) indexChange(batch *localindex.Batch, change registerChange) {
	if change.stored.Revision == change.next.Revision {
		return
	}
	_, id, _ := parseRegisterKey(change.key)
	stream := id.getStream()
	switch suffix := id.Name[len(stream):]; {
	case protocol.IsLiveLogName(stream): // It is in no listing, and has no events.
	case suffix == "" && id.Position == recordPosition:
		batch.ReplaceRecord(stream, d.decodeRecord(change.stored.Value), d.decodeRecord(change.next.Value))
	case suffix == EventLog.suffix && id.Position == trimPosition:
		batch.DeletePendingEvent(stream, record.EventPosition(change.next.Revision.Version))
	case suffix != BroadcastLog.suffix || !id.isDescriptor():
	case len(change.next.Value) > 0:
		batch.PutBroadcast(stream, decodeValue[logValue[record.Broadcast]](change.next.Value).Value)
	default:
		batch.DeleteBroadcast(stream, decodeValue[logValue[record.Broadcast]](change.stored.Value).Value)
	}
}

// IsIndexed reports whether the local indexes cover all of this node's registers.
func (s *Service) IsIndexed() bool { return s.local.IsIndexed }

// ScanLocalKeys passes the first maxCount entries with from <= key < end to done.
func (s *Service) ScanLocalKeys(from, end string, maxCount int, done func([]env.KeyValue, error)) {
	s.table.scanAsync(from, end, maxCount, done)
}

// DeletePendingEvent removes an index entry whose event is known to be delivered.
func (s *Service) DeletePendingEvent(pending localindex.PendingEvent) {
	var batch localindex.Batch
	batch.DeletePendingEvent(pending.Stream, pending.Position)
	s.table.write(batch, func() {})
}

// startBackfill indexes the registers that a node without indexes has written.
func (s *Service) startBackfill() {
	if !s.local.IsIndexed {
		s.backfillPage(string(rune(levelRegister)))
	}
}

func (s *Service) backfillPage(from string) {
	s.ScanLocalKeys(from, string(rune(levelRegister+1)), backfillPageSize, func(entries []env.KeyValue, err error) {
		var batch localindex.Batch
		for _, entry := range entries {
			s.indexChange(&batch, registerChange{key: entry.Key, next: s.table.decodeStored(entry.Value)})
		}
		switch {
		case err != nil:
			s.table.scheduleRetry(func() { s.backfillPage(from) })
		case len(entries) < backfillPageSize:
			s.table.write(batch, func() {
				s.local.IsIndexed = true
				s.saveMap()
			})
		default:
			s.table.write(batch, func() {
				s.env.AfterFunc(backfillPageDelay, func() { s.backfillPage(entries[len(entries)-1].Key + "\x00") })
			})
		}
	})
}
