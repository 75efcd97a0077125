//go:build !linux

package connlimit

import "net"

// HasPeerClosed is false on this system, which has no POLLRDHUP.
func HasPeerClosed(net.Conn) bool { return false }

// CountUnreadBytes has no result on this system.
func CountUnreadBytes(net.Conn) (byteCount int, isKnown bool) { return 0, false }
