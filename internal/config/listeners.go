package config

import (
	"fmt"
	"net"
)

// validateListeners refuses two TCP listeners of which only one could bind its port.
func (n *Node) validateListeners() error {
	listeners := []struct{ key, address string }{
		{"peer.listen", n.Peer.Listen}, {"client.listen", n.Client.Listen}, {"metrics.listen", n.Metrics.Listen},
		{"direct.rtmps_listen", n.Direct.RTMPSListen}, {"direct.rtmp_listen", n.Direct.RTMPListen}, {"debug.listen", n.Debug.Listen},
	}
	isWildcard := func(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
	for index, listener := range listeners {
		host, port, _ := net.SplitHostPort(listener.address)
		for _, other := range listeners[:index] {
			otherHost, otherPort, _ := net.SplitHostPort(other.address)
			if port != "" && port == otherPort && (host == otherHost || isWildcard(host) || isWildcard(otherHost)) {
				return fmt.Errorf("%s and %s both use TCP port %s", other.key, listener.key, port)
			}
		}
	}
	return nil
}
