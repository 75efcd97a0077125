package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"net"

	"github.com/covey-live/baton/internal/testkit/packetnet"
)

// Host is where a node runs. The zero value is the loopback interface of this process.
type Host struct {
	*packetnet.Host
	Address string
}

func (h Host) formatAddress(ports PortBlock, portIndex int) string {
	return fmt.Sprintf("%s:%d", cmp.Or(h.Address, "127.0.0.1"), ports.GetPort(portIndex))
}

func (h Host) wrapCommand(arguments ...string) []string {
	if h.Host == nil {
		return arguments
	}
	return h.WrapCommand(arguments...)
}

// dialFromOwnHost connects to a node from that node's host, so no emulated link is in between.
func (c *Cluster) dialFromOwnHost(ctx context.Context, network, address string) (net.Conn, error) {
	for _, node := range c.Nodes {
		if node.host.Host != nil && (address == node.host.formatAddress(node.ports, clientPort) || address == node.ports.getAddress(debugPort)) {
			return node.host.DialContext(ctx, network, address)
		}
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}
