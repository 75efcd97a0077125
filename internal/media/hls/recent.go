package hls

import (
	"context"
	"time"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

// lookbackTimeout limits the wait for segments that ListRecentSegments can do without, as in an outage of the archive.
const lookbackTimeout = 2 * time.Second

// RecentSegment is the start of a segment.
type RecentSegment struct {
	// Mark is the header of its first chunk.
	Mark protocol.ChunkHeader
	Sequence
}

// RecentSegments is a suffix of the segments of the latest broadcast. The last may be incomplete.
type RecentSegments struct {
	Segments        []RecentSegment
	CommittedOffset protocol.Offset
	IsEnded         bool
}

// ListRecentSegments extends the suffix until isComplete accepts it, or it has every retained segment. If an
// extension fails, it returns a shorter suffix that has minDuration.
func (s *Service) ListRecentSegments(ctx context.Context, stream string, minDuration time.Duration, isComplete func([]RecentSegment) bool) (RecentSegments, error) {
	snapshot, err := s.resolveSnapshot(ctx, stream)
	if err != nil {
		return RecentSegments{}, err
	}
	source := newPlaylistSource(snapshot, Selection{Stream: stream, Kind: Live})
	last, err := s.indexer.findIndex(ctx, snapshot, source.end)
	if err != nil {
		return RecentSegments{}, err
	}
	lookbackCtx, cancel := context.WithTimeout(ctx, lookbackTimeout)
	defer cancel()
	for source.parts = []index{last}; ; {
		segments, duration := source.listRecentSegments()
		if isComplete(segments) || source.hasAllSegments() || len(source.parts) >= maxLiveLogSegments || (err != nil && duration >= minDuration) {
			return RecentSegments{segments, snapshot.CommittedOffset, snapshot.Record.HasEnded()}, nil
		}
		if err != nil {
			return RecentSegments{}, err
		}
		if duration >= minDuration {
			ctx = lookbackCtx
		}
		source.parts, err = s.indexer.extendBackward(ctx, snapshot, source.parts, source.start, min(4*len(source.parts), maxLiveLogSegments))
	}
}

func (s *playlistSource) listRecentSegments() (segments []RecentSegment, duration time.Duration) {
	marks := map[protocol.Offset]protocol.ChunkHeader{}
	for _, part := range s.parts {
		for _, mark := range part.marks {
			marks[mark.Offset] = mark
		}
	}
	for segment := range splitSegments(s.parts, true) {
		if segment.Start >= s.start {
			segments, duration = append(segments, RecentSegment{marks[segment.Start], segment.Sequence}), duration+segment.Duration
		}
	}
	return segments, duration
}

// FindEarlierSets returns the parameter sets that index.m3u8 adds to the keyframe of the segment at offset. The caller must not modify them.
// For AAC, it returns the program config element of the first audio track. Without that an output still has video, so an unavailable one is no error.
func (s *Service) FindEarlierSets(ctx context.Context, stream string, codec mpegts.Codec, offset protocol.Offset) (mpegts.ParameterSets, error) {
	l := s.newLookup(ctx, byteRange{stream, offset, offset})
	if codec != mpegts.AAC {
		sets := l.findParameterSets(offset, codec)
		return sets, l.err
	}
	var config mpegts.ProgramConfig
	l.searchEarlierSegments(offset, func(earlier *frameSummary, _ bool) bool {
		config = earlier.programConfig
		return config != ""
	})
	if protocol.GetCode(l.err) == protocol.CodeUnavailable {
		return nil, nil
	}
	return config.ToSets(), l.err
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
