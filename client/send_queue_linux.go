package client

import "golang.org/x/sys/unix"

// hasUnackedBytes reports whether the peer's kernel lacks some of what was written to a TCP socket.
func hasUnackedBytes(descriptor uintptr) bool {
	byteCount, _ := unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQ)
	return byteCount > 0
}
