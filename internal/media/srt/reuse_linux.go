package srt

import (
	"cmp"
	"syscall"
)

// disableAddressReuse undoes gosrt's SO_REUSEADDR, with which a second listener on the port would
// start without an error and take the packets of the first.
func disableAddressReuse(_, _ string, socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 0)
	})
	return cmp.Or(controlErr, err)
}
