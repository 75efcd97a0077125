package dial

import (
	"net"
	"os"

	"golang.org/x/sys/unix"
)

func bindToDevice(descriptor uintptr, device *net.Interface, isIPv6 bool) error {
	level, option := unix.IPPROTO_IP, unix.IP_BOUND_IF
	if isIPv6 {
		level, option = unix.IPPROTO_IPV6, unix.IPV6_BOUND_IF
	}
	return os.NewSyscallError("setsockopt IP_BOUND_IF", unix.SetsockoptInt(int(descriptor), level, option, device.Index))
}
