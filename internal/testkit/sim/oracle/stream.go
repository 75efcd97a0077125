package oracle

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// Stream is the omniscient view of one stream.
type Stream struct {
	keys keyHistory

	Name string

	oracle  *Oracle
	records registerHistory[*record.Record]
	// descriptors holds the descriptor registers, sorted by end offset.
	descriptors []*descriptorRegister

	// committed is the log as clients have observed it. It omits chunks that were trimmed first.
	committed    []protocol.Chunk
	committedEnd protocol.Offset
	// arrivals has the time at which each copy of a chunk reached its owner, in Unix milliseconds.
	arrivals map[chunkID]int64
	// acks is ascending in both time and offset.
	acks []ack
	// events are in the order of their first receipt.
	events []protocol.Event
	// produced has the chunks of all sessions, by getPayloadID.
	produced map[uint64]producedChunk
	// discarded has the arguments of ObserveDiscard, and remainders those of CheckRemainderAck.
	discarded  []protocol.Chunk
	remainders map[protocol.Epoch][]protocol.Chunk

	// leftOpenEnds has the results of observeLeftOpenSegment.
	leftOpenEnds map[record.SegmentID]protocol.Offset
	// claims has that of each Hello that a node has received.
	claims                      []Claim
	resumptions, suspensionEnds []resumption
	// refusedSessions were told session_replaced or stream_ended.
	refusedSessions []record.SessionID
	// endedEpoch is the highest epoch that resumed before a successful call to end the stream.
	endedEpoch protocol.Epoch

	isEndRequested, isDeleteRequested bool
	// The start offset of a candidate record is between confirmedStart and permittedStart.
	confirmedStart, permittedStart protocol.Offset
}

type descriptorRegister struct {
	registerHistory[*record.Descriptor]
	start, end protocol.Offset
}

// GetRecord returns the latest chosen record, or the zero value.
func (s *Stream) GetRecord() *record.Record {
	if s.records.latestChosen == nil {
		return &record.Record{}
	}
	return s.records.latestChosen.value
}

func (s *Stream) failf(property Property, format string, arguments ...any) {
	Failf(property, "stream %q: %s", s.Name, fmt.Sprintf(format, arguments...))
}

func (s *Stream) observeRecord(acceptor topology.NodeID, stored lease.StoredRegister) {
	previous, proposed := s.GetRecord(), stored.Record
	isNew := s.records.recordState(s, acceptor, stored, proposed)
	if !isNew {
		return
	}
	s.oracle.world.Tracef("oracle: stream %s has proposal %v", s.Name, recordSummary{proposed})
	for _, other := range s.records.proposals {
		if other.ballot.Epoch == proposed.Revision.Epoch && other.value.Owner != proposed.Owner {
			s.failf(Fencing, "epoch %d has two winners: %s and %s", other.ballot.Epoch, other.value.Owner, proposed.Owner)
		}
	}
	if proposed.Revision.IsAfter(previous.Revision) {
		s.countUnchosenRecovery(previous, proposed)
		s.observeLeftOpenSegment(previous, proposed)
		s.checkStartOffset(proposed)
		s.checkLog(proposed, s.committed)
	}
}

// countUnchosenRecovery counts a takeover that seals a segment which only an unchosen record names.
func (s *Stream) countUnchosenRecovery(chosen, proposed *record.Record) {
	if slices.ContainsFunc(proposed.Sealed, func(sealed record.Descriptor) bool {
		return sealed.ID.IsAfter(chosen.Revision) && sealed.ID.Epoch < proposed.Revision.Epoch
	}) {
		s.oracle.Counters["recovered_unchosen_records"]++
	}
}

func (s *Stream) checkStartOffset(proposed *record.Record) {
	s.permitCopiedChunks(proposed)
	if proposed.Deleted && s.isDeleteRequested {
		s.permittedStart = max(s.permittedStart, proposed.SealedEnd)
	}
	if proposed.StartOffset > s.permittedStart {
		s.permitExpiredSegments(proposed.SealedEnd)
	}
	if proposed.StartOffset > s.permittedStart {
		s.failf(Durability, "record %v has start_offset=%d, but only %d was requested or has expired", proposed.Revision, proposed.StartOffset, s.permittedStart)
	}
	if proposed.StartOffset < s.confirmedStart {
		s.failf(Contiguity, "record %v has start_offset=%d, but a trim to %d was confirmed", proposed.Revision, proposed.StartOffset, s.confirmedStart)
	}
}

func (s *Stream) observeDescriptor(acceptor topology.NodeID, stored lease.StoredRegister) {
	sealed := stored.Descriptor
	index := s.findDescriptorIndex(sealed.Start)
	if index == len(s.descriptors) || s.descriptors[index].start >= sealed.End {
		s.descriptors = slices.Insert(s.descriptors, index, &descriptorRegister{start: sealed.Start, end: sealed.End})
	}
	register := s.descriptors[index]
	if register.start != sealed.Start || register.end != sealed.End {
		s.failf(Contiguity, "descriptor registers [%d, %d) and [%d, %d) overlap", register.start, register.end, sealed.Start, sealed.End)
	}
	isNew := register.recordState(s, acceptor, stored, sealed)
	if isNew {
		s.oracle.world.Tracef("oracle: stream %s has descriptor proposal %v at ballot %v", s.Name, segmentSummary{sealed}, stored.Accepted)
		s.checkRange(sealed.Start, sealed.End)
	}
}

// findDescriptorIndex returns the index of the first descriptor register that ends above offset.
func (s *Stream) findDescriptorIndex(offset protocol.Offset) int {
	return sort.Search(len(s.descriptors), func(index int) bool { return s.descriptors[index].end > offset })
}

// findChunkIndex returns the index of the first committed chunk that ends above offset.
func (s *Stream) findChunkIndex(offset protocol.Offset) int {
	return sort.Search(len(s.committed), func(index int) bool { return s.committed[index].End() > offset })
}

// commitThrough extends the committed log to end, from the log of the latest chosen record.
func (s *Stream) commitThrough(end protocol.Offset, property Property) {
	chosen := s.GetRecord()
	s.committedEnd = max(s.committedEnd, min(end, chosen.StartOffset))
	from := s.committedEnd
	for s.committedEnd < end {
		chunk, found := s.readChunk(chosen, s.committedEnd)
		// A trim may end inside a chunk.
		isAligned := chunk.Offset == s.committedEnd || s.committedEnd == chosen.StartOffset
		if !found || !isAligned || chunk.End() > end {
			s.failf(property, "a client got offset %d, but no synced chunk starts at %d and ends by then in the latest chosen record %v", end, s.committedEnd, recordSummary{chosen})
		}
		s.checkEpoch(chunk)
		s.checkTime(chunk.ChunkHeader)
		s.committed, s.committedEnd = append(s.committed, chunk), chunk.End()
	}
	s.checkRange(from, s.committedEnd)
}

func isSameChunk(a, b protocol.Chunk) bool {
	return a.ChunkHeader == b.ChunkHeader && bytes.Equal(a.Payload, b.Payload)
}
