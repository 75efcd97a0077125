package lease

import (
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// FindLoggedBroadcast passes the first broadcast of BroadcastLog that ends above offset to done, or the
// zero value if there is none.
func (s *Service) FindLoggedBroadcast(stream string, offset protocol.Offset, done func(record.Broadcast, error)) {
	BroadcastLog.List(s, stream, uint64(offset), 1, func(page LogPage[record.Broadcast], err error) {
		if err != nil || len(page.Entries) == 0 {
			done(record.Broadcast{}, err)
			return
		}
		done(page.Entries[0].Value, nil)
	})
}

// FindLastLoggedBroadcast passes the last broadcast of BroadcastLog that ends in (from, end] to done, or
// the zero value if there is none.
func (s *Service) FindLastLoggedBroadcast(stream string, from, end protocol.Offset, done func(record.Broadcast, error)) {
	var last record.Broadcast
	var handlePage func(LogPage[record.Broadcast], error)
	handlePage = func(page LogPage[record.Broadcast], err error) {
		for _, entry := range page.Entries {
			if entry.Value.EndsBy(end) {
				last = entry.Value
			}
		}
		if err != nil || page.Next == 0 {
			done(last, err)
			return
		}
		BroadcastLog.List(s, stream, page.Next, maxListCount, handlePage)
	}
	BroadcastLog.List(s, stream, uint64(from), maxListCount, handlePage)
}
