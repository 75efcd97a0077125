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
