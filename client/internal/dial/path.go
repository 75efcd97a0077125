package dial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"time"
)

const (
	// systemLookupHeadStart precedes a dial with the answer that an interface gets by itself.
	systemLookupHeadStart = 200 * time.Millisecond
)

var errLocalNameServer = errors.New("the name server is on this host")

// Interface is the device Name, or the function Dial with Name as its label. The zero value is the system's route.
type Interface struct {
	Name string
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// DialUDP opens the sockets of QUIC. Dial without it excludes QUIC.
	DialUDP func(ctx context.Context, address string) (net.Conn, error)
}

// networkPath is one Interface. It is safe for concurrent use.
type networkPath struct {
	Interface
	segmentLimit segmentLimit
}

// isBound reports whether the path opens its own sockets on the device Name.
func (p *networkPath) isBound() bool { return p.Name != "" && p.Dial == nil }

func (p *networkPath) describeError(err error) error {
	if err == nil || p.Name == "" {
		return err
	}
	return fmt.Errorf("interface %q: %w", p.Name, err)
}

func (p *networkPath) dialTCP(ctx context.Context, address string) (net.Conn, error) {
	if p.Dial != nil {
		return p.Dial(ctx, "tcp", address)
	}
	return p.dialSocket(ctx, "tcp", address)
}

// dialSocket resolves a host name both by the system and through the interface. The system asks over one
// link, which may be down or behind a captive portal, but its name servers may be reachable only there.
func (p *networkPath) dialSocket(ctx context.Context, network, address string) (net.Conn, error) {
	newDial := func(resolver *net.Resolver) dialFunc[net.Conn] {
		return func(ctx context.Context) (net.Conn, error) {
			return (&net.Dialer{KeepAlive: -1, Control: p.configureSocket, Resolver: resolver}).DialContext(ctx, network, address)
		}
	}
	_, err := netip.ParseAddrPort(address)
	if err == nil || !p.isBound() {
		return newDial(nil)(ctx)
	}
	return raceWithHeadStart(ctx, func(conn net.Conn) { _ = conn.Close() }, newDial(nil), systemLookupHeadStart, newDial(p.newResolver()))
}

// newResolver asks the system's name servers through the interface. It requires isBound.
func (p *networkPath) newResolver() *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		server, err := netip.ParseAddrPort(address)
		if err == nil && server.Addr().IsLoopback() {
			return nil, errLocalNameServer
		}
		return (&net.Dialer{Control: p.configureSocket}).DialContext(ctx, network, address)
	}}
}

// configureSocket looks the interface up each time, because a modem that reconnects gets a new index.
func (p *networkPath) configureSocket(network, _ string, socket syscall.RawConn) (err error) {
	var device *net.Interface
	if p.isBound() {
		device, err = net.InterfaceByName(p.Name)
		if err != nil {
			return err
		}
	}
	controlError := socket.Control(func(descriptor uintptr) {
		if segmentBytes := p.segmentLimit.getMaxBytes(); segmentBytes > 0 && strings.HasPrefix(network, "tcp") {
			limitSegmentSize(descriptor, segmentBytes)
		}
		if device != nil {
			err = bindToDevice(descriptor, device, strings.HasSuffix(network, "6"))
		}
	})
	return errors.Join(controlError, err)
}
