package read

import (
	"slices"

	"github.com/covey-live/baton/protocol"
)

// GetBacklogEnd returns the offset up to which a following reader at from gains by reading ahead.
// It excludes the live end of the stream, which pushes deliver.
func (s *Service) GetBacklogEnd(name string, from protocol.Offset) protocol.Offset {
	switch st := s.streamsByName[name]; {
	case st == nil:
		return 0
	case from+maxUrgentBytes < st.watermark:
		return st.watermark
	default:
		return st.record.SealedEnd
	}
}

// SplitRange returns the ends of the first maxCount parts of [from, end) that take one fetch each.
// Parts end with a segment or at a multiple of maxFetchBytes, so that readers share them. It sends no
// message, and stops at the first offset whose segment this node has not looked up.
func (s *Service) SplitRange(name string, from, end protocol.Offset, maxCount int) (ends []protocol.Offset) {
	st := s.streamsByName[name]
	for st != nil && from < min(end, st.watermark) && len(ends) < maxCount {
		source, found := st.findRange(from, min(end, from-from%maxFetchBytes+maxFetchBytes))
		if !found {
			break
		}
		from, ends = source.End, append(ends, source.End)
	}
	return ends
}

// ReadPart repeats Read until it has all of [from, end), a part from SplitRange, or maxBatchChunks.
// A single Read may return only the first chunk, which is cached with the previous part.
func (s *Service) ReadPart(name string, from, end protocol.Offset, done func([]protocol.Chunk, error)) {
	var part []protocol.Chunk
	var handleChunks func([]protocol.Chunk, error)
	handleChunks = func(chunks []protocol.Chunk, err error) {
		switch part = slices.Concat(part, chunks); {
		case err != nil:
			done(nil, err)
		case getEnd(part) >= end || len(part) >= maxBatchChunks:
			done(part, nil)
		default:
			s.Read(name, getEnd(part), end, handleChunks)
		}
	}
	s.Read(name, from, end, handleChunks)
}
