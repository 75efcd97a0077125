package dial

import (
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// bindToDevice needs CAP_NET_RAW only before Linux 5.7.
func bindToDevice(descriptor uintptr, device *net.Interface, _ bool) error {
	return os.NewSyscallError("setsockopt SO_BINDTODEVICE", unix.BindToDevice(int(descriptor), device.Name))
}
