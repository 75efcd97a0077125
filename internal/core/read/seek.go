package read

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// MaxChunkMilliseconds is the longest that a chunk is taken to last.
	MaxChunkMilliseconds = 1000
	// maxKeyframeSegments bounds the search for the next keyframe, which covers that many reconnects.
	maxKeyframeSegments = 8
)

// Position is the result of a lookup by time.
type Position struct {
	Offset protocol.Offset
	// IsPending reports that the stream has not reached the time, and that its session can continue.
	// Offset is then the committed one.
	IsPending bool
	// IsOverdue is set with IsPending if no media is expected soon: the last broadcast has timed out,
	// or, for an end time, it has ended and the next session has sent nothing.
	IsOverdue bool
	// IsProvisional is set for a start time just after the last chunk. A keyframe that is still in flight would move Offset.
	IsProvisional bool
	// IsKeyframeTrimmed is set for a start time whose keyframe retention may have removed.
	IsKeyframeTrimmed bool
	// Remaining is set for a pending end time, and counts from the last chunk, or from now if there is none.
	Remaining time.Duration
	// BroadcastOffset is set by FindLatestKeyframe, to an offset in the latest broadcast.
	BroadcastOffset protocol.Offset
	// LiveEpoch and RecordEpoch are set by FindLiveStart. The former is that of the live log that has Offset, or 0.
	LiveEpoch, RecordEpoch protocol.Epoch
}

// GetTime returns the time that a chunk arriving now would get.
func (s *Service) GetTime() time.Time { return s.dependencies.GetTime() }

// FindLatestKeyframe returns the offset of the last keyframe, or the committed offset if there is none
// since the last discontinuity.
func (s *Service) FindLatestKeyframe(name string, done func(Position, error)) {
	startSearch(s, name, done, func(s *search) {
		committed := s.snapshot.CommittedOffset
		complete := func(offset protocol.Offset) {
			done(Position{Offset: offset, BroadcastOffset: findLatestBroadcastOffset(s.snapshot.Record)}, nil)
		}
		if s.snapshot.GetState() != protocol.StreamEnded && s.snapshot.Record.SessionStart == committed {
			complete(committed)
			return
		}
		s.findKeyframeBelow(committed, committed, complete)
	})
}

// FindStartTime returns the keyframe from which a decoder can show the time at. If that time has no
// media, it returns the next media, and in a stream without keyframes the chunk of that time. Of several
// chunks with that time, it takes the first.
func (s *Service) FindStartTime(name string, at time.Time, done func(Position, error)) {
	startSearch(s, name, done, func(s *search) {
		s.findChunkAt(at.UnixMilli(), func(chunk timedChunk) {
			next, elapsed := s.getPositionAfter(chunk), at.UnixMilli()-chunk.time
			complete := func(offset protocol.Offset) {
				done(Position{Offset: offset, IsProvisional: next.IsPending && !next.IsOverdue && elapsed > 0, IsKeyframeTrimmed: s.isKeyframeTrimmed}, nil)
			}
			fallback, isRecent := next.Offset, chunk.Length > 0 && elapsed <= MaxChunkMilliseconds
			if isRecent {
				fallback = max(chunk.Offset, s.snapshot.Record.StartOffset)
			}
			mayContinue := next.IsPending && !next.IsOverdue && next.Offset != s.snapshot.Record.GetDiscontinuityOffset()
			switch {
			case isRecent && (elapsed <= chunk.duration || mayContinue):
				s.findKeyframeBelow(chunk.End(), fallback, complete)
			case next.Offset == s.snapshot.CommittedOffset:
				done(next, nil)
			default:
				s.findFlaggedChunk(next.Offset, 1, func(mark protocol.ChunkHeader) {
					if mark.Offset == next.Offset && mark.Flags&protocol.FlagDiscontinuity != 0 || chunk.Length == 0 && mark.Flags&protocol.FlagKeyframe != 0 {
						complete(mark.Offset)
					} else {
						s.findKeyframeBelow(next.Offset, fallback, complete)
					}
				})
			}
		})
	})
}

// FindEndTime returns the first chunk whose time is not before at. With roundsUp, it returns the first
// such chunk that has a flag, and so ends an HLS segment.
func (s *Service) FindEndTime(name string, at time.Time, roundsUp bool, done func(Position, error)) {
	startSearch(s, name, done, func(s *search) {
		done := func(position Position, err error) { done(s.applyLastEnd(position, at), err) }
		s.findChunkBefore(at.UnixMilli(), func(chunk timedChunk) {
			position := s.getPositionAfter(chunk)
			if position.IsPending {
				position.Remaining = at.Sub(time.UnixMilli(cmp.Or(chunk.time, s.GetTime().UnixMilli()))).Truncate(time.Millisecond)
			}
			if !roundsUp || chunk.Length == 0 {
				done(position, nil)
				return
			}
			s.findFlaggedChunk(position.Offset, maxKeyframeSegments, func(mark protocol.ChunkHeader) { done(s.getPosition(mark.Offset), nil) })
		})
	})
}

// applyLastEnd keeps a session that has sent nothing from reopening the end time at of the last broadcast.
func (s *search) applyLastEnd(position Position, at time.Time) Position {
	chosen := s.snapshot.Record
	recent := chosen.GetHistory().Broadcasts
	if !position.IsPending || len(recent) == 0 || chosen.SessionStart != position.Offset {
		return position
	}
	switch last := recent[len(recent)-1]; {
	case last.End != position.Offset:
	case at.UnixMilli() <= max(last.EndedAt, chosen.GetHistory().ChangedAt):
		return Position{Offset: position.Offset}
	default:
		position.IsOverdue = true
	}
	return position
}

// timedChunk is a header with its time in Unix milliseconds. The zero value is no chunk.
type timedChunk struct {
	protocol.ChunkHeader
	time int64
	// duration is that of the previous chunk, as in a playlist, or else MaxChunkMilliseconds.
	duration int64
}

func (s *search) getPositionAfter(chunk timedChunk) Position {
	return s.getPosition(max(chunk.End(), s.snapshot.Record.StartOffset))
}

func (s *search) getPosition(offset protocol.Offset) Position {
	isPending := offset == s.snapshot.CommittedOffset && !s.snapshot.Record.Ended
	return Position{Offset: offset, IsPending: isPending, IsOverdue: isPending && s.snapshot.Record.IsTimedOut}
}

// findChunkAt returns the first chunk whose stored time is at, or else the last chunk up to that time.
func (s *search) findChunkAt(at int64, done func(timedChunk)) {
	s.findChunkBefore(at+1, func(last timedChunk) {
		if last.Time != at || last.Length == 0 {
			done(last)
			return
		}
		s.findChunkBefore(at, func(previous timedChunk) {
			offset := s.getPositionAfter(previous).Offset
			if offset >= last.Offset {
				done(last)
				return
			}
			s.findSegment(offset, func(source SegmentRange) {
				source.From = offset
				s.readHeaders(marksRequest{Source: source.limitLength(1)}, func(first []protocol.ChunkHeader) { done(timedChunk{first[0], at, 0}) })
			})
		})
	})
}

// findChunkBefore returns the last chunk whose time is before limit.
func (s *search) findChunkBefore(limit int64, done func(timedChunk)) {
	mayStartBefore := func(source SegmentRange, done func(bool)) { s.checkSegmentStart(source, limit, done) }
	s.findLastSegment(0, s.snapshot.CommittedOffset, mayStartBefore, func(source *SegmentRange) {
		s.narrowByTimestamp(source, limit, func(source *SegmentRange) {
			if source == nil {
				s.scanNextSegment(s.snapshot.Record.StartOffset, limit, timedChunk{}, done)
				return
			}
			s.scanSegment(*source, limit, func(chunk timedChunk) {
				switch {
				case chunk.Length == 0 && source.Segment.Preceding.Time != 0 && source.From > s.snapshot.Record.StartOffset:
					s.findSegment(source.From-1, func(previous SegmentRange) { s.scanSegment(previous, limit, done) })
				case chunk.End() == source.End && chunk.Time == 0:
					s.scanNextSegment(source.End, limit, chunk, done)
				default:
					done(chunk)
				}
			})
		})
	})
}

// checkSegmentStart reports whether a time that ascends with the segments, and lies at or near the start of source,
// is before limit. For chunks without a time it takes the anchor, since an upload's own times can overlap a later session.
func (s *search) checkSegmentStart(source SegmentRange, limit int64, done func(bool)) {
	switch timeline := s.getTimeline(source); {
	case source.Segment.Preceding.Time != 0:
		done(source.Segment.Preceding.Time < limit)
	case len(timeline.Anchors) > 0:
		done(timeline.Anchors[0].Time < limit)
	default:
		s.readHeaders(marksRequest{Source: source.limitLength(1)}, func(first []protocol.ChunkHeader) {
			done(cmp.Or(first[0].Time, timeline.EndTime) < limit)
		})
	}
}

// narrowByTimestamp returns, of the segments that share the relevant anchor of last, the last one that starts before limit.
func (s *search) narrowByTimestamp(last *SegmentRange, limit int64, done func(*SegmentRange)) {
	if last == nil || len(s.getTimeline(*last).Anchors) == 0 {
		done(last)
		return
	}
	anchors := s.getTimeline(*last).Anchors
	anchor := anchors[findLastIndex(anchors, func(anchor record.Anchor) bool { return anchor.Time < limit })]
	s.findLastSegment(anchor.Offset, last.End, func(source SegmentRange, done func(bool)) {
		if source.From <= anchor.Offset {
			done(true)
			return
		}
		s.readHeaders(marksRequest{Source: source.limitLength(1)}, func(first []protocol.ChunkHeader) {
			done(s.getTimeline(source).ComputeTimes(first)[0] < limit)
		})
	}, done)
}

// scanNextSegment is needed because a segment with neither times nor an anchor shows its start time only to a scan.
func (s *search) scanNextSegment(start protocol.Offset, limit int64, previous timedChunk, done func(timedChunk)) {
	if start >= s.snapshot.CommittedOffset {
		done(previous)
		return
	}
	s.findSegment(start, func(source SegmentRange) {
		s.scanSegment(source, limit, func(chunk timedChunk) {
			if chunk.Length == 0 {
				chunk = previous
			}
			done(chunk)
		})
	})
}

// scanSegment returns the last chunk of source before limit, or one without a length at its start.
func (s *search) scanSegment(source SegmentRange, limit int64, done func(timedChunk)) {
	timeline := s.getTimeline(source)
	selectChunk := func(headers []protocol.ChunkHeader) (chunk timedChunk, nextIndex int) {
		times := timeline.ComputeTimes(headers)
		if index := findLastIndex(times, func(time int64) bool { return time < limit }); index >= 0 {
			return timedChunk{headers[index], times[index], estimateDuration(headers[max(index-1, 0)], headers[index])}, index + 1
		}
		return timedChunk{ChunkHeader: protocol.ChunkHeader{Offset: source.From}}, 0
	}
	s.scanMarksToEnd(source, func(marks []protocol.ChunkHeader) {
		mark, nextIndex := selectChunk(marks)
		between := source
		between.From = mark.End()
		if nextIndex < len(marks) {
			between.End = marks[nextIndex].Offset
		}
		s.readHeaders(marksRequest{Source: between, NeedsAllHeaders: true}, func(headers []protocol.ChunkHeader) {
			chunk, _ := selectChunk(slices.Concat(marks[:nextIndex], headers, marks[nextIndex:]))
			done(chunk)
		})
	})
}

func estimateDuration(previous, chunk protocol.ChunkHeader) int64 {
	if step := chunk.Timestamp - previous.Timestamp; step > 0 && chunk.Flags&protocol.FlagDiscontinuity == 0 {
		return step.Milliseconds()
	}
	return MaxChunkMilliseconds
}

// findKeyframeBelow returns the last retained keyframe below end, or fallback if a discontinuity follows it.
func (s *search) findKeyframeBelow(end, fallback protocol.Offset, done func(protocol.Offset)) {
	if end <= s.snapshot.Record.StartOffset {
		done(fallback)
		return
	}
	countFlags := func(source SegmentRange) uint64 {
		return source.Segment.FlagsBefore.Keyframes + source.Segment.FlagsBefore.Discontinuities
	}
	s.findSegment(end-1, func(source SegmentRange) {
		s.scanMarks(source, func(marks []protocol.ChunkHeader) {
			switch index := findLastIndex(marks, func(mark protocol.ChunkHeader) bool {
				return mark.Offset >= source.From && mark.Offset < end && mark.Flags&(protocol.FlagKeyframe|protocol.FlagDiscontinuity) != 0
			}); {
			case index < 0:
				hasFewerFlags := func(earlier SegmentRange, done func(bool)) { done(countFlags(earlier) < countFlags(source)) }
				s.findLastSegment(0, source.From, hasFewerFlags, func(flagged *SegmentRange) {
					if flagged == nil {
						s.isKeyframeTrimmed = source.Segment.FlagsBefore.Keyframes > 0
						done(fallback)
					} else {
						s.findKeyframeBelow(flagged.End, fallback, done)
					}
				})
			case marks[index].Flags&protocol.FlagKeyframe != 0:
				done(marks[index].Offset)
			default:
				done(fallback)
			}
		})
	})
}

// findFlaggedChunk returns the first chunk with a flag from start, within segmentCount segments.
// If there is none, it returns a header that has only the offset at which the search ended.
func (s *search) findFlaggedChunk(start protocol.Offset, segmentCount int, done func(protocol.ChunkHeader)) {
	if start >= s.snapshot.CommittedOffset || segmentCount == 0 {
		done(protocol.ChunkHeader{Offset: start})
		return
	}
	s.findSegment(start, func(source SegmentRange) {
		s.scanMarks(source, func(marks []protocol.ChunkHeader) {
			if index := slices.IndexFunc(marks, func(mark protocol.ChunkHeader) bool { return mark.Offset >= start && mark.Flags != 0 }); index >= 0 {
				done(marks[index])
			} else {
				s.findFlaggedChunk(source.End, segmentCount-1, done)
			}
		})
	})
}
