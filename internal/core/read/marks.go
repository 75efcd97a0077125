package read

import (
	"slices"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxScannedHeaders covers 100 s of a stream that has one chunk per video or audio frame.
	maxScannedHeaders = 8192
	// trailingMarkCount is the number of chunks needed to extrapolate the duration of the last one.
	trailingMarkCount = 2
)

// FetchMarks scans the chunk headers of a non-empty prefix of source, and reads no payload.
// It returns the headers that index the prefix: those with a flag, the two before each
// discontinuity, and the last two. The prefix thus ends with the last header returned.
// The error has protocol.CodeUnavailable.
func (s *Service) FetchMarks(source SegmentRange, done func([]protocol.ChunkHeader, error)) {
	runRequest(s, source.Stream, done, func(st *stream, done func([]protocol.ChunkHeader, error)) {
		runFetch(s, source, append(s.listMarksAttempts(source), listRelocationAttempts(st, source, s.listMarksAttempts)...), done)
	})
}

type marksAttempt = attempt[[]protocol.ChunkHeader]

func (s *Service) listMarksAttempts(source SegmentRange) []marksAttempt {
	var attempts []marksAttempt
	for _, node := range s.sortReplicas(source.Segment) {
		attempts = append(attempts, marksAttempt{"replica " + string(node), s.getHedgeDelay(node, false), func(done func([]protocol.ChunkHeader, error)) runningAttempt {
			env.Call(s.env.Router, node, &marksRequest{Source: source}, fetchTimeout, func(_ env.Sender, reply *marksReply, err error) {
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
				done(SelectMarks(headers), checkNotEmpty(headers, err))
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
		respond(&marksReply{SelectMarks(headers)})
	})
}

// SelectMarks returns those of the contiguous headers that FetchMarks reports.
func SelectMarks(headers []protocol.ChunkHeader) []protocol.ChunkHeader {
	isDiscontinuity := func(header protocol.ChunkHeader) bool { return header.Flags&protocol.FlagDiscontinuity != 0 }
	var marks []protocol.ChunkHeader
	for index, header := range headers {
		following := headers[index+1:]
		if header.Flags != 0 || len(following) < trailingMarkCount || slices.ContainsFunc(following[:trailingMarkCount], isDiscontinuity) {
			marks = append(marks, header)
		}
	}
	return marks
}
