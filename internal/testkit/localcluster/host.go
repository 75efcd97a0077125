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
	// Name, if set, is the host in the node's client URL. The node then listens for clients on all its addresses.
	Name string
}

func (h Host) formatClientAddress(ports PortBlock) string {
	return Host{Address: cmp.Or(h.Name, h.Address)}.formatAddress(ports, clientPort)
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
		switch {
		case node.host.Host == nil:
		case address == node.host.formatClientAddress(node.ports):
			return node.host.DialContext(ctx, network, node.host.formatAddress(node.ports, clientPort))
		case address == node.ports.getAddress(debugPort):
			return node.host.DialContext(ctx, network, address)
		}
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}
