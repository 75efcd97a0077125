package transport

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/node/tcpsocket"
)

const (
	// fragmentOverheadBytes adds the header and tag of a TLS record to the frame header.
	fragmentOverheadBytes = frameHeaderBytes + 22
	maxTLSRecordBytes     = 16<<10 + 22
	// targetDelay is how long bytes may wait for a window to open.
	targetDelay = 25 * time.Millisecond
	// The kernel does not report that a window has opened, so a link with a backlog polls.
	pollsPerRoundTrip, minPollInterval = 8, 2 * time.Millisecond
)

// striper divides the frames of a wide-area link among its connections. The link's writer owns it.
// See journal/peer-links.md.
//
// Frames go to the first connection that can send them without waiting for an acknowledgement. The
// first connections thus have full windows, which is when TCP enlarges them, and later ones carry
// only the excess. What a stalled connection holds is sent again on the others.
type striper struct {
	limiter stripeLimiter
	// unsent holds encoded messages without sequence numbers. The first may be the rest of one.
	unsent      []frame
	unsentBytes int
	// unacked is in sequence order, and includes resends.
	unacked, resends []*sentFrame
	nextPollTime     time.Time
}

// stripe is the striper's state of one connection.
type stripe struct {
	tcpsocket.SendState
	lastWriteTime time.Time
	// polledBytes is what had been written when SendState was read.
	polledBytes int64
	// isFull is set until the next poll, and isStalled until all written bytes are acknowledged.
	isFull, isStalled bool
}

// getMaxFragmentBytes lets connections with much smaller windows resend the fragments of this one.
func (s *stripe) getMaxFragmentBytes() int {
	return max((tcpsocket.InitialWindowPackets-1)*s.PacketBytes, s.WindowBytes/8)
}

type sentFrame struct {
	frame
	connection *connection
	// endOffset is how many bytes of connection the receiver needs to read the frame.
	endOffset              int64
	sendTime               time.Time
	needsResend, wasResent bool
}

func (f *sentFrame) isAcked() bool { return f.connection.stripe.AckedBytes >= f.endOffset }

func (s *striper) hasFrames() bool { return len(s.unsent)+len(s.resends) > 0 }

func (s *striper) countBacklogBytes() int {
	byteCount := s.unsentBytes
	for _, stalled := range s.resends {
		byteCount += len(stalled.body) + fragmentOverheadBytes
	}
	return byteCount
}

func (s *striper) addMessage(encoded frame) {
	s.unsent = append(s.unsent, encoded)
	s.unsentBytes += len(encoded.body)
}

// getMaxPacingDelay is how long the kernel may hold written bytes to pace them. It paces a new
// connection's window over a third of a round trip.
func (s *striper) getMaxPacingDelay() time.Duration {
	return max(targetDelay, s.limiter.baseRoundTrip/2)
}

// getResendTimeout lets TCP repair a loss, and the loss of the retransmission, first.
func (s *striper) getResendTimeout() time.Duration {
	return s.getMaxPacingDelay() + 3*s.limiter.roundTrip + 2*targetDelay
}

// estimateProtocolDelay returns what pacing and retransmissions add to a message, unless the path has a queue.
func (s *striper) estimateProtocolDelay() time.Duration {
	switch l := &s.limiter; {
	case l.isSaturated || l.isCongested():
		return 0
	case l.sampleTime.Sub(l.lossTime) < s.getResendTimeout():
		return s.getMaxPacingDelay() + l.baseRoundTrip
	default:
		return s.getMaxPacingDelay()
	}
}

// updateSendState keeps the last state of a closed socket, whose reader retires the link.
func (s *striper) updateSendState(c *connection) {
	if state, err := tcpsocket.GetSendState(c.socket.raw); err == nil {
		s.limiter.recordPackets(state.SentPackets-c.stripe.SentPackets, state.RetransmittedPackets-c.stripe.RetransmittedPackets)
		c.stripe.SendState, c.stripe.polledBytes = state, c.socket.writtenBytes.Load()
	}
}

// pollConnections does nothing before nextPollTime.
func (s *striper) pollConnections(connections []*connection, now time.Time) {
	if now.Before(s.nextPollTime) {
		return
	}
	s.nextPollTime = now.Add(max(minPollInterval, s.limiter.baseRoundTrip/pollsPerRoundTrip))
	for _, c := range connections {
		writtenBytes := c.socket.writtenBytes.Load()
		if c.stripe.AckedBytes < writtenBytes || c.stripe.IsReceiverFull {
			s.updateSendState(c)
		}
		c.stripe.isFull, c.stripe.isStalled = false, c.stripe.isStalled && c.stripe.AckedBytes < writtenBytes
	}
	s.limiter.measurePath(connections, now)
	s.releaseAckedFrames()
	s.findStalledFrames(now)
}

func (s *striper) releaseAckedFrames() {
	s.resends = slices.DeleteFunc(s.resends, (*sentFrame).isAcked)
	for len(s.unacked) > 0 && s.unacked[0].isAcked() {
		s.unacked[0].releaseBody()
		s.unacked[0], s.unacked = nil, s.unacked[1:]
	}
}

// findStalledFrames selects the frames that are overdue, or that need two more round trips to be
// sent because the window has collapsed: after a timeout, or while BBR measures the round trip.
func (s *striper) findStalledFrames(now time.Time) {
	overdueTime := now.Add(-s.getResendTimeout())
	for _, sent := range s.unacked {
		stripe := &sent.connection.stripe
		sentOffset := sent.connection.socket.writtenBytes.Load() - int64(stripe.UnsentBytes)
		isBlocked := !sent.wasResent && !s.limiter.isCongested() && stripe.UnsentBytes > 2*stripe.WindowBytes && sent.endOffset > sentOffset
		if !sent.needsResend && !sent.isAcked() && (isBlocked || sent.sendTime.Before(overdueTime)) {
			sent.needsResend, sent.wasResent, stripe.isStalled = true, true, true
			s.resends = append(s.resends, sent)
		}
	}
}

// selectConnection returns the connection for the next batch and the batch's size, or nil.
func (s *striper) selectConnection(connections []*connection) (selected *connection, maxBytes int) {
	freeBytes := s.limiter.window.takeFreeBytes(countInFlightBytes(connections))
	for _, c := range connections[:min(len(connections), s.limiter.maxCount)] {
		if c.stripe.isFull || c.stripe.isStalled || !c.isWritable.Load() {
			continue
		}
		s.updateSendState(c)
		if maxBytes = min(freeBytes, s.getWritableBytes(&c.stripe)); maxBytes >= max(c.stripe.PacketBytes, 2*fragmentOverheadBytes) {
			return c, maxBytes - maxBytes%c.stripe.PacketBytes
		}
		c.stripe.isFull = true
	}
	return nil, 0
}

// countInFlightBytes omits stalled connections, whose frames the others must resend.
func countInFlightBytes(connections []*connection) (byteCount int) {
	for _, c := range connections {
		if !c.stripe.isStalled && !c.stripe.lastWriteTime.IsZero() {
			byteCount += c.stripe.UnackedBytes + c.stripe.UnsentBytes + int(c.socket.writtenBytes.Load()-c.stripe.polledBytes)
		}
	}
	return byteCount
}

// getWritableBytes keeps the sockets of a congested path backlogged. TCP then sends at the pace of
// the acknowledgements, and BBR leaves its startup phase, which it never does for a socket that runs empty.
// An active linkWindow sets that pace itself.
func (s *striper) getWritableBytes(state *stripe) int {
	if s.limiter.isCongested() && !s.limiter.window.isActive() {
		return min(maxBatchBytes, max(state.WindowBytes/2, 2*state.PacketBytes)-state.UnsentBytes)
	}
	pacedBytes := max(state.PacingRate*s.getMaxPacingDelay().Seconds(), float64(2*state.PacketBytes))
	return min(state.FreeWindowBytes, int(min(pacedBytes-float64(state.UnsentBytes), maxBatchBytes)))
}

// takeFrames returns the next frames, which fill maxBytes on the wire.
func (s *striper) takeFrames(nextSequence *uint32, maxBytes, maxFragmentBytes int) (taken []*sentFrame, resentBytes int) {
	for ; len(s.resends) > 0 && maxBytes > 0; s.resends = s.resends[1:] {
		byteCount := len(s.resends[0].body)
		if maxBytes -= byteCount + fragmentOverheadBytes; maxBytes < 0 && len(taken) > 0 {
			break
		}
		taken, resentBytes = append(taken, s.resends[0]), resentBytes+byteCount
	}
	for len(s.unsent) > 0 && maxBytes > fragmentOverheadBytes {
		next := &sentFrame{frame: s.unsent[0]}
		if byteCount := min(maxBytes-fragmentOverheadBytes, maxFragmentBytes); byteCount < len(next.body) {
			next.frame, s.unsent[0] = splitFrame(next.frame, byteCount)
		} else {
			s.unsent[0], s.unsent = frame{}, s.unsent[1:]
		}
		next.sequence = *nextSequence
		*nextSequence++
		s.unsentBytes -= len(next.body)
		maxBytes -= len(next.body) + fragmentOverheadBytes
		taken, s.unacked = append(taken, next), append(s.unacked, next)
	}
	return taken, resentBytes
}

// recordBatch records that frames are the last bytes written to c.
func recordBatch(c *connection, frames []*sentFrame, now time.Time) {
	c.stripe.lastWriteTime = now
	endOffset := c.socket.writtenBytes.Load()
	for _, sent := range slices.Backward(frames) {
		// The receiver decrypts whole records, so it needs up to one record beyond the frame.
		sent.endOffset = min(endOffset+maxTLSRecordBytes, c.socket.writtenBytes.Load())
		sent.connection, sent.sendTime, sent.needsResend = c, now, false
		endOffset -= int64(frameHeaderBytes + len(sent.body))
	}
}
