package read

import (
	"slices"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// searchPageSize descriptors cover the last three hours of a 6 Mbps stream, and end a bisection six steps early.
const searchPageSize = 64

// search finds segments and chunk headers in one snapshot. A step that fails calls fail in place of its callback.
type search struct {
	*Service
	snapshot Snapshot
	fail     func(error)
	// listed holds the descriptors that earlier steps have read.
	listed []record.Descriptor
	// isKeyframeTrimmed reports that findKeyframeBelow has reached the start of the retained part, which keyframes preceded.
	isKeyframeTrimmed bool
}

// startSearch calls run with a new snapshot, and again whenever a trim has removed a segment that run needed.
func startSearch[T any](s *Service, name string, done func(T, error), run func(*search)) {
	var attempt func(previousStart protocol.Offset, previousError error)
	attempt = func(previousStart protocol.Offset, previousError error) {
		s.ResolveSnapshot(name, func(snapshot Snapshot, err error) {
			start := snapshot.Record.StartOffset
			if err == nil && start <= previousStart {
				err = previousError
			}
			if err != nil {
				done(*new(T), err)
				return
			}
			run(&search{Service: s, snapshot: snapshot, fail: func(err error) {
				if protocol.GetCode(err) == protocol.CodeUnavailable {
					attempt(start, err)
				} else {
					done(*new(T), err)
				}
			}})
		})
	}
	attempt(0, nil)
}

// findSegment returns the retained part of the segment that holds offset, which is retained and committed.
func (s *search) findSegment(offset protocol.Offset, done func(SegmentRange)) {
	name, chosen := s.snapshot.Stream, s.snapshot.Record
	if offset >= chosen.SealedEnd && chosen.Open == nil {
		s.fail(protocol.Errorf(protocol.CodeUnavailable, "a descriptor of stream %q has offset %d, beyond the record's end_offset=%d; records may have been lost", name, offset, chosen.SealedEnd))
		return
	}
	if offset >= chosen.SealedEnd {
		done(SegmentRange{name, *chosen.Open, chosen.SealedEnd, s.snapshot.CommittedOffset})
		return
	}
	holdsOffset := func(sealed record.Descriptor) bool { return sealed.Start <= offset && offset < sealed.End }
	if index := slices.IndexFunc(s.listed, holdsOffset); index >= 0 {
		sealed := s.listed[index]
		done(SegmentRange{name, sealed, max(sealed.Start, chosen.StartOffset), sealed.End})
		return
	}
	s.ListSealedSegments(s.snapshot, offset+1, searchPageSize, func(page []record.Descriptor, err error) {
		if err == nil && !slices.ContainsFunc(page, holdsOffset) {
			err = protocol.Errorf(protocol.CodeUnavailable, "no segment of stream %q holds offset %d; it may have been trimmed during the request", name, offset)
		}
		if err != nil {
			s.fail(err)
			return
		}
		s.listed = append(s.listed, page...)
		s.findSegment(offset, done)
	})
}

func (s *search) getTimeline(source SegmentRange) record.Timeline {
	if source.Segment.End != 0 {
		return source.Segment.GetTimeline()
	}
	return record.Timeline{Anchors: s.snapshot.Record.Anchors, End: source.End, EndTime: s.dependencies.GetTime().UnixMilli()}
}

// segmentPredicate holds for a prefix of a stream's segments.
type segmentPredicate func(source SegmentRange, done func(bool))

// findLastSegment returns the last segment in [start, end) for which predicate holds, or nil. It tries
// the last one, since most requests are for recent media, and then halves the range with each step.
func (s *search) findLastSegment(start, end protocol.Offset, predicate segmentPredicate, done func(*SegmentRange)) {
	var found *SegmentRange
	var probe func(protocol.Offset)
	start = max(start, s.snapshot.Record.StartOffset)
	probe = func(offset protocol.Offset) {
		if start >= end {
			done(found)
			return
		}
		s.findSegment(offset, func(source SegmentRange) {
			predicate(source, func(holds bool) {
				if holds {
					found, start = &source, source.End
				} else {
					end = source.From
				}
				probe(start + (end-start)/2)
			})
		})
	}
	probe(end - 1)
}

// scanMarks returns the marks of a result of findSegment, which the caller must not modify. At most
// maxScannedHeaders chunks lie between two, or after the last.
func (s *search) scanMarks(source SegmentRange, done func([]protocol.ChunkHeader)) {
	runRequest(s.Service, source.Stream, s.newHeaderCallback(done), func(st *stream, done func([]protocol.ChunkHeader, error)) {
		st.openMarkScan(source).addWaiter(markWaiter{source, done})
	})
}

// scanMarksToEnd is like scanMarks, but includes the last chunk of source.
func (s *search) scanMarksToEnd(source SegmentRange, done func([]protocol.ChunkHeader)) {
	s.scanMarks(source, func(marks []protocol.ChunkHeader) {
		if len(marks) > 0 {
			source.From = marks[len(marks)-1].End()
		}
		s.readHeaders(marksRequest{Source: source}, func(last []protocol.ChunkHeader) { done(append(marks, last...)) })
	})
}

// readHeaders covers all of request.Source. A copy that is short or has a corrupt header returns only a prefix.
func (s *search) readHeaders(request marksRequest, done func([]protocol.ChunkHeader)) {
	if request.Source.From >= request.Source.End {
		done(nil)
		return
	}
	s.fetchHeaders(request, s.newHeaderCallback(func(prefix []protocol.ChunkHeader) {
		rest := request
		rest.Source.From = prefix[len(prefix)-1].End()
		s.readHeaders(rest, func(later []protocol.ChunkHeader) { done(slices.Concat(prefix, later)) })
	}))
}

func (s *search) newHeaderCallback(done func([]protocol.ChunkHeader)) func([]protocol.ChunkHeader, error) {
	return func(headers []protocol.ChunkHeader, err error) {
		if err != nil {
			s.fail(err)
			return
		}
		done(headers)
	}
}

// findLastIndex returns -1 if no element matches.
func findLastIndex[T any](elements []T, matches func(T) bool) int {
	for index, element := range slices.Backward(elements) {
		if matches(element) {
			return index
		}
	}
	return -1
}
