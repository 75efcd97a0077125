package dial

import (
	"math/bits"
	"net"
	"os"

	"golang.org/x/sys/windows"
)

// unicastInterfaceOption is both IP_UNICAST_IF and IPV6_UNICAST_IF.
const unicastInterfaceOption = 31

func bindToDevice(descriptor uintptr, device *net.Interface, isIPv6 bool) error {
	level, index := windows.IPPROTO_IP, int(bits.ReverseBytes32(uint32(device.Index))) // IPv4 expects network byte order.
	if isIPv6 {
		level, index = windows.IPPROTO_IPV6, device.Index
	}
	return os.NewSyscallError("setsockopt IP_UNICAST_IF", windows.SetsockoptInt(windows.Handle(descriptor), level, unicastInterfaceOption, index))
}
