//go:build !linux

package connlimit

import "net"

// HasPeerClosed is false on this system, which has no POLLRDHUP.
func HasPeerClosed(net.Conn) bool { return false }
