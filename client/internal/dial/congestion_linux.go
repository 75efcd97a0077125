package dial

import (
	"strings"

	"golang.org/x/sys/unix"
)

func usesBBR(descriptor uintptr) bool {
	name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	return strings.HasPrefix(name, "bbr")
}
