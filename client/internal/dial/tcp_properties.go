package dial

import (
	"net"
	"syscall"

	"github.com/covey-live/baton/internal/core/uplink"
)

// GetTCPProperties assumes an MTU of 1,500 and a loss-based sender unless the link has an open socket.
func (l *Link) GetTCPProperties() (properties uplink.TCPProperties) {
	controlSocket(l.transport.Conn, func(descriptor uintptr) {
		properties = uplink.TCPProperties{SegmentBytes: getSegmentSize(descriptor), ToleratesLoss: usesBBR(descriptor)}
	})
	properties.SegmentBytes = max(properties.SegmentBytes, uplink.DefaultSegmentBytes)
	return properties
}

// GetTCPProgress returns the zero value unless the link has an open socket.
func (l *Link) GetTCPProgress() (progress uplink.TCPProgress) {
	controlSocket(l.transport.Conn, func(descriptor uintptr) { progress = getTCPProgress(descriptor) })
	return progress
}

// DiscardOnClose keeps the kernel from sending what a TCP link has buffered when it is closed.
func (l *Link) DiscardOnClose() {
	conn, isTCP := l.transport.Conn.(*net.TCPConn)
	if isTCP {
		_ = conn.SetLinger(0) // It fails only if the socket is closed.
	}
}

func controlSocket(conn net.Conn, control func(descriptor uintptr)) {
	switch conn := conn.(type) {
	case syscall.Conn:
		socket, err := conn.SyscallConn()
		if err == nil {
			_ = socket.Control(control) // It fails only if the socket is closed.
		}
	case interface{ NetConn() net.Conn }:
		controlSocket(conn.NetConn(), control)
	}
}
