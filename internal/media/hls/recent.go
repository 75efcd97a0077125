package hls

import (
	"context"
	"slices"
	"time"

	"github.com/covey-live/baton/protocol"
)

// minRecentSegments are an incomplete segment, a complete one, and one that supplies the state of the audio at its start.
const minRecentSegments = 3

// RecentSegments is a suffix of the segments of the latest broadcast. The last may be incomplete.
type RecentSegments struct {
	Segments []Segment
	// HasFirst reports that no retained segment of the broadcast precedes Segments.
	HasFirst        bool
	CommittedOffset protocol.Offset
}

// ListRecentSegments returns the segments that start at or after offset, and those of minDuration before them.
// It returns at least minRecentSegments if the broadcast has them.
func (s *Service) ListRecentSegments(ctx context.Context, stream string, offset protocol.Offset, minDuration time.Duration) (RecentSegments, error) {
	snapshot, err := s.resolveSnapshot(ctx, stream)
	if err != nil {
		return RecentSegments{}, err
	}
	source := newPlaylistSource(snapshot, Selection{Stream: stream, Kind: Live})
	last, err := s.indexer.findIndex(ctx, snapshot, source.end)
	if err != nil {
		return RecentSegments{}, err
	}
	// The extension may fail far before the segments that are needed, as in an outage of the archive.
	for source.parts = []index{last}; ; {
		segments := slices.DeleteFunc(slices.Collect(splitSegments(source.parts, true)), func(segment Segment) bool { return segment.Start < source.start })
		first, duration := len(segments), time.Duration(0)
		for first > 0 && (duration < minDuration || len(segments)-first < minRecentSegments) {
			first--
			if segments[first].Start < offset {
				duration += segments[first].Duration
			}
		}
		if first > 0 || source.hasAllSegments() || len(source.parts) >= maxLiveLogSegments {
			return RecentSegments{segments[first:], first == 0, snapshot.CommittedOffset}, nil
		}
		if err != nil {
			return RecentSegments{}, err
		}
		source.parts, err = s.indexer.extendBackward(ctx, snapshot, source.parts, source.start, min(4*len(source.parts), maxLiveLogSegments))
	}
}

// FindEarlierAudio returns the range of an earlier segment with the audio track that the segment at offset lacks.
// The range is empty if that segment has audio or declares none, or if its timeline does not start with audio
// or that start is unavailable.
func (s *Service) FindEarlierAudio(ctx context.Context, stream string, offset protocol.Offset) (start, end protocol.Offset, err error) {
	l := s.newLookup(ctx, byteRange{stream, offset, offset})
	own := l.summarizeSegment(offset)
	if l.err != nil || own.audio.pesCount > 0 || (own.program != nil && own.audio.PID == 0) {
		return 0, 0, l.err
	}
	start = l.findSegmentAfter(l.findTimelineStart(l.findTimeline(offset)), offset)
	if start < offset && l.summarizeSegment(start).audio.pesCount > 0 {
		end = l.findSegmentAfter(start+1, offset)
	}
	if protocol.GetCode(l.err) == protocol.CodeUnavailable {
		return 0, 0, nil
	}
	return min(start, end), end, l.err
}
