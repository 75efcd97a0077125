package transport

import (
	"context"
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/packetnet"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// newPacketPair returns two unstarted nodes whose packets take path, in the reverse direction without
// its bottleneck. They can use only congestionControl.
func newPacketPair(t testing.TB, congestionControl string, path packetnet.Path) (sender, receiver *testNode) {
	testenv.RequireNetworkNamespaces(t)
	senderAddress, cluster := netip.MustParseAddr("10.0.0.1"), newTestCluster(t)
	network := packetnet.New(packetnet.Config{FindPath: func(source, _ netip.Addr) packetnet.Path {
		if source == senderAddress {
			return path
		}
		return packetnet.Path{Delay: path.Delay, LossRate: path.LossRate}
	}})
	t.Cleanup(network.Close)
	addNode := func(id topology.NodeID, address netip.Addr) *testNode {
		host, err := network.AddHost(packetnet.HostConfig{
			Interfaces:        []packetnet.Interface{{Name: "eth0", Addresses: netip.PrefixFrom(address, 32)}},
			CongestionControl: congestionControl, LocksCongestionControl: congestionControl != "bbr",
		})
		require.NoError(t, err)
		node := cluster.newNode(id, func(config *Config) {
			require.NoError(t, host.Run(func() (err error) {
				config.Listener, err = net.Listen("tcp", netip.AddrPortFrom(address, 0).String())
				return err
			}))
		})
		node.dialTCP = func(ctx context.Context, address string) (net.Conn, error) {
			return host.DialContext(ctx, "tcp", address)
		}
		return node
	}
	return addNode("a/1", senderAddress), addNode("b/1", senderAddress.Next())
}
