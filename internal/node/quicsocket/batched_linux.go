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

	// maxReadPackets is the limit of one poll.
	maxReadPackets = 1024
	// maxConnectionBatchPackets is a quarter of the queue that quic-go has for a connection.
	maxConnectionBatchPackets = 64
)

// batchedSocket reads a UDP socket once per interval, and passes the packets on by connection. Most of a
// connection's cost is per wake-up, with its ack. The interval shrinks as far as is needed to keep the
// socket's buffer and each connection's queue from overflowing.
type batchedSocket struct {
	*rawSocket
	redirects redirects

	// The rest belongs to the one caller of ReadBatch.
	maxInterval, interval time.Duration
	polledAt              time.Time
	// released is read from unreadIndex on.
	released, scratch []*packet
	keys              []packetKey
	unreadIndex       int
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
		err := s.pollSocket()
		if err != nil {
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
	packets, err := s.appendPackets(s.scratch[:0])
	if err != nil {
		return err
	}
	now := time.Now()
	s.scratch = packets
	// The batch limit leaves most of the buffer to a delay of this goroutine.
	load := max(float64(s.releasePackets(now, packets))/maxConnectionBatchPackets, float64(len(packets))/float64(max(1, s.bufferBytes/kernelPacketBytes/4)))
	s.interval = min(s.maxInterval, 2*s.interval+time.Millisecond/4, time.Duration(float64(now.Sub(s.polledAt))/max(load, 0.5)))
	s.polledAt = now
	if len(packets) == maxReadPackets {
		s.interval = 0
	}
	return nil
}

// releasePackets sets released, and returns the most packets that one connection has.
func (s *batchedSocket) releasePackets(now time.Time, packets []*packet) (maxCount int) {
	s.released, s.unreadIndex = s.released[:0], 0
	for group := range s.groupPackets(packets) {
		last := packets[group[len(group)-1].index]
		connectionID := parseConnectionID(last.data[:last.byteCount])
		if connectionID != 0 {
			s.redirects.recordPacket(now, connectionID, last.source, last.byteCount)
		}
		for _, key := range group {
			s.released = append(s.released, packets[key.index])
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
