package connlimit

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// HasPeerClosed reports whether conn has received a FIN or a reset, even behind unread input, or is
// closed. It is false for a conn without a socket, such as nil.
func HasPeerClosed(conn net.Conn) bool {
	socket, found := findLayer[syscall.Conn](conn)
	if !found {
		return false
	}
	events := []unix.PollFd{{Events: unix.POLLRDHUP}}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			events[0].Fd = int32(descriptor)
			_, _ = unix.Poll(events, 0) // A failure leaves Revents 0.
		})
	}
	return err != nil || events[0].Revents != 0
}

// CountUnreadBytes returns the size of the input in the socket of conn. isKnown is false without an open socket.
func CountUnreadBytes(conn net.Conn) (byteCount int, isKnown bool) {
	socket, found := findLayer[syscall.Conn](conn)
	if !found {
		return 0, false
	}
	var ioctlErr error
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) { byteCount, ioctlErr = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) })
	}
	return byteCount, err == nil && ioctlErr == nil
}
