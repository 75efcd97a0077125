package hls

import (
	"cmp"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// reference is a segment with the track that another one lacks. Its summary is empty if there is none.
type reference struct {
	*frameSummary
	start          protocol.Offset
	isSameTimeline bool
	// mayChange reports that a later search may have another result, even without a trim.
	mayChange bool
}

// referenceSearch examines the first and last segments of the timelines of one broadcast: package
// media ends a timeline after the segment in which a track starts.
type referenceSearch struct {
	*lookup
	isReference func(*frameSummary) bool
	broadcast   record.Broadcast
	result      reference
}

// findReference searches the timeline at offset, and then up to maxInheritedTimelines later and as many
// earlier ones. It never uses a later broadcast, which would change a segment that is final. With
// usesPreviousBroadcast it ends with the last segment of that.
func (l *lookup) findReference(offset protocol.Offset, usesPreviousBroadcast bool, isReference func(*frameSummary) bool) reference {
	s := &referenceSearch{lookup: l, isReference: isReference, broadcast: l.findBroadcast(offset), result: reference{frameSummary: &frameSummary{}}}
	own, isOpen := l.findTimeline(offset), s.broadcast.End == 0
	ownEnd := l.findTimelineStart(own + 1)
	if s.visitSegment(l.findSegmentBefore(ownEnd), offset, ownEnd) || s.searchOptionally(func() bool { return s.visitTimeline(own) }) {
		s.result.isSameTimeline = true
		s.result.mayChange = isOpen && ownEnd == l.snapshot.CommittedOffset
		return s.result
	}
	end := cmp.Or(s.broadcast.End, l.snapshot.CommittedOffset)
	for number := own + 1; number-own <= maxInheritedTimelines && l.findTimelineStart(number) < end; number++ {
		if s.visitTimeline(number) {
			s.result.mayChange = s.result.mayChange || isOpen && l.findTimelineStart(number+1) == end
			return s.result
		}
	}
	s.result.mayChange = s.result.mayChange || isOpen
	s.searchOptionally(func() bool { return s.visitEarlierTimelines(own, usesPreviousBroadcast) })
	return s.result
}

// findBroadcast takes the bytes that the first release stored, which no broadcast lists, for one broadcast.
func (l *lookup) findBroadcast(offset protocol.Offset) record.Broadcast {
	found, err := l.log.FindBroadcast(l.ctx, l.snapshot, offset)
	if protocol.GetCode(err) == protocol.CodeOffsetTrimmed {
		return record.Broadcast{End: l.findTimelineStart(l.findTimeline(offset) + 1)}
	}
	l.err = cmp.Or(l.err, err)
	return found
}

// searchOptionally ignores earlier bytes that are unavailable, as those of an archive are in its outage.
func (s *referenceSearch) searchOptionally(search func() bool) (isFound bool) {
	if s.err != nil {
		return false
	}
	if isFound = search(); protocol.GetCode(s.err) == protocol.CodeUnavailable {
		s.err, s.result.mayChange = nil, true
	}
	return isFound
}

func (s *referenceSearch) visitEarlierTimelines(own uint64, usesPreviousBroadcast bool) (isFound bool) {
	start := max(s.broadcast.Start, s.snapshot.Record.StartOffset)
	for number := own; number > 1 && own-number < maxInheritedTimelines && s.err == nil && s.findTimelineStart(number) > start; number-- {
		if s.visitTimeline(number - 1) {
			return true
		}
	}
	return usesPreviousBroadcast && s.visitSegment(s.findSegmentBefore(start), 0, start)
}

func (s *referenceSearch) visitTimeline(number uint64) (isFound bool) {
	start, end := s.findTimelineStart(number), s.findTimelineStart(number+1)
	return s.visitSegment(s.findSegmentAfter(start, end), start, end) || s.visitSegment(s.findSegmentBefore(end), start, end)
}

// visitSegment ignores a segment whose offset is outside [start, end).
func (s *referenceSearch) visitSegment(offset, start, end protocol.Offset) (isFound bool) {
	if offset < start || offset >= end {
		return false
	}
	summary := s.summarizeSegment(offset)
	if isFound = s.isReference(summary); isFound {
		s.result.frameSummary, s.result.start = summary, offset
	}
	return isFound
}
