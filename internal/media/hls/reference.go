package hls

import (
	"cmp"
	"slices"
	"sync"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

// maxConcurrentTimelines limits a search without cached results to the round trips of two timelines in each direction.
const maxConcurrentTimelines = maxInheritedTimelines / 2

// trackKey identifies the video or the audio of a timeline.
type trackKey struct {
	discontinuityKey
	isVideo bool
}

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
	isVideo   bool
	broadcast record.Broadcast
	result    reference
}

// findReference searches the timeline at offset, and then up to maxInheritedTimelines later and as many
// earlier ones. It never uses a later broadcast, which would change a segment that is final. For
// audio it ends with the last segment of the previous one.
func (l *lookup) findReference(offset protocol.Offset, isVideo bool) reference {
	s := &referenceSearch{lookup: l, isVideo: isVideo, broadcast: l.findBroadcast(offset), result: reference{frameSummary: &frameSummary{}}}
	own, isOpen := l.findTimeline(offset), s.broadcast.End == 0
	ownEnd := l.findTimelineStart(own + 1)
	isInOwnTimeline := s.visitSegment(l.findSegmentBefore(ownEnd), offset, ownEnd) || s.searchOptionally(func() bool { return s.visitTimeline(own) })
	if isInOwnTimeline {
		s.result.isSameTimeline = true
		s.result.mayChange = isOpen && ownEnd == l.snapshot.CommittedOffset
		return s.result
	}
	end := cmp.Or(s.broadcast.End, l.snapshot.CommittedOffset)
	isInLaterTimeline := ownEnd < end && (s.visitTimeline(own+1) || s.visitTimelines(own+1, l.findTimeline(end-1)))
	if isInLaterTimeline {
		s.result.mayChange = s.result.mayChange || isOpen && l.findTimelineStart(l.findTimeline(s.result.start)+1) == end
		return s.result
	}
	s.result.mayChange = s.result.mayChange || isOpen
	s.searchOptionally(func() bool { return s.visitEarlierTimelines(own) })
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
	isFound = search()
	if protocol.GetCode(s.err) == protocol.CodeUnavailable {
		s.err, s.result.mayChange = nil, true
	}
	return isFound
}

func (s *referenceSearch) visitEarlierTimelines(own uint64) (isFound bool) {
	start := max(s.broadcast.Start, s.snapshot.Record.StartOffset)
	isFound = own > 1 && s.findTimelineStart(own) > start && (s.visitTimeline(own-1) || s.visitTimelines(own-1, s.findTimeline(start)))
	return isFound || !s.isVideo && s.visitSegment(s.findSegmentBefore(start), 0, start)
}

// visitTimelines visits those after visited up to last, in either direction, and takes the nearest result.
func (s *referenceSearch) visitTimelines(visited, last uint64) (isFound bool) {
	var numbers []uint64
	for number := visited; s.err == nil && number != last && len(numbers)+1 < maxInheritedTimelines; numbers = append(numbers, number) {
		if number < last {
			number++
		} else {
			number--
		}
	}
	for batch := range slices.Chunk(numbers, maxConcurrentTimelines) {
		var visits sync.WaitGroup
		searches := make([]referenceSearch, len(batch))
		for index, number := range batch {
			searches[index] = *s
			searches[index].lookup = new(*s.lookup)
			visits.Go(func() { searches[index].visitTimeline(number) })
		}
		visits.Wait()
		for _, search := range searches {
			s.result, s.err = search.result, search.err
			if s.err != nil || s.isReference(s.result.frameSummary) {
				return s.err == nil
			}
		}
	}
	return false
}

func (s *referenceSearch) visitTimeline(number uint64) (isFound bool) {
	key := trackKey{discontinuityKey{s.snapshot.Stream, number}, s.isVideo}
	if _, isAbsent := s.absentTracks.getValue(key); isAbsent {
		return false
	}
	start, end := s.findTimelineStart(number), s.findTimelineStart(number+1)
	lastStart := s.findSegmentBefore(end)
	// Tables that drop a track end its timeline, so those at the start of the last segment have every track.
	if program := s.summarizeSegment(lastStart).program; program == nil || mpegts.FindTrack(program.Tracks, s.isVideo).PID != 0 {
		isFound = s.visitSegment(s.findSegmentAfter(start, end), start, end) || s.visitSegment(lastStart, start, end)
	}
	if !isFound && s.err == nil && end < s.snapshot.CommittedOffset {
		s.absentTracks.putValue(key, struct{}{}, 0)
	}
	return isFound
}

func (s *referenceSearch) isReference(candidate *frameSummary) bool {
	if s.isVideo {
		return candidate.firstCompleteKeyframe.lastNumber != 0 && candidate.video.Codec.HasNALUnits()
	}
	return candidate.audio.pesCount > 0
}

// visitSegment ignores a segment whose offset is outside [start, end).
func (s *referenceSearch) visitSegment(offset, start, end protocol.Offset) (isFound bool) {
	if offset < start || offset >= end {
		return false
	}
	summary := s.summarizeSegment(offset)
	isFound = s.isReference(summary)
	if isFound {
		s.result.frameSummary, s.result.start = summary, offset
	}
	return isFound
}
