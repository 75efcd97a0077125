package quicsocket

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// rawSocket is a blocking UDP socket that Go's poller does not know. That would wake a thread for
// every packet, whether or not a goroutine waits for it.
type rawSocket struct {
	*os.File
	rawConn     syscall.RawConn
	reader      *messageReader
	address     net.Addr
	bufferBytes int
	isClosed    atomic.Bool
}

func openRawSocket(address string) (*rawSocket, error) {
	opened, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	raw, err := opened.(*net.UDPConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	var descriptor int
	controlError := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if controlError != nil || err != nil {
		return nil, errors.Join(controlError, err)
	}
	setErr := unix.SetNonblock(descriptor, false)
	if setErr != nil {
		return nil, errors.Join(setErr, unix.Close(descriptor))
	}
	s := &rawSocket{File: os.NewFile(uintptr(descriptor), "udp"), address: opened.LocalAddr(), reader: newMessageReader()}
	s.rawConn, _ = s.SyscallConn() // It fails only for a nil file.
	// net.core.rmem_max limits the first call, and the second needs CAP_NET_ADMIN. The kernel doubles the size.
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, RecommendedBufferBytes)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, RecommendedBufferBytes)
	s.bufferBytes, _ = unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	return s, nil
}

// appendPackets reads at most maxReadPackets. It waits for one or for a signal.
func (s *rawSocket) appendPackets(packets []*packet) (_ []*packet, err error) {
	_ = s.rawConn.Control(func(descriptor uintptr) { // It fails only after Close.
		start := len(packets)
		for expected := start; len(packets) == expected && expected < start+maxReadPackets && err == nil; expected += maxCallPackets {
			packets, err = s.reader.appendPackets(packets, descriptor, false)
		}
		if len(packets) == start && err == nil {
			packets, err = s.reader.appendPackets(packets, descriptor, true)
		}
	})
	if s.isClosed.Load() {
		return nil, net.ErrClosed
	}
	return packets, os.NewSyscallError("recvmmsg", err)
}

// writePackets takes an error for a lost packet, except for EIO, on which quic-go stops using segmentation offload.
func (s *rawSocket) writePackets(packets, control []byte, target netip.AddrPort) (err error) {
	_ = s.rawConn.Control(func(descriptor uintptr) {
		sendErr := sendMessage(descriptor, packets, control, target)
		if sendErr == syscall.EIO {
			err = os.NewSyscallError("sendmsg", syscall.EIO)
		}
	})
	return err
}

// Close first ends a blocked read.
func (s *rawSocket) Close() error {
	wasClosed := s.isClosed.Swap(true)
	if wasClosed {
		return nil
	}
	_ = s.rawConn.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RD) }) // It has that effect despite ENOTCONN.
	return s.File.Close()
}

func (s *rawSocket) LocalAddr() net.Addr { return s.address }

// The remaining methods only complete the interfaces by which quic-go recognizes a UDP socket.

func (*rawSocket) SetReadBuffer(int) error     { return nil }
func (*rawSocket) SetDeadline(time.Time) error { return os.ErrNoDeadline }

func (*rawSocket) ReadFrom([]byte) (int, net.Addr, error) { return 0, nil, errors.ErrUnsupported }
func (*rawSocket) WriteTo([]byte, net.Addr) (int, error)  { return 0, errors.ErrUnsupported }

func (*rawSocket) ReadMsgUDP(_, _ []byte) (byteCount, controlByteCount, flags int, source *net.UDPAddr, err error) {
	return 0, 0, 0, nil, errors.ErrUnsupported
}
