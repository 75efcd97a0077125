package srt

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/crypto"
	"github.com/datarhei/gosrt/packet"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

const (
	// tickInterval is how often a connection handles its inbox and acknowledges. A packet thus
	// wakes only the listener's goroutine. Wakeups dominate the CPU time; see journal/media-ingest.md.
	tickInterval = 50 * time.Millisecond
	// maxInboxPackets holds a burst of the whole flow window, and the control packets beside it.
	maxInboxPackets = maxBufferedPackets + 64
	// peerTimeout closes a connection without even keepalives.
	peerTimeout = 10 * time.Second
	// initialRoundTrip is the estimate that SRT specifies before the first sample.
	initialRoundTrip = 100 * time.Millisecond
	// ackHistoryLength ticks are the longest round trip that can be measured.
	ackHistoryLength = 128
	// libsrt resends everything unacknowledged after a round trip plus four variances without an
	// acknowledgement. minReportedVariance extends that to more than eight ticks.
	minReportedVariance = 2 * tickInterval
	// An unchanged acknowledgement is sent in the first ackRepeatTicks of every ackCycleTicks. The
	// pause lets that timer expire, which recovers packets that no later one follows.
	ackRepeatTicks, ackCycleTicks = 5, 60
)

var errPeerTimeout = protocol.Errorf(protocol.CodeUnavailable, "the SRT caller sent nothing for %v, not even a shutdown packet", peerTimeout)

// datagram is a packet that the listener has received for a connection.
type datagram struct {
	packet.Packet
	receivedAt time.Time
}

// connection is the receiving side of SRT's live mode. One goroutine runs it.
type connection struct {
	handshake
	rebinding
	inbox      chan datagram
	passphrase string
	// onAccept runs once inbox is replaced by one for data packets.
	onAccept func()
	// chargedCount is this connection's part of memory.
	memory       *memoryUsage
	chargedCount int
	// keys is nil without encryption.
	keys   crypto.Crypto
	buffer reorderBuffer
	losses lossReporter
	// recoveryTime is the clock of buffer. It advances only in ticks with a packet from the caller,
	// because nothing can be retransmitted during an outage, or a stall of either side.
	recoveryTime time.Time

	// lastPacketTime and lastDataTime are times of ticks, which excludeStall advances by each stall of this process.
	lastPacketTime, lastDataTime time.Time
	lastTickTime                 time.Time
	hasCallerClosed              atomic.Bool
	inputWait                    media.Stopwatch
	delay                        transitDelay
	isLinkIdle                   atomic.Bool

	ackNumber                    uint32
	ackTimes                     [ackHistoryLength]time.Time
	roundTrip, roundTripVariance time.Duration
	// unchangedTickCount is the number of ticks since lastAck's sequence number or window changed.
	lastAck            packet.CIFACK
	unchangedTickCount int
}

func newConnection(h handshake, passphrase string) *connection {
	return &connection{handshake: h, inbox: make(chan datagram, maxPendingPackets), passphrase: passphrase, memory: new(memoryUsage), onAccept: func() {}, roundTrip: initialRoundTrip, roundTripVariance: initialRoundTrip / 2}
}

// acceptCaller returns the packets that receivePackets will deliver.
func (c *connection) acceptCaller() <-chan delivery {
	c.buffer = reorderBuffer{next: c.request.InitialPacketSequenceNumber, acknowledged: c.request.InitialPacketSequenceNumber, deliveries: make(chan delivery, maxBufferedPackets)}
	now := time.Now()
	c.lastPacketTime, c.lastDataTime, c.lastTickTime, c.recoveryTime = now, now, now, now
	c.inbox, c.rebinding = make(chan datagram, maxInboxPackets), rebinding{c.address, now}
	c.onAccept()
	c.sendAcceptance()
	return c.buffer.deliveries
}

// receivePackets returns nil if the caller closed. It always delivers everything that it received.
func (c *connection) receivePackets(ctx context.Context) (err error) {
	for ticks, isLastTick := time.Tick(tickInterval), false; err == nil && !isLastTick; {
		// One more tick takes the data that the shutdown packet has overtaken.
		isLastTick = c.hasCallerClosed.Load()
		if isLastTick {
			c.inputWait.SetRunning(false)
		}
		<-ticks
		err = c.handleTick(ctx, time.Now())
	}
	c.buffer.closeDeliveries()
	if err != nil {
		c.sendShutdown()
	}
	return err
}

// hasClosedBeforeAck reports that the caller did not wait for its last packets to arrive. It requires that receivePackets has returned.
func (c *connection) hasClosedBeforeAck() bool {
	return c.hasCallerClosed.Load() && !c.buffer.acknowledged.Equals(c.buffer.next)
}

func (c *connection) handleTick(ctx context.Context, now time.Time) error {
	c.excludeStall(now)
	receivedCount := len(c.inbox)
	if receivedCount > 0 {
		c.recoveryTime = c.recoveryTime.Add(tickInterval)
	}
	for range receivedCount {
		c.handleDatagram(<-c.inbox)
	}
	c.isLinkIdle.Store(len(c.buffer.deliveries) == 0 && !c.delay.hasBacklog() && !c.hasRecoveryBacklog())
	c.deliverPackets()
	memoryErr := c.chargeMemory()
	switch {
	case c.hasCallerClosed.Load():
		return nil
	case memoryErr != nil:
		return memoryErr
	case now.Sub(c.lastPacketTime) > peerTimeout:
		return errPeerTimeout
	case len(c.buffer.deliveries) > 0: // The caller may be waiting for free slots.
		c.lastDataTime = now
	case now.Sub(c.lastDataTime) > media.IdleTimeout:
		return media.ErrIdle
	}
	c.sendAck(now)
	if gaps := c.selectGaps(receivedCount); len(gaps) > 0 {
		c.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_NAK}, &packet.CIFNAK{LostPacketSequenceNumber: gaps})
	}
	return context.Cause(ctx)
}

// excludeStall keeps the delay of a tick from counting as silence. The caller's packets may still be in the socket.
func (c *connection) excludeStall(now time.Time) {
	if stall := now.Sub(c.lastTickTime) - tickInterval; stall > tickInterval {
		c.lastPacketTime, c.lastDataTime = c.lastPacketTime.Add(stall), c.lastDataTime.Add(stall)
	}
	c.lastTickTime = now
}

// deliverPackets ends, together with an expired gap, all that are older than the latency. A link below the
// bitrate then loses one interval and recovers the next, instead of losing a part of every frame.
func (c *connection) deliverPackets() {
	now := c.recoveryTime
	if c.buffer.hasExpiredGap(now) {
		now = now.Add(c.getRecoveryTimeout() - c.getLatency())
	}
	c.buffer.deliverPackets(now)
}

// hasRecoveryBacklog reports whether a packet has been held for minBacklogDelay.
func (c *connection) hasRecoveryBacklog() bool {
	return len(c.buffer.held) > 0 && c.recoveryTime.Add(c.getRecoveryTimeout()).Sub(c.buffer.held[0].deadline) >= minBacklogDelay
}

// selectGaps reports every gap to a caller that is about to discard its packets, or replies to no acknowledgement.
func (c *connection) selectGaps(receivedCount int) []circular.Number {
	if c.mayDropPackets() || !c.losses.hasAckReply() {
		return c.buffer.reportGaps(c.recoveryTime, (c.roundTrip+4*c.roundTripVariance)/2)
	}
	if c.buffer.hasExpiredGap(c.recoveryTime.Add(c.roundTrip)) { // The packets would arrive after their gaps have ended.
		return nil
	}
	return c.losses.requestPackets(&c.buffer, c.ackNumber, receivedCount)
}

// handleDatagram ignores keepalives, and requests to drop packets: only its deadline ends a gap.
func (c *connection) handleDatagram(received datagram) {
	isAdmitted := c.admitSource(received)
	if !isAdmitted {
		return
	}
	c.lastPacketTime = c.lastTickTime
	switch header := received.Header(); {
	case !header.IsControlPacket:
		c.handleData(received)
	case header.ControlType == packet.CTRLTYPE_HANDSHAKE:
		c.sendAcceptance()
	case header.ControlType == packet.CTRLTYPE_ACKACK:
		c.handleAckReply(header.TypeSpecific, received.receivedAt)
	case header.ControlType == packet.CTRLTYPE_USER && header.SubType == packet.EXTTYPE_KMREQ:
		c.handleKeyRefresh(received)
	case header.ControlType == packet.CTRLTYPE_SHUTDOWN:
		c.hasCallerClosed.Store(true)
	}
}

func (c *connection) handleData(received datagram) {
	header := received.Header()
	if isErrorCorrection := c.request.HasFilter && header.MessageNumber == 0; isErrorCorrection {
		return
	}
	isUndecryptable := c.keys != nil && c.keys.EncryptOrDecryptPayload(received.Data(), header.KeyBaseEncryptionFlag, header.PacketSequenceNumber.Val()) != nil
	if isUndecryptable {
		return
	}
	c.lastDataTime = c.lastTickTime
	c.delay.addPacket(header.Timestamp, received.receivedAt)
	deadline := c.recoveryTime.Add(c.getRecoveryTimeout())
	// A caller that resends the oldest missing packet still has all later ones, however slow its link is.
	if !c.mayDropPackets() && c.buffer.isOldestMissing(header.PacketSequenceNumber) {
		c.buffer.minDeadline = deadline
	}
	c.buffer.addPacket(received.Packet, deadline)
}

func (c *connection) handleKeyRefresh(request packet.Packet) {
	var material packet.CIFKeyMaterialExtension
	hasNewKeys := c.keys != nil && request.UnmarshalCIF(&material) == nil && c.keys.UnmarshalKM(&material, c.passphrase) == nil
	if hasNewKeys {
		c.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_USER, SubType: packet.EXTTYPE_KMRSP}, &material)
	}
}

// sendAck sends a keepalive instead while nothing changes and no gap is known.
func (c *connection) sendAck(now time.Time) {
	ack := packet.CIFACK{
		LastACKPacketSequenceNumber: c.buffer.advanceAck(),
		RTT:                         uint32(c.roundTrip.Microseconds()),
		RTTVar:                      uint32(max(c.roundTripVariance, minReportedVariance).Microseconds()),
		AvailableBufferSize:         uint32(c.buffer.getFlowWindow()),
	}
	c.unchangedTickCount++
	if len(c.buffer.held) > 0 || ack.LastACKPacketSequenceNumber != c.lastAck.LastACKPacketSequenceNumber || ack.AvailableBufferSize != c.lastAck.AvailableBufferSize {
		c.unchangedTickCount = 0
	}
	c.lastAck = ack
	if c.unchangedTickCount%ackCycleTicks >= ackRepeatTicks && !c.mayDropPackets() {
		c.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_KEEPALIVE}, &packet.CIFShutdown{}) // Both have only padding.
		return
	}
	c.ackNumber++
	c.ackTimes[c.ackNumber%ackHistoryLength] = now
	c.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_ACK, TypeSpecific: c.ackNumber}, &ack)
}

func (c *connection) handleAckReply(ackNumber uint32, receivedAt time.Time) {
	if age := c.ackNumber - ackNumber; age < min(c.ackNumber, ackHistoryLength) {
		c.losses.handleAckReply(ackNumber)
		c.delay.addAckReply(c.ackTimes[ackNumber%ackHistoryLength], receivedAt)
		sample := max(0, receivedAt.Sub(c.ackTimes[ackNumber%ackHistoryLength]))
		c.roundTripVariance += ((c.roundTrip - sample).Abs() - c.roundTripVariance) / 4
		c.roundTrip += (sample - c.roundTrip) / 8
	}
}
