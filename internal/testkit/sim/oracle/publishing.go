package oracle

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

type ack struct {
	offset protocol.Offset
	sentAt time.Duration
}

// Claim identifies one Hello.
type Claim struct {
	Session record.SessionID
	// FirstTokenEpoch is the epoch in the token with which the session began.
	FirstTokenEpoch protocol.Epoch
	Attempt         uint32
	KeyGeneration   uint64
}

// resumption is a Resume that a node has sent.
type resumption struct {
	Claim
	epoch  protocol.Epoch
	offset protocol.Offset
}

// Hello checks what a node sends on one connection of an encoder.
type Hello struct {
	stream *Stream
	claim  Claim
	// committedEnd and endedEpoch are those of the stream when the node received the Hello.
	committedEnd protocol.Offset
	endedEpoch   protocol.Epoch
	// wasRefused is set if any node had refused the session for good by then.
	wasRefused bool
	// wasKeyReset is set if a reset of the claim's key had succeeded by then.
	wasKeyReset bool
	resumeEpoch protocol.Epoch
}

// ObserveHello must be called when a node receives a Hello.
func (s *Stream) ObserveHello(claim Claim) *Hello {
	s.claims = append(s.claims, claim)
	return &Hello{stream: s, claim: claim, committedEnd: s.committedEnd, endedEpoch: s.endedEpoch, wasRefused: slices.Contains(s.refusedSessions, claim.Session),
		wasKeyReset: claim.KeyGeneration != 0 && claim.KeyGeneration < s.keys.confirmedGeneration}
}

// CheckResume checks a Resume. The caller also passes its offset to CheckAck.
func (h *Hello) CheckResume(epoch protocol.Epoch, offset protocol.Offset) {
	s, resumed := h.stream, resumption{Claim: h.claim, epoch: epoch, offset: offset}
	if !s.hasChosenRecord(func(chosen *record.Record) bool {
		return chosen.Revision.Epoch == epoch && chosen.Session == h.claim.Session
	}) {
		s.failf(Resumption, "an encoder resumed at epoch %d, for which no record of its session is chosen", epoch)
	}
	if offset < h.committedEnd {
		s.failf(Contiguity, "epoch %d resumed at offset %d, but %d was committed before its Hello", epoch, offset, h.committedEnd)
	}
	if h.claim.FirstTokenEpoch < h.endedEpoch {
		s.failf(Fencing, "a session that was ended after epoch %d resumed at epoch %d", h.endedEpoch, epoch)
	}
	if h.wasKeyReset {
		s.failf(Fencing, "a key of generation %d resumed at epoch %d after its reset", h.claim.KeyGeneration, epoch)
	}
	if h.wasRefused {
		s.failf(Fencing, "a session that was refused for good resumed at epoch %d", epoch)
	}
	for _, other := range s.resumptions {
		if other.epoch < epoch {
			s.checkResumeOrder(other, resumed)
		} else {
			s.checkResumeOrder(resumed, other)
		}
	}
	s.resumptions, h.resumeEpoch = append(s.resumptions, resumed), epoch
	s.checkLiveFences()
	for _, chunk := range s.committed {
		s.checkBoundary(resumed, chunk)
	}
}

// CheckNewEpoch checks that an owner which takes another epoch has acked every chunk of the earlier epochs.
func (h *Hello) CheckNewEpoch(epoch protocol.Epoch, acked protocol.Offset) {
	s, started := h.stream, resumption{Claim: h.claim, epoch: epoch, offset: acked}
	s.suspensionEnds = append(s.suspensionEnds, started)
	for _, chunk := range s.committed {
		s.checkBoundary(started, chunk)
	}
}

// checkResumeOrder rejects a stale attempt, and a session that was created before the earlier one
// resumed. The latter includes every replaced session.
func (s *Stream) checkResumeOrder(earlier, later resumption) {
	switch {
	case earlier.epoch == later.epoch:
		s.failf(Fencing, "two connections resumed at epoch %d", later.epoch)
	case earlier.Session == later.Session && later.Attempt <= earlier.Attempt:
		s.failf(Fencing, "attempt %d resumed at epoch %d, after attempt %d at epoch %d", later.Attempt, later.epoch, earlier.Attempt, earlier.epoch)
	case earlier.Session != later.Session && later.FirstTokenEpoch < earlier.epoch:
		s.failf(Fencing, "a session from epoch %d resumed at epoch %d, although another replaced it at epoch %d", later.FirstTokenEpoch, later.epoch, earlier.epoch)
	}
}

// checkEpoch checks the epoch of the chunk that is about to extend the committed log.
func (s *Stream) checkEpoch(chunk protocol.Chunk) {
	if count := len(s.committed); count > 0 && chunk.Epoch < s.committed[count-1].Epoch {
		s.failf(Fencing, "the epoch falls from %d to %d at offset %d", s.committed[count-1].Epoch, chunk.Epoch, chunk.Offset)
	}
	for _, resumed := range s.resumptions {
		s.checkBoundary(resumed, chunk)
	}
	for _, started := range s.suspensionEnds {
		s.checkBoundary(started, chunk)
	}
}

// checkBoundary checks that a resume offset separates the chunks of earlier epochs from the rest.
func (s *Stream) checkBoundary(resumed resumption, chunk protocol.Chunk) {
	if (chunk.Offset < resumed.offset) != (chunk.Epoch < resumed.epoch) {
		s.failf(Fencing, "epoch %d resumed at offset %d, but the committed chunk at offset %d has epoch %d", resumed.epoch, resumed.offset, chunk.Offset, chunk.Epoch)
	}
}

// CheckAck checks an ack. covered holds the chunks of the session that it newly confirms.
func (h *Hello) CheckAck(offset protocol.Offset, covered []protocol.Chunk) {
	s := h.stream
	s.commitThrough(offset, Durability)
	if offset > s.GetAckedOffset() {
		s.acks = append(s.acks, ack{offset: offset, sentAt: s.oracle.world.Now()})
	}
	for _, sent := range covered {
		if sent.Offset < s.GetRecord().StartOffset {
			continue
		}
		if logged := s.committed[s.findChunkIndex(sent.Offset)]; logged.Offset != sent.Offset || !bytes.Equal(logged.Payload, sent.Payload) {
			s.failf(Contiguity, "chunk %+v was acked, but the log has %+v", sent.ChunkHeader, logged.ChunkHeader)
		}
	}
}

// CheckEnd checks a confirmation that the session has ended the stream at offset.
func (h *Hello) CheckEnd(offset protocol.Offset) {
	if !h.stream.hasChosenRecord(func(chosen *record.Record) bool {
		return chosen.Ended && chosen.Session == h.claim.Session && chosen.SealedEnd == offset
	}) {
		h.stream.failf(Durability, "an end at offset %d was confirmed, but no such record is chosen", offset)
	}
}

// CheckRefusal checks that an error which the encoder will not retry has a cause.
func (h *Hello) CheckRefusal(err error) {
	code := protocol.GetCode(err)
	isCause := func(proposed *proposal[*record.Record]) bool {
		switch other := proposed.value; code {
		case protocol.CodeStaleAttempt:
			return other.Session == h.claim.Session && other.Attempt > h.claim.Attempt
		case protocol.CodeSessionReplaced:
			return proposed.isChosen && other.Session != h.claim.Session && other.Revision.Epoch > h.claim.FirstTokenEpoch
		case protocol.CodeTokenRevoked:
			return h.claim.KeyGeneration != 0 && h.stream.keys.mayBeRevoked(h.claim.KeyGeneration)
		case protocol.CodeStreamEnded:
			return proposed.isChosen && other.Ended && h.stream.isEndRequested
		default:
			return false
		}
	}
	if !isTransient(code) && !slices.ContainsFunc(h.stream.records.proposals, isCause) {
		h.stream.failf(Resumption, "attempt %d was refused without cause: %v", h.claim.Attempt, err)
	}
	if code == protocol.CodeSessionReplaced || code == protocol.CodeStreamEnded {
		h.stream.refusedSessions = append(h.stream.refusedSessions, h.claim.Session)
	}
}

// GetAckedOffset returns the highest offset that any node has acked.
func (s *Stream) GetAckedOffset() protocol.Offset { return s.GetAckedOffsetAt(s.oracle.world.Now()) }

// GetAckedOffsetAt returns the highest offset that any node had acked at the given world time.
func (s *Stream) GetAckedOffsetAt(at time.Duration) protocol.Offset {
	count := sort.Search(len(s.acks), func(index int) bool { return s.acks[index].sentAt > at })
	if count == 0 {
		return 0
	}
	return s.acks[count-1].offset
}

func (s *Stream) hasChosenRecord(matches func(*record.Record) bool) bool {
	return slices.ContainsFunc(s.records.proposals, func(proposed *proposal[*record.Record]) bool { return proposed.isChosen && matches(proposed.value) })
}

// isTransient reports whether faults alone explain an error with this code.
func isTransient(code protocol.Code) bool { return code.IsRetryable() && code != protocol.CodeInternal }
