package read

import (
	"cmp"
	"io"
	"slices"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// ResolveLiveLog returns the record of the live log with the given name, and its committed offset. The record
// is the zero value if nothing has used the log.
func (s *Service) ResolveLiveLog(name string, done func(chosen record.Record, committed protocol.Offset, err error)) {
	finish := func(snapshot Snapshot, err error) { done(snapshot.Record, snapshot.CommittedOffset, err) }
	runRequest(s, name, finish, func(st *stream, done func(Snapshot, error)) { st.snapshotQueries.requestResult(done) })
}

// FindLiveLog is that of lease.Service.
func (s *Service) FindLiveLog(stream string, chosen record.Record, epoch protocol.Epoch, done func(record.LiveLog, error)) {
	s.dependencies.Lease.FindLiveLog(stream, chosen, epoch, done)
}

// ListLiveLogs returns, ascending, the live logs that are open or have a remainder. chosen is a record of stream.
func (s *Service) ListLiveLogs(stream string, chosen record.Record, done func([]protocol.LiveLogStatus, error)) {
	s.listRecordedLogs(stream, chosen, func(logs []protocol.LiveLogStatus) {
		s.dependencies.Lease.ListRemainders(stream, chosen.DeletionEpoch, func(remainders []record.LiveLog, err error) {
			for _, log := range remainders {
				logs = append(logs, protocol.LiveLogStatus{Epoch: log.Epoch})
			}
			slices.SortFunc(logs, func(a, b protocol.LiveLogStatus) int { return cmp.Compare(a.Epoch, b.Epoch) })
			done(logs, err)
		})
	})
}

// listRecordedLogs is ListLiveLogs for the logs of live-first sessions.
func (s *Service) listRecordedLogs(stream string, chosen record.Record, done func([]protocol.LiveLogStatus)) {
	var logs []protocol.LiveLogStatus
	for _, listed := range chosen.LiveLogs {
		if log, _ := chosen.FindLiveLog(listed.Epoch); !log.IsObsolete() {
			logs = append(logs, protocol.LiveLogStatus{Epoch: log.Epoch, IsOpen: !log.IsClosed})
		}
	}
	last, isUnfenced := chosen.GetUnfencedLiveLog()
	if !isUnfenced || !chosen.Ended {
		done(logs)
		return
	}
	s.ResolveLiveLog(protocol.FormatLiveLogName(stream, last.Epoch), func(log record.Record, committed protocol.Offset, err error) {
		if err == nil && log.Live.GetStreamEnd(committed) <= chosen.SealedEnd {
			logs = logs[:len(logs)-1]
		}
		done(logs)
	})
}

// ReadLiveLog returns contiguous chunks of the live log with the given name, starting with the first that ends
// above from, or io.EOF. from and the chunks have offsets in the stream.
func (s *Service) ReadLiveLog(name string, from protocol.Offset, done func([]protocol.Chunk, error)) {
	runRequest(s, name, done, func(log *stream, done func([]protocol.Chunk, error)) {
		if retained, found := findRangeAfter(log.record, log.watermark, from); found && retained.Start <= from {
			log.readLiveRange(retained, from, 0, done)
			return
		}
		log.snapshotQueries.requestResult(func(snapshot Snapshot, err error) {
			switch retained, found := findRangeAfter(snapshot.Record, snapshot.CommittedOffset, from); {
			case err != nil:
				done(nil, err)
			case !found:
				done(nil, io.EOF)
			default:
				log.readLiveRange(retained, from, 0, done)
			}
		})
	})
}

// ReadRemainder is ReadLiveLog for a client. It fails within maxRecordAge of the deletion of the log's stream,
// whereas the log itself is deleted only by a later repair.
func (s *Service) ReadRemainder(name string, from protocol.Offset, done func([]protocol.Chunk, error)) {
	streamName, epoch := protocol.ParseLogName(name)
	runRequest(s, streamName, func(chosen record.Record, err error) {
		switch {
		case err != nil:
			done(nil, err)
		case chosen.Deleted || chosen.HasDeletedEpoch(epoch):
			done(nil, protocol.Errorf(protocol.CodeNotFound, "stream %q was deleted", streamName))
		default:
			s.ReadLiveLog(name, from, done)
		}
	}, (*stream).readRecentRecord)
}

// readRecentRecord queries the record only if it has expired.
func (st *stream) readRecentRecord(done func(record.Record, error)) {
	if st.env.Now() >= st.recordExpiresAt {
		st.recordQueries.requestResult(done)
		return
	}
	st.refreshRecord()
	done(st.record, nil)
}

func findRangeAfter(log record.Record, committed, from protocol.Offset) (record.RetainedRange, bool) {
	for _, retained := range log.ListRetainedRanges(committed) {
		if retained.End > from {
			return retained, true
		}
	}
	return record.RetainedRange{}, false
}

// readLiveRange reads retained, a range of the live log st, at from or else at its start. The chunks get their
// offsets in the stream and the epoch of the log. The first is a discontinuity if it follows a gap.
func (st *stream) readLiveRange(retained record.RetainedRange, from protocol.Offset, maxBytes int, done func([]protocol.Chunk, error)) (cancel func()) {
	mapping := retained.Mapping
	_, epoch := protocol.ParseLogName(st.name)
	start, end := mapping.ConvertToLog(max(from, retained.Start)), mapping.ConvertToLog(retained.End)
	return st.service.ReadBatch(st.name, start, end, LatestBroadcast, maxBytes, func(chunks []protocol.Chunk, err error) {
		chunks = slices.Clone(chunks)
		for index := range chunks {
			chunks[index].Offset, chunks[index].Epoch = mapping.ConvertToStream(chunks[index].Offset), epoch
		}
		if len(chunks) > 0 && chunks[0].Offset > from {
			chunks[0].Flags |= protocol.FlagDiscontinuity
		}
		done(chunks, err)
	})
}

// FindLiveStart is FindLatestKeyframe for a live read, which also covers the live log of the stream's session.
func (s *Service) FindLiveStart(name string, done func(Position, error)) {
	s.FindLatestKeyframe(name, func(start Position, err error) {
		chosen := s.useStream(name).record
		log, isOpen := chosen.GetOpenLiveLog()
		start.RecordEpoch = chosen.Revision.Epoch
		if err != nil || !isOpen || chosen.HasEnded() {
			done(start, err)
			return
		}
		s.findLiveKeyframe(protocol.FormatLiveLogName(name, log.Epoch), func(offset protocol.Offset, err error) {
			// Without the live log, the read starts in the stream and skips later.
			if err == nil && offset >= start.Offset {
				start.Offset, start.LiveEpoch = offset, log.Epoch
			}
			done(start, nil)
		})
	})
}

// findLiveKeyframe returns the offset in the stream of the last retained keyframe of a live log, or io.EOF.
func (s *Service) findLiveKeyframe(name string, done func(protocol.Offset, error)) {
	startSearch(s, name, done, func(s *search) {
		s.findKeyframeBelow(s.snapshot.CommittedOffset, NoEnd, func(logOffset protocol.Offset) {
			for _, retained := range s.snapshot.Record.ListRetainedRanges(s.snapshot.CommittedOffset) {
				if mapping := retained.Mapping; mapping.LogStart <= logOffset && logOffset < mapping.ConvertToLog(retained.End) {
					done(mapping.ConvertToStream(logOffset), nil)
					return
				}
			}
			done(0, io.EOF)
		})
	})
}
