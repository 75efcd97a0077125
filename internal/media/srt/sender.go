package srt

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"

	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxUnackedPackets, 1.4 MB, allow 50 Mbps at a round trip of 200 ms.
	maxUnackedPackets = 1024
	// A keyframe leaves in bursts of at most burstPackets every burstInterval, about 330 Mbps. At once, it would
	// overflow the default socket buffer of a receiver.
	burstPackets, burstInterval = 32, time.Millisecond
	keepaliveInterval           = time.Second
	// After maxPromptRepeats, the interval between a packet's retransmissions doubles from tickInterval. At a loss of 20%,
	// that delays one packet in 3,000.
	maxPromptRepeats = 4
	// headerBytes precede the payload of a data packet, and udpOverheadBytes are those of IPv6 and UDP.
	headerBytes, udpOverheadBytes = 16, 48
	// retransmissionFlag is in the byte retransmissionIndex of a data packet.
	retransmissionIndex, retransmissionFlag = 4, 0x04
	maxMessageNumber                        = 1<<26 - 1
)

var (
	errReaderClosed = errors.New("the receiver closed the connection")
	errStalled      = protocol.Errorf(protocol.CodeTimeout, "the SRT receiver has accepted no packet for %v", peerTimeout)
	errKeyExhausted = protocol.Errorf(protocol.CodeUnavailable, "the SRT connection has used every sequence number with its key; connect again")
)

// sender is the sending side of SRT's live mode.
//
// It drops no packet. While the oldest unacknowledged one is overdue, or the path or the receiver has no space, it takes no
// further data, so a slow reader loses whole frames up to a keyframe and not a part of every frame.
type sender struct {
	*connection
	payloadBytes int
	// segmentControl makes the kernel split burst into packets. It is nil where that is not possible.
	segmentControl, burst []byte
	// writePacket ignores errors, as the network may also drop the packet.
	writePacket func(data []byte)
	// nextSendTime belongs to the goroutine that calls sendData.
	nextSendTime time.Time
	// acknowledged has a value after an acknowledgement.
	acknowledged chan struct{}

	mutex sync.Mutex
	// unacked starts with the packet firstNumber. spare holds buffers for reuse.
	unacked     []sentPacket
	spare       [][]byte
	firstNumber circular.Number
	sentCount   uint32
	// windowPackets is the receiver's free space after firstNumber.
	windowPackets     int
	congestion        congestionWindow
	lastKeepaliveTime time.Time
	// stallDuration has passed since the receiver last took a packet, while unacked was not empty.
	stallDuration time.Duration
}

type sentPacket struct {
	data                []byte
	firstTime, lastTime time.Time
	// repeatCount counts the retransmissions that the receiver has requested.
	repeatCount int
	// flightCount is the length of unacked with this packet.
	flightCount int
	// flightDuration is the time in which those packets were sent.
	flightDuration time.Duration
}

func newSender(c *connection) *sender {
	payloadBytes := min(max((int(c.request.MaxTransmissionUnitSize)-headerBytes-udpOverheadBytes)/mpegts.PacketBytes, 1)*mpegts.PacketBytes, maxPayloadBytes)
	return &sender{
		connection:     c,
		payloadBytes:   payloadBytes,
		segmentControl: newSegmentControl(c.sourceControl, headerBytes+payloadBytes),
		congestion:     newCongestionWindow(time.Duration(c.request.SRTHS.RecvTSBPDDelay) * time.Millisecond),
		writePacket:    func(data []byte) { _, _, _ = c.conn.WriteMsgUDPAddrPort(data, c.sourceControl, c.address) },
		acknowledged:   make(chan struct{}, 1),
		firstNumber:    c.request.InitialPacketSequenceNumber,
		windowPackets:  int(c.request.MaxFlowWindowSize),
	}
}

// sendData blocks while the receiver is slow.
func (s *sender) sendData(ctx context.Context, data []byte) (err error) {
	for {
		time.Sleep(time.Until(s.nextSendTime))
		waitErr := s.waitUntil(ctx, s.hasCapacity)
		if waitErr != nil {
			return waitErr
		}
		data, err = s.sendBurst(data)
		if err != nil || len(data) == 0 {
			return err
		}
	}
}

// sendBurst returns the data that it has not sent. One system call sends all packets where the kernel can split them.
func (s *sender) sendBurst(data []byte) (rest []byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	firstIndex, now := len(s.unacked), time.Now()
	byteCount := min(len(data), s.payloadBytes*max(min(s.congestion.getBurstPackets(), s.getWindowPackets()-firstIndex), 1))
	s.burst = s.burst[:0]
	for payload := range slices.Chunk(data[:byteCount], s.payloadBytes) {
		encoded, err := s.encodePacket(payload, now)
		if err != nil {
			return nil, err
		}
		s.burst, s.unacked = append(s.burst, encoded...), append(s.unacked, sentPacket{data: encoded, firstTime: now, lastTime: now, flightCount: len(s.unacked) + 1})
		s.unacked[len(s.unacked)-1].flightDuration = now.Sub(s.unacked[0].firstTime)
	}
	s.nextSendTime = now.Add(s.congestion.getSendDuration(len(s.unacked) - firstIndex))
	if s.segmentControl != nil {
		_, _, err := s.conn.WriteMsgUDPAddrPort(s.burst, s.segmentControl, s.address)
		if err != nil {
			s.segmentControl = nil // The kernel, the interface or the path does not allow it.
		}
	}
	for _, sent := range s.unacked[firstIndex:] {
		if s.segmentControl == nil {
			s.writePacket(sent.data)
		}
		sent.data[retransmissionIndex] |= retransmissionFlag
	}
	return data[byteCount:], nil
}

// waitForDelivery also waits for the latency, because a receiver discards what it holds at a shutdown.
func (s *sender) waitForDelivery(ctx context.Context) error {
	err := s.waitUntil(ctx, func() bool { return len(s.unacked) == 0 })
	if err != nil {
		return err
	}
	select {
	case <-time.After(s.congestion.latency + 2*tickInterval):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// waitUntil evaluates condition with the mutex.
func (s *sender) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		s.mutex.Lock()
		isMet := condition()
		s.mutex.Unlock()
		if isMet {
			return nil
		}
		select {
		case <-s.acknowledged:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// hasCapacity allows one packet into a full window, whose acknowledgement reports when that has space again.
func (s *sender) hasCapacity() bool {
	return len(s.unacked) == 0 || (len(s.unacked) < s.getWindowPackets() && !s.congestion.isOverdue(&s.unacked[0], time.Now()))
}

func (s *sender) getWindowPackets() int {
	return min(s.windowPackets, int(s.congestion.packets), maxUnackedPackets)
}

func (s *sender) getRetransmissionTimeout() time.Duration {
	return s.roundTrip + 4*s.roundTripVariance + tickInterval
}

// encodePacket returns the packet that follows unacked.
func (s *sender) encodePacket(payload []byte, now time.Time) ([]byte, error) {
	outgoing := packet.NewPacket(nil)
	defer outgoing.Decommission()
	header := outgoing.Header()
	header.PacketSequenceNumber, header.PacketPositionFlag = s.firstNumber.Add(uint32(len(s.unacked))), packet.SinglePacket
	header.MessageNumber, header.Timestamp, header.DestinationSocketId = s.sentCount%maxMessageNumber+1, uint32(now.Sub(s.startTime).Microseconds()), s.socketID
	outgoing.SetData(payload)
	if s.keys != nil {
		if s.sentCount > packet.MAX_SEQUENCENUMBER {
			return nil, errKeyExhausted
		}
		header.KeyBaseEncryptionFlag = packet.EvenKeyEncrypted
		err := s.keys.EncryptOrDecryptPayload(outgoing.Data(), header.KeyBaseEncryptionFlag, header.PacketSequenceNumber.Val())
		if err != nil {
			return nil, err
		}
	}
	buffer := bytes.NewBuffer(s.takeBuffer())
	s.sentCount++
	err := outgoing.Marshal(buffer)
	return buffer.Bytes(), err
}

func (s *sender) takeBuffer() (buffer []byte) {
	if len(s.spare) == 0 {
		return make([]byte, 0, headerBytes+s.payloadBytes)
	}
	buffer, s.spare = s.spare[len(s.spare)-1], s.spare[:len(s.spare)-1]
	return buffer[:0]
}

func (s *sender) retransmitPacket(sent *sentPacket, now time.Time) {
	s.writePacket(sent.data)
	sent.lastTime = now
}

// handleReplies runs until the receiver closes, is silent for idleTimeout or takes no packet for peerTimeout, or ctx ends.
func (s *sender) handleReplies(ctx context.Context, idleTimeout time.Duration) error {
	var silence time.Duration // It is counted in ticks, which excludes a stall of this process.
	for ticks := time.Tick(tickInterval); silence < idleTimeout; {
		select {
		case received := <-s.inbox:
			if received.Header().IsControlPacket && received.Header().ControlType == packet.CTRLTYPE_SHUTDOWN {
				return errReaderClosed
			}
			s.handleReply(received)
			received.Decommission()
			silence = 0
		case now := <-ticks:
			err := s.handleTimers(now)
			if err != nil {
				return err
			}
			silence += tickInterval
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return protocol.Errorf(protocol.CodeUnavailable, "the SRT receiver sent nothing for %v, not even a shutdown packet", idleTimeout)
}

func (s *sender) handleReply(received datagram) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var ack packet.CIFACK
	var losses packet.CIFNAK
	switch header := received.Header(); {
	case !header.IsControlPacket:
	case header.ControlType == packet.CTRLTYPE_HANDSHAKE && s.isReader:
		s.sendAcceptance()
	case header.ControlType == packet.CTRLTYPE_ACK && received.UnmarshalCIF(&ack) == nil:
		s.handleAck(header.TypeSpecific, ack, received.receivedAt)
	case header.ControlType == packet.CTRLTYPE_NAK && received.UnmarshalCIF(&losses) == nil:
		s.retransmitRanges(losses.LostPacketSequenceNumber, time.Now())
		s.probeTail(time.Now())
	}
}

func (s *sender) handleAck(ackNumber uint32, ack packet.CIFACK, now time.Time) {
	if !ack.IsLite {
		s.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_ACKACK, TypeSpecific: ackNumber}, &packet.CIFShutdown{}) // Both have only padding.
	}
	count := s.findIndex(ack.LastACKPacketSequenceNumber)
	if count < 0 || count > len(s.unacked) {
		return
	}
	if count > 0 {
		s.congestion.addAck(s.unacked[:count], now)
		s.stallDuration = 0
	}
	for _, sent := range s.unacked[:count] {
		s.spare = append(s.spare, sent.data)
	}
	s.unacked, s.firstNumber = slices.Delete(s.unacked, 0, count), ack.LastACKPacketSequenceNumber
	if ack.IsLite {
		s.windowPackets -= count
	} else {
		s.windowPackets = int(ack.AvailableBufferSize)
		s.roundTrip, s.roundTripVariance = min(time.Duration(ack.RTT)*time.Microsecond, time.Second), min(time.Duration(ack.RTTVar)*time.Microsecond, time.Second)
	}
	select {
	case s.acknowledged <- struct{}{}:
	default:
	}
}

// findIndex returns the index of number in unacked, which may be outside it.
func (s *sender) findIndex(number circular.Number) int {
	if number.Lt(s.firstNumber) {
		return -int(number.Distance(s.firstNumber))
	}
	return int(number.Distance(s.firstNumber))
}

// retransmitRanges takes pairs of a first and a last sequence number. It visits no more packets than the window has, however the pairs overlap.
func (s *sender) retransmitRanges(bounds []circular.Number, now time.Time) {
	for remainingCount := len(s.unacked); len(bounds) >= 2; bounds = bounds[2:] {
		for index := max(s.findIndex(bounds[0]), 0); index <= min(s.findIndex(bounds[1]), len(s.unacked)-1) && remainingCount > 0; index++ {
			remainingCount--
			if sent := &s.unacked[index]; sent.lastTime.Equal(sent.firstTime) || now.Sub(sent.lastTime) > s.getRepeatInterval(sent) {
				s.retransmitPacket(sent, now)
				sent.repeatCount++
			}
		}
	}
}

// probeTail repeats the last packet once a loss has stopped new data. No later packet would reveal that an overflow has also lost the last ones.
func (s *sender) probeTail(now time.Time) {
	if last := len(s.unacked) - 1; last >= 0 && !s.hasCapacity() && s.unacked[last].lastTime.Equal(s.unacked[last].firstTime) {
		s.retransmitPacket(&s.unacked[last], now)
	}
}

// probeInitialWindow repeats the last packet at growing intervals until the first acknowledgement. A caller may discard the whole
// initial window while it completes its handshake, and the initial retransmission timeout exceeds the default latency.
func (s *sender) probeInitialWindow(now time.Time) {
	if len(s.unacked) == 0 || s.congestion.path.baseDelay > 0 {
		return
	}
	if last := &s.unacked[len(s.unacked)-1]; now.Sub(last.lastTime) > max(s.congestion.latency/4, last.lastTime.Sub(last.firstTime)) {
		s.retransmitPacket(last, now)
	}
}

// getRepeatInterval is at least one round trip. The receiver reports that, so it alone would be no limit.
func (s *sender) getRepeatInterval(sent *sentPacket) time.Duration {
	if sent.repeatCount < maxPromptRepeats {
		return s.roundTrip + burstInterval
	}
	return max(s.roundTrip+burstInterval, tickInterval<<(sent.repeatCount-maxPromptRepeats))
}

// handleTimers repeats the first and the last packet if they are overdue. No later packet reveals a loss of
// the last, and a receiver that had no space reports none.
func (s *sender) handleTimers(now time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unacked) > 0 {
		s.stallDuration += tickInterval
	}
	if s.stallDuration > peerTimeout {
		return errStalled
	}
	if count := len(s.unacked); count > 0 && now.Sub(s.unacked[count-1].lastTime) > s.getRetransmissionTimeout() {
		for _, index := range slices.Compact([]int{0, count - 1}) {
			s.retransmitPacket(&s.unacked[index], now)
		}
	}
	s.probeInitialWindow(now)
	if now.Sub(s.lastKeepaliveTime) >= keepaliveInterval {
		s.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_KEEPALIVE}, &packet.CIFShutdown{})
		s.lastKeepaliveTime = now
	}
	return nil
}
