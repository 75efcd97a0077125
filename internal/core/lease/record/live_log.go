package record

import (
	"slices"

	"github.com/covey-live/baton/protocol"
)

// MaxLiveLogCount is the number of live logs, at about 20 bytes each, above which a record drops the obsolete ones.
const MaxLiveLogCount = 16

// LiveLog is what a stream's record says of the live log of one session. That log has a record of its own,
// under protocol.FormatLiveLogName. A log that no chosen record lists any longer may be deleted (V4).
// The remainder of a direct session is listed outside the record, and its End is 0.
type LiveLog struct {
	// Epoch is that of the session's first live-first takeover.
	Epoch protocol.Epoch `cbor:"1,keyasint"`
	// IsClosed is set once the session cannot resume. End is then the end of its bytes in the stream.
	IsClosed bool            `cbor:"2,keyasint,omitempty"`
	End      protocol.Offset `cbor:"3,keyasint,omitempty"`
	// HasRemainder is set for a closed log, unless its recovered end is at or below End or the stream was deleted since.
	HasRemainder bool `cbor:"4,keyasint,omitempty"`
	// EndsBroadcast is set for a closed log if an end or, with IsTimedOut, a timeout preceded the next session. The
	// history omits that end if the broadcast has no byte in the stream. Release 4 drops both.
	EndsBroadcast bool `cbor:"5,keyasint,omitempty"`
	IsTimedOut    bool `cbor:"6,keyasint,omitempty"`
}

// IsObsolete reports that the log holds nothing that may be read.
func (l LiveLog) IsObsolete() bool { return l.IsClosed && !l.HasRemainder }

// GetOpenLiveLog returns the live log of the session that may still resume.
func (r Record) GetOpenLiveLog() (log LiveLog, found bool) {
	if r.Ended {
		return LiveLog{}, false
	}
	return r.GetUnfencedLiveLog()
}

// GetUnfencedLiveLog returns the live log whose end no takeover has recovered. Its session may have ended the stream.
func (r Record) GetUnfencedLiveLog() (log LiveLog, found bool) {
	if count := len(r.LiveLogs); count > 0 && !r.LiveLogs[count-1].IsClosed {
		return r.LiveLogs[count-1], true
	}
	return LiveLog{}, false
}

// FindLiveLog returns the live log of epoch. One that the record does not list is obsolete, unless it is the
// remainder of a direct session (V6).
func (r Record) FindLiveLog(epoch protocol.Epoch) (log LiveLog, found bool) {
	index := slices.IndexFunc(r.LiveLogs, func(listed LiveLog) bool { return listed.Epoch == epoch })
	if index < 0 {
		return LiveLog{Epoch: epoch, IsClosed: true}, false
	}
	log = r.LiveLogs[index]
	if !log.IsClosed && r.Ended { // V4: a session may end the stream below the end of its live log
		log.IsClosed, log.End, log.HasRemainder = true, r.SealedEnd, true
	}
	return log, true
}

// HasDeletedEpoch reports whether a deletion covers the session that has resumed at epoch. A later session clears Deleted.
func (r Record) HasDeletedEpoch(epoch protocol.Epoch) bool {
	return epoch < r.DeletionEpoch // V6: a remainder may be written after that deletion
}

// AddLiveLog gives the session of r a live log. Above MaxLiveLogCount it drops the oldest obsolete ones.
func (r *Record) AddLiveLog() {
	r.LiveLogs = append(slices.Clip(r.LiveLogs), LiveLog{Epoch: r.Revision.Epoch})
	for len(r.LiveLogs) > MaxLiveLogCount {
		index := slices.IndexFunc(r.LiveLogs, LiveLog.IsObsolete) // V4: no remainder is dropped
		if index < 0 {
			return
		}
		r.LiveLogs = slices.Delete(r.LiveLogs, index, index+1)
	}
}

// CloseLiveLog closes the last live log, unless it is closed. Its session ends at end in the stream, and at liveEnd in that log.
// final is the state of the stream before the next session.
func (r *Record) CloseLiveLog(end, liveEnd protocol.Offset, final Record) {
	if last := len(r.LiveLogs) - 1; last >= 0 && !r.LiveLogs[last].IsClosed {
		r.LiveLogs = slices.Clone(r.LiveLogs)
		r.LiveLogs[last] = LiveLog{
			Epoch: r.LiveLogs[last].Epoch, IsClosed: true, End: end, HasRemainder: liveEnd > end,
			EndsBroadcast: final.HasEnded(), IsTimedOut: final.IsTimedOut && !final.Ended,
		}
	}
}

// DiscardLiveRemainders makes every closed live log obsolete.
func (r *Record) DiscardLiveRemainders() {
	r.LiveLogs = slices.Clone(r.LiveLogs)
	for index := range r.LiveLogs {
		r.LiveLogs[index].HasRemainder = false
	}
}

// LiveState is the part of a record that only a live log has.
type LiveState struct {
	// StreamEpoch is the highest epoch of the stream that has taken the log over, or fenced it (V1).
	StreamEpoch protocol.Epoch `cbor:"1,keyasint,omitempty"`
	// Ranges are ascending in both fields. Each ends where the next starts in the log. The stream has
	// committed whatever precedes the first.
	Ranges []LiveRange `cbor:"2,keyasint,omitempty"`
}

// LiveRange says that the chunk at LogStart of a live log is the one at Start of its stream.
type LiveRange struct {
	LogStart protocol.Offset `cbor:"1,keyasint,omitempty"`
	Start    protocol.Offset `cbor:"2,keyasint,omitempty"`
}

// ConvertToLog returns the offset in the live log of an offset in the stream.
func (r LiveRange) ConvertToLog(offset protocol.Offset) protocol.Offset {
	return offset - r.Start + r.LogStart
}

// ConvertToStream reverses ConvertToLog.
func (r LiveRange) ConvertToStream(logOffset protocol.Offset) protocol.Offset {
	return logOffset - r.LogStart + r.Start
}

// GetLastRange requires that StartRange was called.
func (s LiveState) GetLastRange() LiveRange { return s.Ranges[len(s.Ranges)-1] }

// GetStreamEnd returns the offset in the stream at which a live log ends that reaches logEnd, or 0 if it has no range.
func (s LiveState) GetStreamEnd(logEnd protocol.Offset) protocol.Offset {
	for _, listed := range slices.Backward(s.Ranges) {
		if listed.LogStart < logEnd {
			return listed.ConvertToStream(logEnd)
		}
	}
	return 0
}

// StartRange makes the byte at logEnd the one at start of the stream, unless the log already reaches that.
// It drops the ranges that end by committed, an offset that the stream has committed.
func (s *LiveState) StartRange(logEnd, start, committed protocol.Offset) {
	ranges := slices.DeleteFunc(slices.Clone(s.Ranges), func(listed LiveRange) bool { return listed.LogStart >= logEnd })
	if len(ranges) == 0 || start > s.GetStreamEnd(logEnd) {
		ranges = append(ranges, LiveRange{LogStart: logEnd, Start: start})
	}
	// Only an encoder that exceeds the limit loses a range to it, and then sends that again.
	for len(ranges) > 1 && (ranges[0].ConvertToStream(ranges[1].LogStart) <= committed || len(ranges) > 2*protocol.MaxLiveRanges) {
		ranges = ranges[1:]
	}
	s.Ranges = ranges
}

// RetainedRange is the readable part of a LiveRange, in offsets of the stream.
type RetainedRange struct {
	protocol.OffsetRange
	Mapping LiveRange
}

// ListRetainedRanges returns, ascending, the ranges of a live log that have bytes from StartOffset to logEnd.
func (r Record) ListRetainedRanges(logEnd protocol.Offset) (retained []RetainedRange) {
	for index, listed := range r.Live.Ranges {
		start, end := max(listed.LogStart, r.StartOffset), logEnd
		if index+1 < len(r.Live.Ranges) {
			end = min(end, r.Live.Ranges[index+1].LogStart)
		}
		if start < end {
			retained = append(retained, RetainedRange{protocol.OffsetRange{Start: listed.ConvertToStream(start), End: listed.ConvertToStream(end)}, listed})
		}
	}
	return retained
}

// FindCopiedEnd returns the offset of a live log below which it may be deleted, given a chosen record of its stream
// and the entry of the log for that record (V4).
func (r Record) FindCopiedEnd(log LiveLog, stream Record) protocol.Offset {
	committed := stream.SealedEnd
	if log.IsClosed { // V4: a later session's bytes at these offsets are other bytes
		committed = log.End
	}
	for _, retained := range r.ListRetainedRanges(r.SealedEnd) {
		if !log.IsObsolete() && retained.End > committed {
			return retained.Mapping.ConvertToLog(max(retained.Start, committed))
		}
	}
	return r.SealedEnd
}
