package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/covey-live/baton/internal/core/uplink"
)

const (
	// smallSegmentDuration is how long a path's new TCP connections have small segments after a handshake has stalled.
	smallSegmentDuration = 10 * time.Minute
	// These fit the least MTU of IPv6, 1,280 bytes, and the least datagram size of IPv4, 576 bytes.
	smallSegmentBytes, minSegmentBytes = 1220, 536
)

// path is one Interface, or the system's route. It resolves names, picks an address family and a
// transport, and fails, without regard to the others. It is safe for concurrent use.
type path struct {
	Interface
	index int
	// isBound says that the path opens its own sockets, on the device Name.
	isBound bool
	// findProxy is nil if the path has its caller's Dial.
	findProxy proxyFunc
	addresses addressCache

	mutex sync.Mutex
	// firstDial and probeDial are what the Publisher's uplink.Transports last chose.
	firstDial, probeDial uplink.Dial
	// maxSegmentBytes applies until segmentLimitEnd.
	maxSegmentBytes int
	segmentLimitEnd time.Time
	// handshakeLostAt is the last stall of a handshake that the node's kernel had not received.
	handshakeLostAt time.Time
}

func newPaths(config Config) (paths []*path) {
	interfaces := config.Interfaces
	if len(interfaces) == 0 {
		interfaces = []Interface{{Dial: config.Dial, DialUDP: config.DialUDP}}
	}
	for index, configured := range interfaces {
		p := &path{Interface: configured, index: index, isBound: configured.Name != "" && configured.Dial == nil}
		if p.Dial == nil {
			p.findProxy = newProxyFunc()
		}
		paths = append(paths, p)
	}
	for _, p := range paths {
		p.addresses.peers = paths
	}
	return paths
}

// canUseUDP is false if the caller dials TCP by itself, as through a tunnel, and has no DialUDP.
func (p *path) canUseUDP() bool { return p.Dial == nil || p.DialUDP != nil }

func (p *path) setTransports(transports *uplink.Transports) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.firstDial, p.probeDial = transports.ChooseDial(false), transports.ChooseDial(true)
}

func (p *path) chooseDial(isProbe bool) uplink.Dial {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isProbe {
		return p.probeDial
	}
	return p.firstDial
}

func (p *path) describeError(err error) error {
	if err == nil || p.Name == "" {
		return err
	}
	return fmt.Errorf("interface %q: %w", p.Name, err)
}

func (p *path) dialTCP(ctx context.Context, address string) (net.Conn, error) {
	if p.Dial != nil {
		return p.Dial(ctx, "tcp", address)
	}
	return p.newDialer().DialContext(ctx, "tcp", address)
}

func (p *path) dialUDP(ctx context.Context, address string) (net.Conn, error) {
	if p.DialUDP != nil {
		return p.DialUDP(ctx, address)
	}
	return p.newDialer().DialContext(ctx, "udp", address)
}

func (p *path) newDialer() *net.Dialer { return &net.Dialer{KeepAlive: -1, Control: p.configureSocket} }

func (p *path) configureSocket(network, _ string, socket syscall.RawConn) (err error) {
	p.mutex.Lock()
	maxSegmentBytes, needsSmallSegments := p.maxSegmentBytes, time.Now().Before(p.segmentLimitEnd) && strings.HasPrefix(network, "tcp")
	p.mutex.Unlock()
	controlError := socket.Control(func(descriptor uintptr) {
		if needsSmallSegments {
			limitSegmentSize(descriptor, maxSegmentBytes)
		}
		if p.isBound {
			err = bindToInterface(descriptor, p.Name, strings.HasSuffix(network, "6"))
		}
	})
	return errors.Join(controlError, err)
}

// recordStall follows a TLS handshake without an answer. Its first packet is a connection's first
// large one, which some carriers discard without an ICMP error.
// The least segment size costs a node twice the packets, so it requires evidence that the node is not merely slow.
func (p *path) recordStall(conn net.Conn) {
	segmentBytes, isLost := smallSegmentBytes, false
	controlSocket(conn, func(descriptor uintptr) {
		if isLost = hasUnackedBytes(descriptor); isLost && getSegmentSize(descriptor) <= smallSegmentBytes {
			segmentBytes = minSegmentBytes
		}
	})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isLost {
		p.handshakeLostAt = time.Now()
	}
	if time.Now().Before(p.segmentLimitEnd) && p.maxSegmentBytes < segmentBytes {
		return
	}
	p.maxSegmentBytes, p.segmentLimitEnd = segmentBytes, time.Now().Add(smallSegmentDuration)
}

func (p *path) hasLostHandshake(since time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.handshakeLostAt.After(since)
}
