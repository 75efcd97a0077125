package srt

import (
	"bytes"
	"net"
	"net/netip"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
)

const (
	// socketBufferBytes holds 100 ms of 67 streams of 6 Mbps. The kernel may apply a lower limit.
	socketBufferBytes = 5 << 20
	// maxControlBytes holds an IPv4 and an IPv6 destination address.
	maxControlBytes = 128
)

// socket is the UDP socket of a listener. One goroutine reads it.
type socket struct {
	conn    *net.UDPConn
	data    [gosrt.MAX_MSS_SIZE]byte
	control []byte
}

// caller is the destination of control packets.
type caller struct {
	conn     *net.UDPConn
	address  netip.AddrPort
	socketID uint32
	// sourceControl selects the local address that the caller sent to, on a host with several.
	sourceControl []byte
	// startTime is the origin of timestamps.
	startTime time.Time
}

func openSocket(address string) (*socket, error) {
	opened, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	conn := opened.(*net.UDPConn)
	_ = conn.SetReadBuffer(socketBufferBytes) // The default size only causes more retransmissions.
	enableDestinationControl(conn)
	return &socket{conn: conn, control: make([]byte, maxControlBytes)}, nil
}

func (s *socket) readPacket() (packet.Packet, netip.AddrPort, error) {
	dataBytes, controlBytes, _, source, err := s.conn.ReadMsgUDPAddrPort(s.data[:], s.control[:maxControlBytes])
	if err != nil {
		return nil, source, err
	}
	s.control = s.control[:controlBytes]
	received := packet.NewPacket(nil)
	return received, source, received.Unmarshal(s.data[:dataBytes])
}

// newCaller returns the sender of the last packet read.
func (s *socket) newCaller(source netip.AddrPort, socketID uint32) caller {
	return caller{s.conn, source, socketID, newSourceControl(s.control), time.Now()}
}

// sendControl ignores errors, as the network may also drop the packet.
func (c caller) sendControl(header packet.PacketHeader, body packet.CIF) {
	header.IsControlPacket, header.DestinationSocketId, header.Timestamp = true, c.socketID, uint32(time.Since(c.startTime).Microseconds())
	outgoing := packet.NewPacket(nil)
	defer outgoing.Decommission()
	*outgoing.Header() = header
	var data bytes.Buffer
	isEncoded := outgoing.MarshalCIF(body) == nil && outgoing.Marshal(&data) == nil
	if isEncoded {
		_, _, _ = c.conn.WriteMsgUDPAddrPort(data.Bytes(), c.sourceControl, c.address)
	}
}

func (c caller) sendShutdown() {
	c.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_SHUTDOWN}, &packet.CIFShutdown{})
}
