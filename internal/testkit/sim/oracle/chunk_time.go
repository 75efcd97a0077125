package oracle

import (
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// ChunkTimes says that the time of a committed chunk never changes, never decreases, and is never after its arrival.
const ChunkTimes Property = "chunk times"

// chunkID identifies one copy of a chunk that an encoder has sent.
type chunkID struct {
	offset       protocol.Offset
	crc, attempt uint32
}

func getChunkID(header protocol.ChunkHeader) chunkID {
	return chunkID{header.Offset, header.CRC, header.Attempt}
}

// ObserveArrival must be called when an owner receives a chunk, with that node's estimate of the time.
func (s *Stream) ObserveArrival(header protocol.ChunkHeader, at time.Time) {
	if s.arrivals == nil {
		s.arrivals = map[chunkID]int64{}
	}
	s.arrivals[getChunkID(header)] = at.UnixMilli()
}

// checkTime checks the next committed chunk. Its time may follow its arrival only to equal that of its
// predecessor, whose owner had another clock. isSameChunk finds a time that changes.
func (s *Stream) checkTime(header protocol.ChunkHeader) {
	var previous protocol.ChunkHeader
	if count := len(s.committed); count > 0 {
		previous = s.committed[count-1].ChunkHeader
	}
	followsDeletion := func(deletion *record.Record) bool { return deletion.SealedEnd >= previous.End() }
	if header.Time < previous.Time && !s.hasEffectiveDeletion(followsDeletion) {
		s.failf(ChunkTimes, "the time falls from %d to %d at offset %d", previous.Time, header.Time, header.Offset)
	}
	arrivedAt, isObserved := s.arrivals[getChunkID(header)]
	if isObserved && previous.End() == header.Offset && header.Time > max(arrivedAt, previous.Time) {
		s.failf(ChunkTimes, "the chunk at offset %d has time=%d, after its arrival at %d", header.Offset, header.Time, arrivedAt)
	}
}
