package cluster

import (
	"net/netip"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/testkit/packetnet"
)

// clientIndex and uplinkIndex are the host indexes of the clients. Nodes have lower ones.
const clientIndex, uplinkIndex = 15, 16

// lossRule returns the loss rate from one host index to another.
type lossRule func(source, destination int) float64

type network struct {
	*packetnet.Network
	mutex  sync.RWMutex
	delays [uplinkIndex + 1][uplinkIndex + 1]time.Duration
	rules  map[*lossRule]bool
	// uplinkBottleneck limits what the host with uplinkIndex sends.
	uplinkBottleneck *packetnet.Bottleneck
}

func newNetwork() *network {
	n := &network{rules: map[*lossRule]bool{}, uplinkBottleneck: newUplinkBottleneck()}
	n.Network = packetnet.New(packetnet.Config{FindPath: n.findPath})
	return n
}

func (n *network) addHost(index int) (*packetnet.Host, error) {
	return n.AddHost(packetnet.HostConfig{
		Interfaces:        []packetnet.Interface{{Name: "eth0", Addresses: netip.PrefixFrom(getAddress(index), 32)}},
		CongestionControl: "cubic",
	})
}

// setDelays sets round trips of 20 ms within a region, 40 to 120 ms between regions, and 20 to
// 60 ms to clients.
func (n *network) setDelays(nodes []*Node) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for i, source := range nodes {
		for _, client := range []int{clientIndex, uplinkIndex} {
			n.delays[i][client] = time.Duration(10+i%3*10) * time.Millisecond
			n.delays[client][i] = n.delays[i][client]
		}
		for j, destination := range nodes {
			if source.region != destination.region {
				n.delays[i][j] = time.Duration(20+(i+j)%5*10) * time.Millisecond
			} else if source.site != destination.site {
				n.delays[i][j] = 10 * time.Millisecond
			}
		}
	}
}

func (n *network) findPath(sourceAddress, destinationAddress netip.Addr) packetnet.Path {
	source, destination := int(sourceAddress.As4()[2]), int(destinationAddress.As4()[2])
	if max(source, destination) > uplinkIndex {
		return packetnet.Path{LossRate: 1}
	}
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	path := packetnet.Path{Delay: n.delays[source][destination]}
	if source == uplinkIndex {
		path.Bottleneck = n.uplinkBottleneck
	}
	for rule := range n.rules {
		path.LossRate = max(path.LossRate, (*rule)(source, destination))
	}
	return path
}

func (n *network) addRule(rule lossRule) (removeRule func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.rules[&rule] = true
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.rules, &rule)
	}
}
