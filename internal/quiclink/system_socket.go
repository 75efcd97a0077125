package quiclink

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/net/ipv4"
)

// systemSocket adds the methods with which quic-go passes several packets in one system call.
type systemSocket struct{ *socket }

func (s systemSocket) WriteMsgUDP(packets, control []byte, _ *net.UDPAddr) (byteCount, controlByteCount int, err error) {
	conn := s.prepareWrite()
	err = errors.ErrUnsupported
	if udp, isUDP := conn.(*net.UDPConn); isUDP {
		_, _, err = udp.WriteMsgUDP(packets, control, nil)
	}
	// On EIO, quic-go stops using segmentation offload and writes again.
	if err == nil {
		err = s.repeatPackets(conn, packets)
	} else if len(packets) <= ipv4PacketBytes || !errors.Is(err, syscall.EIO) {
		err = s.handleError(conn, err)
	}
	return len(packets), len(control), err
}

// ReadBatch reads one packet, since an encoder receives few. It omits the control messages.
func (s systemSocket) ReadBatch(messages []ipv4.Message, _ int) (count int, err error) {
	message := &messages[0]
	message.N, message.Addr, err = s.ReadFrom(message.Buffers[0])
	if err != nil {
		return 0, err
	}
	message.NN = 0
	return 1, nil
}

func (s systemSocket) ReadMsgUDP(buffer, _ []byte) (byteCount, controlByteCount, flags int, source *net.UDPAddr, err error) {
	byteCount, _, err = s.ReadFrom(buffer)
	return byteCount, 0, 0, s.remote, err
}

// SyscallConn is called once, before the socket can be replaced.
func (s systemSocket) SyscallConn() (syscall.RawConn, error) {
	conn, _ := s.getConn()
	return conn.(*net.UDPConn).SyscallConn()
}

// SetReadBuffer keeps the default buffer, which holds enough acks.
func (systemSocket) SetReadBuffer(int) error { return nil }
