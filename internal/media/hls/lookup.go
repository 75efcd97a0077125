package hls

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxSnapshotAge lets the request for a segment reuse the snapshot of the playlist that listed it.
	maxSnapshotAge = 2 * time.Second
	// maxReferenceBytes limits what a lookup reads of another segment. It holds 40 s at 6 Mbps.
	maxReferenceBytes = 32 << 20
	// maxInheritedTimelines limits the search for tables and parameter sets that were sent only once,
	// and for a missing track.
	maxInheritedTimelines = 64
)

type recentSnapshot struct {
	read.Snapshot
	resolvedAt time.Time
}

type discontinuityKey struct {
	stream string
	number uint64
}

func (s *Service) resolveSnapshot(ctx context.Context, stream string) (read.Snapshot, error) {
	const snapshotBytes = 1 << 10
	snapshot, err := s.log.ResolveSnapshot(ctx, stream)
	if err == nil {
		minEpoch := uint64(snapshot.MinEpoch)
		hasChanged := s.minEpoch.Swap(minEpoch) != minEpoch
		if hasChanged {
			s.clearCaches()
		}
		s.snapshots.putValue(stream, recentSnapshot{snapshot, time.Now()}, snapshotBytes)
	}
	return snapshot, err
}

// lookup finds what a media segment lacks in other segments of its stream. A timeline is the chunks
// from one discontinuity to the next, and has the number of the first, from 1.
//
// The first error is sticky: after it, every method returns an empty result.
type lookup struct {
	*Service
	ctx      context.Context
	snapshot read.Snapshot
	err      error
	// isRevised is that of the Content.
	isRevised bool
	// lastDescriptors is nil until findTimelineStart has listed the last page.
	lastDescriptors []record.Descriptor
}

// newLookup returns a lookup that sees the chunk after segment, unless that is a discontinuity.
func (s *Service) newLookup(ctx context.Context, segment byteRange) *lookup {
	recent, _ := s.snapshots.getValue(segment.stream)
	l := &lookup{Service: s, ctx: ctx, snapshot: recent.Snapshot}
	if time.Since(recent.resolvedAt) > maxSnapshotAge || recent.CommittedOffset <= segment.end {
		l.snapshot, l.err = s.resolveSnapshot(ctx, segment.stream)
	}
	return l
}

func (l *lookup) isReadable(offset protocol.Offset) bool {
	return l.err == nil && offset >= l.snapshot.Record.StartOffset && offset < l.snapshot.CommittedOffset
}

func (l *lookup) findIndex(offset protocol.Offset) (found index) {
	switch position := slices.IndexFunc(l.lastDescriptors, func(sealed record.Descriptor) bool { return sealed.Start <= offset && offset < sealed.End }); {
	case !l.isReadable(offset):
	case position >= 0:
		found, l.err = l.indexer.indexSealedSegment(l.ctx, l.snapshot.Stream, l.lastDescriptors[position])
	default:
		found, l.err = l.indexer.findIndex(l.ctx, l.snapshot, offset)
	}
	return found
}

func (l *lookup) listDescriptors(end protocol.Offset) (page []record.Descriptor, err error) {
	isLast := end == l.snapshot.Record.SealedEnd
	if isLast && l.lastDescriptors != nil {
		return l.lastDescriptors, nil
	}
	page, err = l.indexer.listDescriptors(l.ctx, l.snapshot, end, descriptorPageSize)
	if isLast {
		l.lastDescriptors = page
	}
	return page, err
}

// readContinuation returns the chunk at offset, unless it is a discontinuity.
func (l *lookup) readContinuation(offset protocol.Offset) (continuation protocol.Chunk) {
	if l.isReadable(offset) {
		for chunk, err := range l.log.ReadRange(l.ctx, l.snapshot.Stream, offset, offset+1) {
			l.err = err
			if chunk.Offset == offset && !isDiscontinuity(chunk.ChunkHeader) {
				continuation = chunk
			}
		}
	}
	return continuation
}

// findTimeline returns the number of the timeline that holds offset.
func (l *lookup) findTimeline(offset protocol.Offset) uint64 {
	if record := l.snapshot.Record; offset < record.SealedEnd && record.SealedFlags.Discontinuities == 1 {
		return 1
	}
	part := l.findIndex(offset)
	for _, mark := range part.marks {
		if mark.Offset <= offset {
			part.flagsBefore.Include(mark.Flags)
		}
	}
	return part.flagsBefore.Discontinuities
}

// findTimelineStart returns the first retained offset from the start of a timeline, or the
// committed offset if the timeline has not begun.
func (l *lookup) findTimelineStart(number uint64) protocol.Offset {
	key, record := discontinuityKey{l.snapshot.Stream, number}, l.snapshot.Record
	if offset, found := l.discontinuities.getValue(key); found {
		return min(max(offset, record.StartOffset), l.snapshot.CommittedOffset)
	}
	start, count := record.SealedEnd, record.SealedFlags.Discontinuities
	for l.err == nil && count >= number && start > record.StartOffset {
		segments, err := l.listDescriptors(start)
		for _, segment := range slices.Backward(segments) {
			if count >= number {
				start, count = segment.Start, segment.FlagsBefore.Discontinuities
			}
		}
		l.err = err
	}
	start = max(start, record.StartOffset)
	if count < number {
		for _, mark := range l.findIndex(start).marks {
			if count < number && isDiscontinuity(mark) {
				start, count = mark.Offset, count+1
			}
		}
	}
	if l.err != nil || count < number {
		return l.snapshot.CommittedOffset
	}
	l.discontinuities.putValue(key, start, 0)
	return max(start, record.StartOffset)
}

// findSegmentBefore returns the start of the last segment that starts below end, or else the committed offset.
func (l *lookup) findSegmentBefore(end protocol.Offset) protocol.Offset {
	return l.findMarkBefore(end).Offset
}

// findMarkBefore returns the header at findSegmentBefore, which has only its offset if there is no such segment.
func (l *lookup) findMarkBefore(end protocol.Offset) protocol.ChunkHeader {
	for partEnd := end; l.isReadable(partEnd-1) && end-partEnd < maxReferenceBytes; {
		part := l.findIndex(partEnd - 1)
		for _, mark := range slices.Backward(part.marks) {
			if mark.Offset < end && startsSegment(mark) {
				return mark
			}
		}
		partEnd = part.start
	}
	return protocol.ChunkHeader{Offset: l.snapshot.CommittedOffset}
}

// findSegmentAfter returns the start of the first segment in [start, end), or else end.
func (l *lookup) findSegmentAfter(start, end protocol.Offset) protocol.Offset {
	for partStart := start; partStart < end && l.isReadable(partStart) && partStart-start < maxReferenceBytes; {
		part := l.findIndex(partStart)
		for _, mark := range part.marks {
			if mark.Offset >= start && startsSegment(mark) {
				return min(mark.Offset, end)
			}
		}
		partStart = part.getEnd()
	}
	return end
}

func (l *lookup) getReferenceRange(offset protocol.Offset) byteRange {
	return byteRange{l.snapshot.Stream, offset, min(offset+maxReferenceBytes, l.snapshot.CommittedOffset)}
}

// readSegment returns the committed chunks of the first segment that starts at or after offset.
func (l *lookup) readSegment(offset protocol.Offset) chunkSource {
	return func(yield func(protocol.Chunk, error) bool) {
		hasStarted := false
		for chunk, err := range l.log.ReadRange(l.ctx, l.snapshot.Stream, offset, l.getReferenceRange(offset).end) {
			if hasStarted && (startsSegment(chunk.ChunkHeader) || isDiscontinuity(chunk.ChunkHeader)) {
				return
			}
			hasStarted = hasStarted || startsSegment(chunk.ChunkHeader)
			if (hasStarted || err != nil) && !yield(chunk, err) {
				return
			}
		}
	}
}

// summarizeSegment describes the segment that readSegment returns.
func (l *lookup) summarizeSegment(offset protocol.Offset) *frameSummary {
	if !l.isReadable(offset) {
		return &frameSummary{}
	}
	key := l.getReferenceRange(offset)
	if cached, found := l.summaries.getValue(key); found {
		return cached
	}
	tables, tablesErr := summarizeTables(l.readSegment(offset))
	result, err := summarizeFrames(l.readSegment(offset), tables.program)
	err = cmp.Or(tablesErr, err)
	if err != nil {
		if protocol.GetCode(err) != protocol.CodeOffsetTrimmed {
			l.err = err
		}
		return &frameSummary{}
	}
	l.summaries.putValue(key, result, len(result.finalSets.EncodeUnits())+result.firstFrame.CountBytes()+result.firstKeyframe.CountBytes()+result.firstCompleteKeyframe.CountBytes())
	return result
}

// summarizePreviousSegment describes the segment before offset without its held audio, if its timeline has one.
func (l *lookup) summarizePreviousSegment(offset protocol.Offset) *frameSummary {
	return l.omitHeldAudio(l.findSegmentBefore(offset), l.summarizeStoredPredecessor(offset))
}

func (l *lookup) summarizeStoredPredecessor(offset protocol.Offset) *frameSummary {
	if start := l.findSegmentBefore(offset); start < offset && l.findTimeline(start) == l.findTimeline(offset) {
		return l.summarizeSegment(start)
	}
	return &frameSummary{}
}

// searchEarlierSegments calls visit, latest first, with the first and last segments of the timelines
// before offset, until it returns true. isFirst distinguishes the two.
func (l *lookup) searchEarlierSegments(offset protocol.Offset, visit func(earlier *frameSummary, isFirst bool) bool) {
	last := l.findTimeline(offset)
	for number := last; number > 0 && last-number < maxInheritedTimelines; number-- {
		start := l.findTimelineStart(number)
		if (start < offset && visit(l.summarizeSegment(start), true)) || !l.isReadable(start-1) || visit(l.summarizeSegment(l.findSegmentBefore(start)), false) {
			return
		}
	}
}

// findProgram returns the tables that were last sent before offset, or nil.
func (l *lookup) findProgram(offset protocol.Offset) *mpegts.Program {
	program := l.summarizeSegment(l.findSegmentBefore(offset)).program
	if program == nil {
		l.searchEarlierSegments(offset, func(earlier *frameSummary, _ bool) bool {
			program = earlier.program
			return program != nil
		})
	}
	return program
}

// findParameterSets returns the sets for a keyframe at offset that has none. Package media starts a
// timeline at such a keyframe if they have changed, so they are those of the start of its timeline.
func (l *lookup) findParameterSets(offset protocol.Offset, codec mpegts.Codec) (sets mpegts.ParameterSets) {
	l.searchEarlierSegments(offset, func(earlier *frameSummary, isFirst bool) bool {
		switch {
		case earlier.video.Codec != codec:
		case isFirst:
			sets = earlier.firstCompleteKeyframe.ParameterSets.Merge(earlier.firstKeyframe.ParameterSets).Merge(sets)
		default:
			sets = earlier.finalSets.Merge(sets)
		}
		return sets.IsComplete(codec)
	})
	return sets
}
