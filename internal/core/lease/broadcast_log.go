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
