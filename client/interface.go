package client

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/uplink"
)

// Interface is one of the links that a Publisher bonds.
type Interface struct {
	// Name is that of a network interface, such as wwan0, en0 or "Cellular 2". The interface may
	// disappear and return while it is in use.
	Name string
	// Dial, if set, opens the TCP connections of this link. Name is then only a label.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// DialUDP is as in Config.
	DialUDP func(ctx context.Context, address string) (net.Conn, error)
}

// PathStatus describes one Interface, or the system's route.
type PathStatus struct {
	// Interface is empty for the system's route.
	Interface string
	// ConnectionCount is 0 while the node is not heard on this path.
	ConnectionCount int
	RoundTrip       time.Duration
	// BitsPerSecond is the payload that reached the node in the last 2 s.
	BitsPerSecond int64
	// IsQUIC is false while the path uses WebSocket.
	IsQUIC bool
	// LastError is why the last dial failed, while ConnectionCount is 0. It may be nil.
	LastError error
}

func validateInterfaces(interfaces []Interface) error {
	if len(interfaces) > uplink.MaxPathCount {
		return fmt.Errorf("%d interfaces are configured, expected at most %d", len(interfaces), uplink.MaxPathCount)
	}
	var names []string
	for _, configured := range interfaces {
		if configured.Name == "" || slices.Contains(names, configured.Name) {
			return fmt.Errorf("interface name %q is empty or repeated", configured.Name)
		}
		names = append(names, configured.Name)
	}
	return nil
}

// requirePresentInterface accepts a missing interface beside a present one, as a modem may be attached later.
func requirePresentInterface(interfaces []Interface) error {
	var names []string
	for _, configured := range interfaces {
		names = append(names, configured.Name)
	}
	if len(names) == 0 || slices.ContainsFunc(interfaces, func(configured Interface) bool { return configured.Dial != nil }) {
		return nil
	}
	present, err := net.Interfaces()
	if err != nil {
		return err
	}
	var presentNames []string
	for _, device := range present {
		if slices.Contains(names, device.Name) {
			return nil
		}
		presentNames = append(presentNames, device.Name)
	}
	return fmt.Errorf("none of the network interfaces %q exists; this host has %q", names, presentNames)
}

// listPaths requires the mutex.
func (p *Publisher) listPaths() []PathStatus {
	paths := make([]PathStatus, max(1, len(p.config.Interfaces)))
	for index := range paths {
		path := &paths[index]
		if len(p.config.Interfaces) > 0 {
			path.Interface = p.config.Interfaces[index].Name
		}
		if a := p.current; a != nil {
			status := a.scheduler.GetPathStatus(a.getElapsed(), index)
			path.ConnectionCount, path.RoundTrip, path.BitsPerSecond = status.ConnectionCount, status.RoundTrip, status.BitsPerSecond
			path.IsQUIC = status.IsQUIC
			if path.ConnectionCount == 0 {
				path.LastError = a.routes[index].lastError
			}
		}
	}
	return paths
}
