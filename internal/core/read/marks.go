package read

import (
	"slices"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxScannedHeaders covers 100 s of a stream that has one chunk per video or audio frame.
	maxScannedHeaders = 8192
	// trailingMarkCount chunks give the duration of the last one, unless they are parts of one frame.
	trailingMarkCount = 2
)

// FetchMarks scans the chunk headers of a non-empty prefix of source, and reads no payload.
// It returns the headers that index the prefix: those with a flag and, before each discontinuity
// and the end, the last two and the two around the last change of the timestamp.
// The prefix thus ends with the last header returned.
// The error has protocol.CodeUnavailable.
func (s *Service) FetchMarks(source SegmentRange, done func([]protocol.ChunkHeader, error)) {
	s.fetchHeaders(marksRequest{Source: source}, done)
}

func (s *Service) fetchHeaders(request marksRequest, done func([]protocol.ChunkHeader, error)) {
	source := request.Source
	listAttempts := func(source SegmentRange) []marksAttempt {
		return s.listMarksAttempts(&marksRequest{source, request.NeedsAllHeaders})
	}
	runRequest(s, source.Stream, done, func(st *stream, done func([]protocol.ChunkHeader, error)) {
		runFetch(s, source, append(listAttempts(source), listRelocationAttempts(st, source, listAttempts)...), done)
	})
}

type marksAttempt = attempt[[]protocol.ChunkHeader]

func (s *Service) listMarksAttempts(request *marksRequest) []marksAttempt {
	source := request.Source
	var attempts []marksAttempt
	for _, node := range s.sortReplicas(source.Segment) {
		attempts = append(attempts, marksAttempt{"replica " + string(node), s.getHedgeDelay(node, false), func(done func([]protocol.ChunkHeader, error)) runningAttempt {
			env.Call(s.env.Router, node, request, fetchTimeout, func(_ env.Sender, reply *marksReply, err error) {
				if err != nil {
					done(nil, err)
					return
				}
				done(reply.marks, checkNotEmpty(reply.marks, nil))
			})
			return nil
		}})
	}
	if archive := s.dependencies.Archive; archive != nil && source.Segment.Archived {
		attempts = append(attempts, marksAttempt{"archive", fetchTimeout, func(done func([]protocol.ChunkHeader, error)) runningAttempt {
			archive.ReadHeaders(source, maxScannedHeaders, func(headers []protocol.ChunkHeader, err error) {
				done(request.selectHeaders(headers), checkNotEmpty(headers, err))
			})
			return nil
		}})
	}
	return attempts
}

func (s *Service) serveMarks(_ env.Sender, request *marksRequest, respond func(*marksReply)) {
	source := request.Source
	s.dependencies.Chunks.ReadHeaders(source.GetKey(), source.From, source.End, maxScannedHeaders, func(headers []protocol.ChunkHeader, err error) {
		s.reportDamage(source, err)
		respond(&marksReply{request.selectHeaders(headers)})
	})
}

func (r *marksRequest) selectHeaders(headers []protocol.ChunkHeader) []protocol.ChunkHeader {
	if r.NeedsAllHeaders {
		return headers
	}
	return SelectMarks(headers)
}

// SelectMarks returns those of the contiguous headers that FetchMarks reports.
func SelectMarks(headers []protocol.ChunkHeader) []protocol.ChunkHeader {
	var marks []protocol.ChunkHeader
	// followingCount headers of the same timeline follow. isInLastFrame reports that they have one timestamp.
	followingCount, isInLastFrame := 0, true
	for index, header := range slices.Backward(headers) {
		precedesLastFrame := isInLastFrame && followingCount > 0 && header.Timestamp != headers[index+1].Timestamp
		isInLastFrame = isInLastFrame && !precedesLastFrame
		startsLastFrame := isInLastFrame && (index == 0 || header.Timestamp != headers[index-1].Timestamp)
		if header.Flags != 0 || followingCount < trailingMarkCount || precedesLastFrame || startsLastFrame {
			marks = append(marks, header)
		}
		followingCount++
		if header.Flags&protocol.FlagDiscontinuity != 0 {
			followingCount, isInLastFrame = 0, true
		}
	}
	slices.Reverse(marks)
	return marks
}

// ExtendMarks returns a new slice with the marks of two adjacent ranges, as if one scan had covered both.
func ExtendMarks(earlier, later []protocol.ChunkHeader) []protocol.ChunkHeader {
	finalCount := max(len(earlier)-trailingMarkCount, 0)
	for finalCount > 0 && earlier[finalCount].Timestamp == earlier[len(earlier)-1].Timestamp {
		finalCount--
	}
	return slices.Concat(earlier[:finalCount], SelectMarks(slices.Concat(earlier[finalCount:], later)))
}
