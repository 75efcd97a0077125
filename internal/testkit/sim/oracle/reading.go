package oracle

import (
	"errors"
	"io"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// Read checks the result of one request of a reader.
type Read struct {
	stream *Stream
	from   protocol.Offset
	// acked is the highest offset that was acked before the request.
	acked protocol.Offset
}

// ObserveRead must be called before a node receives a request to read at from.
func (s *Stream) ObserveRead(from protocol.Offset) Read {
	return Read{stream: s, from: from, acked: s.GetAckedOffset()}
}

// CheckCommittedOffset checks the end that a node reports for a read that does not follow.
func (r Read) CheckCommittedOffset(end protocol.Offset) {
	if end < r.acked {
		r.stream.failf(CommittedReads, "a reader got committed_offset=%d after %d was acked", end, r.acked)
	}
	r.stream.commitThrough(end, CommittedReads)
}

// CheckChunks checks that chunks are the committed log from the requested offset.
func (r Read) CheckChunks(chunks []protocol.Chunk) {
	s, next := r.stream, r.from
	for _, chunk := range chunks {
		if chunk.Offset > next || chunk.End() <= next {
			s.failf(CommittedReads, "a reader at offset %d got chunk %+v", next, chunk.ChunkHeader)
		}
		next = chunk.End()
		s.commitThrough(next, CommittedReads)
		index := s.findChunkIndex(chunk.Offset)
		isTrimmedUnobserved := index == len(s.committed) || s.committed[index].Offset >= next
		if !isTrimmedUnobserved && !isSameChunk(s.committed[index], chunk) {
			s.failf(CommittedReads, "a reader got chunk %+v, but the log has %+v", chunk.ChunkHeader, s.committed[index].ChunkHeader)
		}
	}
}

// CheckError checks that an error which the reader will not retry has a cause. io.EOF stands for
// the end of an ended stream.
func (r Read) CheckError(err error) {
	s := r.stream
	var hasCause bool
	switch code := protocol.GetCode(err); {
	case errors.Is(err, io.EOF):
		hasCause = r.from >= r.acked && s.hasChosenRecord(func(chosen *record.Record) bool { return chosen.Ended && chosen.SealedEnd == r.from })
	case code == protocol.CodeIncomplete:
		hasCause = r.from >= r.acked && s.hasChosenRecord(func(chosen *record.Record) bool {
			return chosen.IsTimedOut && !chosen.Ended && chosen.SealedEnd == r.from
		})
	case code == protocol.CodeNotFound:
		hasCause = r.acked == 0 || s.hasChosenRecord(func(chosen *record.Record) bool { return chosen.Deleted && chosen.SealedEnd >= r.acked })
	case code == protocol.CodeOffsetTrimmed:
		hasCause = s.hasChosenRecord(func(chosen *record.Record) bool { return chosen.StartOffset > r.from })
	case code == protocol.CodeBadOffset:
		hasCause = r.from > s.committedEnd
	default:
		hasCause = isTransient(code)
	}
	if !hasCause {
		s.failf(CommittedReads, "a read at offset %d, after %d was acked, failed without cause: %v", r.from, r.acked, err)
	}
}
