package lease

import (
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// remainderLog lists, by epoch, the live logs with the input of fenced direct sessions. The node of such a session
// cannot change the stream's record without fencing its successor.
var remainderLog = Log[record.LiveLog]{suffixSeparator + "remainders"}

// AddRemainder must succeed before the first write to the live log of epoch, which is one of its session (V6).
func (s *Service) AddRemainder(stream string, epoch protocol.Epoch, done func(error)) {
	remainderLog.Append(s, stream, uint64(epoch), record.LiveLog{Epoch: epoch, IsClosed: true, HasRemainder: true}, done)
}

// TrimRemainders removes the results of AddRemainder up to the DeletionEpoch of a chosen record.
func (s *Service) TrimRemainders(stream string, deletionEpoch protocol.Epoch, done func(error)) {
	remainderLog.Trim(s, stream, uint64(deletionEpoch), done)
}

// ListRemainders returns, ascending, the results of AddRemainder above the epoch after.
func (s *Service) ListRemainders(stream string, after protocol.Epoch, done func([]record.LiveLog, error)) {
	var logs []record.LiveLog
	var handlePage func(LogPage[record.LiveLog], error)
	handlePage = func(page LogPage[record.LiveLog], err error) {
		for _, entry := range page.Entries {
			logs = append(logs, entry.Value)
		}
		if err != nil || page.Next == 0 {
			done(logs, err)
			return
		}
		remainderLog.List(s, stream, page.Next, maxListCount, handlePage)
	}
	remainderLog.List(s, stream, uint64(after), maxListCount, handlePage)
}

// FindLiveLog is record.Record.FindLiveLog for a chosen record of stream, and also finds a result of AddRemainder.
func (s *Service) FindLiveLog(stream string, chosen record.Record, epoch protocol.Epoch, done func(record.LiveLog, error)) {
	log, isListed := chosen.FindLiveLog(epoch)
	if isListed || chosen.HasDeletedEpoch(epoch) {
		done(log, nil)
		return
	}
	remainderLog.List(s, stream, uint64(epoch)-1, 1, func(page LogPage[record.LiveLog], err error) {
		if len(page.Entries) > 0 && page.Entries[0].Value.Epoch == epoch {
			log = page.Entries[0].Value
		}
		done(log, err)
	})
}
