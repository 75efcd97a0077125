//go:build !linux

package quicsocket

import (
	"net"
	"time"
)

// openSocket leaves reading and the buffer to quic-go, since only Linux returns many packets per call.
func openSocket(address string, _ time.Duration) (socket net.PacketConn, bufferBytes int, err error) {
	socket, err = net.ListenPacket("udp", address)
	return socket, 0, err
}
