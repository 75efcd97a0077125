package transport

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/node/tcpsocket"
)

const (
	// A TLS record has more overhead than a sealed one.
	maxRecordOverheadBytes = 22
	maxRecordBytes         = maxRecordPlaintextBytes + maxRecordOverheadBytes
	// fragmentOverheadBytes counts one record for the frame header, and one for the body.
	fragmentOverheadBytes = frameHeaderBytes + 2*maxRecordOverheadBytes
	// minPacingDelay is how long the kernel may hold written bytes on a short path.
	minPacingDelay = 25 * time.Millisecond
	// stalledTimeoutCount consecutive retransmission timeouts show that the route of one connection
	// may have failed. A slow receiver causes none.
	stalledTimeoutCount = 2
	// stallCheckInterval is the kernel's minimum retransmission timeout.
	stallCheckInterval = 200 * time.Millisecond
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
	path pathMonitor
	// unsent holds encoded messages without sequence numbers. The first may be the rest of one.
	unsent      []frame
	unsentBytes int
	// unacked is in sequence order, and includes resends.
	unacked, resends []*sentFrame
	nextPollTime     time.Time
	// taken is the array of the results of takeFrames.
	taken []*sentFrame
}

// stripe is the striper's state of one connection.
type stripe struct {
	tcpsocket.SendState
	lastWriteTime time.Time
	// polledBytes is what had been written when SendState was read.
	polledBytes int64
	// isWindowFull is set until the next poll, and isStalled until all written bytes are acknowledged.
	isWindowFull, isStalled bool
}

type sentFrame struct {
	frame
	connection *connection
	// endOffset is how many bytes of connection the receiver needs to read the frame.
	endOffset   int64
	needsResend bool
}

func (f *sentFrame) isAcked() bool { return f.connection.stripe.AckedBytes >= f.endOffset }

func (s *striper) hasFrames() bool { return len(s.unsent)+len(s.resends) > 0 }

func (s *striper) countBacklogBytes() int {
	byteCount := s.unsentBytes
	for _, stalled := range s.resends {
		byteCount += stalled.countBodyBytes() + fragmentOverheadBytes
	}
	return byteCount
}

func (s *striper) addMessage(encoded frame) {
	s.unsent = append(s.unsent, encoded)
	s.unsentBytes += encoded.countBodyBytes()
}

// getMaxPacingDelay is how long the kernel may hold written bytes to pace them. It paces a new
// connection's window over a third of a round trip.
func (s *striper) getMaxPacingDelay() time.Duration {
	return max(minPacingDelay, s.path.baseRoundTrip/2)
}

// estimateProtocolDelay returns what pacing and retransmissions add to a message, unless the path has a queue.
func (s *striper) estimateProtocolDelay(now time.Time) time.Duration {
	switch {
	case s.path.hasQueue():
		return 0
	case now.Sub(s.path.lossTime) < stallCheckInterval+2*s.path.baseRoundTrip:
		return s.getMaxPacingDelay() + s.path.baseRoundTrip
	default:
		return s.getMaxPacingDelay()
	}
}

// updateSendState keeps the last state of a closed socket, whose reader retires the link.
func (s *striper) updateSendState(c *connection) {
	state, err := tcpsocket.GetSendState(c.socket.raw, c.usesBBR)
	if err != nil {
		return
	}
	s.path.recordPackets(state.SentPackets-c.stripe.SentPackets, state.RetransmittedPackets-c.stripe.RetransmittedPackets)
	c.stripe.SendState, c.stripe.polledBytes = state, c.socket.writtenBytes.Load()
}

// pollConnections does nothing before nextPollTime.
func (s *striper) pollConnections(connections []*connection, now time.Time) {
	if now.Before(s.nextPollTime) {
		return
	}
	s.nextPollTime = now.Add(max(minPollInterval, s.path.baseRoundTrip/pollsPerRoundTrip))
	for _, c := range connections {
		writtenBytes := c.socket.writtenBytes.Load()
		if c.stripe.AckedBytes < writtenBytes || c.stripe.IsReceiverFull {
			s.updateSendState(c)
		}
		c.stripe.isWindowFull, c.stripe.isStalled = false, c.stripe.isStalled && c.stripe.AckedBytes < writtenBytes
		if !c.stripe.isStalled && c.stripe.TimeoutCount >= stalledTimeoutCount {
			s.markStalled(c)
		}
	}
	s.path.measurePath(connections, now)
	s.releaseAckedFrames()
}

func (s *striper) markStalled(c *connection) {
	c.stripe.isStalled = true
	for _, sent := range s.unacked {
		if sent.connection == c && !sent.needsResend {
			sent.needsResend, s.resends = true, append(s.resends, sent)
		}
	}
}

// releaseAckedFrames releases a prefix of unacked, because the last fragment of a message has the references of all.
func (s *striper) releaseAckedFrames() {
	s.resends = slices.DeleteFunc(s.resends, (*sentFrame).isAcked)
	count := 0
	for ; count < len(s.unacked) && s.unacked[count].isAcked(); count++ {
		s.unacked[count].releaseBody()
	}
	s.unacked = slices.Delete(s.unacked, 0, count)
}

// selectConnection returns the connection for the next batch and the batch's size, or nil.
//
// If no window is free, each socket gets a backlog. TCP then sends at the pace of the acknowledgements,
// and BBR leaves its startup phase, which it never does for a socket that runs empty. An active
// linkWindow sets that pace itself.
func (s *striper) selectConnection(connections []*connection) (selected *connection, maxBytes int) {
	freeBytes := s.path.window.takeFreeBytes(countInFlightBytes(connections))
	for _, c := range connections {
		if c.stripe.isWindowFull || !c.isUsable() {
			continue
		}
		s.updateSendState(c)
		maxBytes = c.stripe.roundToPackets(min(freeBytes, c.stripe.FreeWindowBytes, s.getPacedBytes(&c.stripe)))
		if maxBytes > 0 {
			return c, maxBytes
		}
		c.stripe.isWindowFull = true
	}
	if s.path.window.isActive() {
		return nil, 0
	}
	for _, c := range connections {
		backlogBytes := max(c.stripe.WindowBytes/4, 2*c.stripe.PacketBytes) - c.countUnsentBytes()
		maxBytes = c.stripe.roundToPackets(backlogBytes)
		if maxBytes > 0 && c.isUsable() && !c.stripe.IsReceiverFull {
			return c, maxBytes
		}
	}
	return nil, 0
}

// countInFlightBytes omits stalled connections, whose frames the others must resend.
func countInFlightBytes(connections []*connection) (byteCount int) {
	for _, c := range connections {
		if !c.stripe.isStalled && !c.stripe.lastWriteTime.IsZero() {
			byteCount += c.stripe.UnackedBytes + c.countUnsentBytes()
		}
	}
	return byteCount
}

// countUnsentBytes includes all that was written since the send state was read.
func (c *connection) countUnsentBytes() int {
	return c.stripe.UnsentBytes + int(c.socket.writtenBytes.Load()-c.stripe.polledBytes)
}

func (c *connection) isUsable() bool { return !c.stripe.isStalled && c.isWritable.Load() }

// getPacedBytes returns how many further bytes the kernel sends within the maximum pacing delay.
func (s *striper) getPacedBytes(state *stripe) int {
	pacedBytes := max(state.PacingRate*s.getMaxPacingDelay().Seconds(), float64(2*state.PacketBytes))
	return int(min(pacedBytes-float64(state.UnsentBytes), maxBatchBytes))
}

// roundToPackets rounds down, to at most one batch.
func (s *stripe) roundToPackets(byteCount int) int {
	byteCount = min(byteCount, maxBatchBytes)
	if s.PacketBytes == 0 || byteCount < max(s.PacketBytes, 2*fragmentOverheadBytes) {
		return 0
	}
	return byteCount - byteCount%s.PacketBytes
}

// takeFrames returns the next frames, which fill maxBytes on the wire. They are valid until the next call.
func (s *striper) takeFrames(nextSequence *uint32, maxBytes int) (taken []*sentFrame, resentBytes int) {
	taken = s.taken[:0]
	takenCount := 0
	for ; len(s.resends) > 0 && maxBytes > 0; s.resends = s.resends[1:] {
		byteCount := s.resends[0].countBodyBytes()
		maxBytes -= byteCount + fragmentOverheadBytes
		if maxBytes < 0 && len(taken) > 0 {
			break
		}
		taken, resentBytes = append(taken, s.resends[0]), resentBytes+byteCount
	}
	for takenCount < len(s.unsent) && maxBytes > fragmentOverheadBytes {
		next := &sentFrame{frame: s.unsent[takenCount]}
		if byteCount := maxBytes - fragmentOverheadBytes; byteCount < next.countBodyBytes() {
			next.frame, s.unsent[takenCount] = splitFrame(next.frame, byteCount)
		} else {
			takenCount++
		}
		next.sequence = *nextSequence
		*nextSequence++
		s.unsentBytes -= next.countBodyBytes()
		maxBytes -= next.countBodyBytes() + fragmentOverheadBytes
		taken, s.unacked = append(taken, next), append(s.unacked, next)
	}
	s.taken, s.unsent = taken, slices.Delete(s.unsent, 0, takenCount)
	return taken, resentBytes
}

// recordBatch records that frames are the last bytes written to c.
func recordBatch(c *connection, frames []*sentFrame, now time.Time) {
	c.stripe.lastWriteTime = now
	endOffset := c.socket.writtenBytes.Load()
	for _, sent := range slices.Backward(frames) {
		// The receiver decrypts whole records, so it needs up to one record beyond the frame.
		sent.endOffset = min(endOffset+maxRecordBytes, c.socket.writtenBytes.Load())
		sent.connection, sent.needsResend = c, false
		endOffset -= int64(frameHeaderBytes + sent.countBodyBytes())
	}
}
