package tcpsocket

import (
	"cmp"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// SelectBBR selects a congestion control that does not take random loss for congestion. It fails
// if the kernel lacks BBR or does not allow it.
func SelectBBR(socket syscall.RawConn) error {
	return runSystemCall(socket, "setsockopt TCP_CONGESTION=bbr", func(descriptor int) error {
		return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
}

func runSystemCall(socket syscall.RawConn, name string, call func(descriptor int) error) error {
	var callErr error
	err := socket.Control(func(descriptor uintptr) { callErr = call(int(descriptor)) })
	return cmp.Or(err, os.NewSyscallError(name, callErr))
}
