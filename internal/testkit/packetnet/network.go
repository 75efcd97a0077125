// Package packetnet connects Linux network namespaces through TUN devices, and forwards their IPv4
// packets with delay, loss and bounded queues. The kernel's own TCP and UDP thus run over a
// wide-area or cellular link. It needs CAP_SYS_ADMIN, CAP_NET_ADMIN, ip and nsenter.
//
// Invariants:
//   - A host has no device but loopback and its TUN devices, so no packet leaves the Network.
//   - No packet arrives earlier than its Path allows. Lateness is reported through RecordLag.
package packetnet

import (
	"net/netip"
	"os"
	"sync"
	"time"
)

const (
	// MTU is that of every device.
	MTU = 1500
	// lagSampleInterval is the number of delivered packets per call of RecordLag.
	lagSampleInterval = 16
)

// Path is what happens to a packet between two addresses at one time.
type Path struct {
	Delay time.Duration
	// LossRate is the probability, from 0 to 1, that a packet of at most MTU bytes is lost.
	LossRate float64
	// Bottleneck may be nil.
	Bottleneck *Bottleneck
	// Jitter may be nil.
	Jitter *Jitter
	// UDP, if not nil, is the path of UDP packets.
	UDP *Path
}

// Config holds the callbacks of a Network, which are called concurrently.
type Config struct {
	FindPath func(source, destination netip.Addr) Path
	// RecordLag may be nil.
	RecordLag func(time.Duration)
}

// Network forwards packets between its hosts.
type Network struct {
	config     Config
	closed     chan struct{}
	goroutines sync.WaitGroup

	mutex   sync.RWMutex
	files   []*os.File
	devices []device
}

type device struct {
	addresses netip.Prefix
	queues    []*os.File
}

// New returns a network without hosts. The caller must call Close.
func New(config Config) *Network { return &Network{config: config, closed: make(chan struct{})} }

// Close deletes the devices. A namespace is deleted when its last process exits.
func (n *Network) Close() {
	close(n.closed)
	for _, file := range n.files {
		file.Close()
	}
	n.goroutines.Wait()
}

// findQueue returns the queue that receives the packets of a flow, or nil for an unknown destination.
func (n *Network) findQueue(source, destination netip.Addr) *os.File {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	for _, device := range n.devices {
		if device.addresses.Contains(destination) {
			return device.queues[int(source.As4()[3]+destination.As4()[3])%len(device.queues)]
		}
	}
	return nil
}

func (n *Network) forwardPackets(input *os.File) {
	line := &delayLine{wake: make(chan struct{}, 1)}
	n.goroutines.Go(func() { n.deliverPackets(line) })
	buffer := make([]byte, maxFrameBytes)
	for {
		size, err := input.Read(buffer)
		if err != nil {
			return
		}
		packet := frame(buffer[:size])
		source, destination, isIPv4 := packet.getAddresses()
		if output := n.findQueue(source, destination); isIPv4 && output != nil {
			path := n.config.FindPath(source, destination)
			if path.UDP != nil && packet[protocolOffset] == protocolUDP {
				path = *path.UDP
			}
			path.transmitFrame(packet, time.Now(), func(part frame, arrivalTime time.Time) {
				line.addPacket(delivery{frame: part, output: output, arrivalTime: arrivalTime})
			})
		}
	}
}

func (n *Network) deliverPackets(line *delayLine) {
	timer := time.NewTimer(0)
	for {
		next, wait := line.takeDuePacket()
		if wait <= 0 {
			_, _ = next.output.Write(next.frame) // A device that is down drops the packet.
			if next.sequence%lagSampleInterval == 0 && n.config.RecordLag != nil {
				n.config.RecordLag(-wait)
			}
			continue
		}
		timer.Reset(wait)
		select {
		case <-timer.C:
		case <-line.wake:
		case <-n.closed:
			return
		}
	}
}
