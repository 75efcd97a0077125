package srt

import (
	"maps"

	"github.com/datarhei/gosrt/circular"
)

// minRequestCount packets may be requested in a tick in which none arrived.
const minRequestCount = 2

// lossReporter is the congestion control of retransmissions. libsrt has none, and resends every reported packet at once.
//
// Invariants:
//   - A packet is requested again only after the reply to a later acknowledgement, which follows its
//     retransmission through every queue. A full link thus carries no duplicates.
//   - A tick requests at most 1.5 times the packets that arrived in it, plus minRequestCount.
type lossReporter struct {
	// ackNumbers holds, by sequence number, the acknowledgement that preceded each pending request.
	// It is nil until the caller has replied to one, and has at most maxBufferedPackets entries.
	ackNumbers map[uint32]uint32
}

// handleAckReply ends the requests that preceded acknowledgement ackNumber.
func (r *lossReporter) handleAckReply(ackNumber uint32) {
	if r.ackNumbers == nil {
		r.ackNumbers = map[uint32]uint32{}
	}
	maps.DeleteFunc(r.ackNumbers, func(_, requestNumber uint32) bool { return int32(ackNumber-requestNumber) > 0 })
}

func (r *lossReporter) hasAckReply() bool { return r.ackNumbers != nil }

// requestPackets returns the first and the last sequence number of each range to report after acknowledgement
// ackNumber. A quarter of the requests is for the newest gaps, in case the caller has discarded the oldest.
func (r *lossReporter) requestPackets(buffer *reorderBuffer, ackNumber uint32, receivedCount int) (bounds []circular.Number) {
	r.handleAckReply(ackNumber - ackHistoryLength) // An older reply would be ignored.
	budget := min(receivedCount*3/2+minRequestCount, maxBufferedPackets-len(r.ackNumbers))
	requestPacket := func(sequence circular.Number) {
		if _, isPending := r.ackNumbers[sequence.Val()]; isPending {
			return
		}
		r.ackNumbers[sequence.Val()], bounds, budget = ackNumber, addToRanges(bounds, sequence), budget-1
		if len(bounds) >= maxBoundCount {
			budget = 0
		}
	}
	for index, reservedCount := 0, budget/4; index < len(buffer.held) && budget > reservedCount; index++ {
		for start, end := buffer.getGap(index); !start.Equals(end) && budget > reservedCount; start = start.Inc() {
			requestPacket(start)
		}
	}
	for index := len(buffer.held) - 1; index >= 0 && budget > 0; index-- {
		for start, end := buffer.getGap(index); !start.Equals(end) && budget > 0; end = end.Dec() {
			requestPacket(end.Dec())
		}
	}
	return bounds
}

// addToRanges extends the last range of bounds if sequence is adjacent to it.
func addToRanges(bounds []circular.Number, sequence circular.Number) []circular.Number {
	switch last := len(bounds) - 1; {
	case last > 0 && bounds[last].Inc().Equals(sequence):
		bounds[last] = sequence
	case last > 0 && bounds[last-1].Dec().Equals(sequence):
		bounds[last-1] = sequence
	default:
		bounds = append(bounds, sequence, sequence)
	}
	return bounds
}
