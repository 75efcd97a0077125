package quicsocket

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"net"
	"slices"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	// kernelPacketBytes is what Linux charges to the buffer for a full packet.
	kernelPacketBytes = 2304

	// maxReadPackets is the limit of one poll. maxHeldPackets serves 250 streams of 6 Mbps.
	maxReadPackets, maxHeldPackets = 1024, 3072
	// maxConnectionBatchPackets is a quarter of the queue that quic-go has for a connection.
	maxConnectionBatchPackets = 64

	// A packet of minFullPacketBytes or more is followed by others of its frame. Such packets are held
	// until the first poll after maxHoldDuration, unless they end a silence of maxHoldGap.
	minFullPacketBytes = 1200
	maxHoldDuration    = 15 * time.Millisecond
	maxHoldGap         = 150 * time.Millisecond
)

// batchedSocket reads a UDP socket once per interval, and passes the packets on by connection. Most of a
// connection's cost is per wake-up, with its ack, so it also holds packets back while their frame is
// incomplete. The interval shrinks as far as is needed to keep the socket's buffer and each
// connection's queue from overflowing.
type batchedSocket struct {
	*rawSocket
	redirects redirects

	// The rest belongs to the one caller of ReadBatch.
	maxInterval, interval time.Duration
	polledAt              time.Time
	// released is read from unreadIndex on.
	held, released, scratch []*packet
	keys                    []packetKey
	unreadIndex             int
	// lastSource is shared by consecutive packets from it.
	lastSource *net.UDPAddr
}

func openSocket(address string, interval time.Duration) (socket net.PacketConn, bufferBytes int, err error) {
	raw, err := openRawSocket(address)
	if err != nil {
		return nil, 0, err
	}
	return &batchedSocket{rawSocket: raw, maxInterval: interval}, raw.bufferBytes, nil
}

// ReadBatch is the method with which quic-go reads.
func (s *batchedSocket) ReadBatch(output []ipv4.Message, _ int) (int, error) {
	for s.unreadIndex == len(s.released) {
		if err := s.pollSocket(); err != nil {
			return 0, err
		}
	}
	count := min(len(output), len(s.released)-s.unreadIndex)
	for index := range count {
		p, message := s.released[s.unreadIndex+index], &output[index]
		if s.lastSource.AddrPort() != p.source {
			s.lastSource = net.UDPAddrFromAddrPort(p.source)
		}
		message.N, message.NN, message.Addr = copy(message.Buffers[0], p.data[:p.byteCount]), copy(message.OOB, p.control[:p.controlByteCount]), s.lastSource
		s.reader.free = append(s.reader.free, p)
	}
	s.unreadIndex += count
	return count, nil
}

func (s *batchedSocket) pollSocket() error {
	time.Sleep(time.Until(s.polledAt.Add(s.interval)))
	packets, err := s.appendPackets(append(s.scratch[:0], s.held...), len(s.held) == 0)
	if err != nil {
		return err
	}
	now, received := time.Now(), packets[len(s.held):]
	for _, p := range received {
		p.connectionID, p.polledAt = parseConnectionID(p.data[:p.byteCount]), now
	}
	s.scratch = packets
	// The batch limit leaves most of the buffer to a delay of this goroutine.
	load := max(float64(s.dividePackets(now, packets))/maxConnectionBatchPackets, float64(len(received))/float64(max(1, s.bufferBytes/kernelPacketBytes/4)))
	s.interval = min(s.maxInterval, 2*s.interval+time.Millisecond/4, time.Duration(float64(now.Sub(s.polledAt))/max(load, 0.5)))
	s.polledAt = now
	if len(received) == maxReadPackets {
		s.interval = 0
	}
	return nil
}

// dividePackets sets held and released, and returns the most packets that one connection has.
func (s *batchedSocket) dividePackets(now time.Time, packets []*packet) (maxCount int) {
	s.held, s.released, s.unreadIndex = s.held[:0], s.released[:0], 0
	for group := range s.groupPackets(packets) {
		first, last := packets[group[0].index], packets[group[len(group)-1].index]
		isHeld := last.connectionID != 0 && last.polledAt.Equal(now)
		if isHeld {
			gap := s.redirects.recordPacket(now, last.connectionID, last.source, last.byteCount)
			isHeld = gap < maxHoldGap && last.byteCount >= minFullPacketBytes && now.Sub(first.polledAt) < maxHoldDuration &&
				len(group) < maxConnectionBatchPackets/2 && len(s.held)+len(group) <= maxHeldPackets
		}
		target := &s.released
		if isHeld {
			target = &s.held
		}
		for _, key := range group {
			*target = append(*target, packets[key.index])
		}
		maxCount = max(maxCount, len(group))
	}
	return maxCount
}

type packetKey struct {
	sourceHash uint64
	index      int
}

var sourceSeed = maphash.MakeSeed()

// groupPackets yields the packets of each source address, in their order. Groups by connection ID would
// reorder a connection's packets whenever that changes.
func (s *batchedSocket) groupPackets(packets []*packet) iter.Seq[[]packetKey] {
	s.keys = s.keys[:0]
	for index := range packets {
		s.keys = append(s.keys, packetKey{maphash.Comparable(sourceSeed, packets[index].source), index})
	}
	slices.SortFunc(s.keys, func(a, b packetKey) int { return cmp.Or(cmp.Compare(a.sourceHash, b.sourceHash), a.index-b.index) })
	return func(yield func([]packetKey) bool) {
		for start, end := 0, 1; end <= len(s.keys); end++ {
			if end == len(s.keys) || s.keys[end].sourceHash != s.keys[start].sourceHash {
				if !yield(s.keys[start:end]) {
					return
				}
				start = end
			}
		}
	}
}

// parseConnectionID returns 0 unless packet has a short header.
func parseConnectionID(packet []byte) uint64 {
	const longHeaderBit = 0x80
	if len(packet) <= connectionIDBytes || packet[0]&longHeaderBit != 0 {
		return 0
	}
	return binary.BigEndian.Uint64(packet[1:])
}

// WriteMsgUDP is the method with which quic-go writes.
func (s *batchedSocket) WriteMsgUDP(packets, control []byte, address *net.UDPAddr) (byteCount, controlByteCount int, err error) {
	target, isFound := s.redirects.takeTarget(address.AddrPort(), len(packets))
	if isFound {
		_ = s.writePackets(packets, control, target) // It is only a copy.
	}
	return len(packets), len(control), s.writePackets(packets, control, address.AddrPort())
}
