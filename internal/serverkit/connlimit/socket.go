package connlimit

import (
	"errors"
	"net"
	"syscall"
)

// FindSocket returns the socket below the layers of conn, which may be nil.
func FindSocket(conn net.Conn) (syscall.RawConn, error) {
	if socket, found := findLayer[syscall.Conn](conn); found {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}
