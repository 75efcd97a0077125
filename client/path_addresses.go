package client

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// addressLifetime is how long an address that works is used without a lookup.
	addressLifetime = time.Minute
	maxCachedHosts  = 64
	// maxOwnLookupWait is how long the system's answer waits for that of a bound interface.
	maxOwnLookupWait = 200 * time.Millisecond
)

var errLocalNameServer = errors.New("the name server is on this host")

// addressCache has the last address at which each host name has served a path. It outlasts any failure of DNS.
type addressCache struct {
	// peers are all paths of the client. Their addresses follow this path's own.
	peers []*path

	mutex  sync.Mutex
	byHost map[string]cachedAddress
	isIPv6 bool
}

type cachedAddress struct {
	address    string
	verifiedAt time.Time
	// timeoutCount selects the address that is dialed first.
	timeoutCount int
}

func (c *addressCache) getEntry(host string) (entry cachedAddress, isIPv6 bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byHost[host], c.isIPv6
}

func (c *addressCache) updateEntry(host string, update func(*cachedAddress)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, isListed := c.byHost[host]
	if c.byHost == nil {
		c.byHost = map[string]cachedAddress{}
	}
	if !isListed && len(c.byHost) == maxCachedHosts {
		for evicted := range c.byHost {
			delete(c.byHost, evicted)
			break
		}
	}
	update(&entry)
	c.byHost[host] = entry
}

// recordSuccess takes the address of a node that has passed the handshake for hostPort.
func (c *addressCache) recordSuccess(hostPort, address string) {
	if parsed, err := netip.ParseAddrPort(address); err == nil {
		c.updateEntry(hostPort, func(entry *cachedAddress) {
			*entry, c.isIPv6 = cachedAddress{address: address, verifiedAt: time.Now()}, parsed.Addr().Is6()
		})
	}
}

func (c *addressCache) recordFailure(hostPort string) {
	c.updateEntry(hostPort, func(entry *cachedAddress) { entry.timeoutCount++ })
}

// listKnownAddresses returns the addresses at which hostPort has served any path.
func (c *addressCache) listKnownAddresses(hostPort string) (addresses []string) {
	for _, peer := range c.peers {
		if entry, _ := peer.addresses.getEntry(hostPort); entry.address != "" && !slices.Contains(addresses, entry.address) {
			addresses = append(addresses, entry.address)
		}
	}
	return addresses
}

// listAddresses returns the IP addresses for hostPort in the order in which to dial them. After each
// failure another one comes first, so that a dead address family does not keep the path down.
func (p *path) listAddresses(ctx context.Context, hostPort string) ([]string, error) {
	host, port, err := net.SplitHostPort(hostPort)
	if _, parseError := netip.ParseAddr(host); err != nil || parseError == nil || p.Dial != nil {
		return []string{hostPort}, nil //nolint:nilerr // The dial reports an invalid address.
	}
	entry, prefersIPv6 := p.addresses.getEntry(hostPort)
	if entry.address != "" && entry.timeoutCount == 0 && time.Since(entry.verifiedAt) < addressLifetime {
		return []string{entry.address}, nil
	}
	known := p.addresses.listKnownAddresses(hostPort)
	if len(known) > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, maxLookupWait)
		defer cancel()
	}
	hosts, err := p.lookupHost(ctx, host)
	var preferred, others []string
	for _, resolved := range hosts {
		if address := net.JoinHostPort(resolved, port); (address[0] == '[') == prefersIPv6 {
			preferred = append(preferred, address)
		} else {
			others = append(others, address)
		}
	}
	addresses := removeRepeats(slices.Concat(preferred, others, known))
	if len(addresses) == 0 {
		return nil, err
	}
	first := entry.timeoutCount % len(addresses)
	return slices.Concat(addresses[first:], addresses[:first]), nil
}

// lookupHost prefers the answer that a bound interface gets by itself. The system asks over one link,
// which may be down or behind a portal. But its name servers may be reachable only there.
func (p *path) lookupHost(ctx context.Context, host string) ([]string, error) {
	if !p.isBound {
		return net.DefaultResolver.LookupHost(ctx, host)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var systemHosts []string
	var systemError error
	var system sync.WaitGroup
	system.Go(func() {
		if systemHosts, systemError = net.DefaultResolver.LookupHost(ctx, host); systemError == nil {
			_ = sleepFor(ctx, maxOwnLookupWait)
			cancel()
		}
	})
	ownHosts, ownError := (&net.Resolver{PreferGo: true, Dial: p.dialNameServer}).LookupHost(ctx, host)
	if ownError == nil {
		cancel()
	}
	if system.Wait(); ownError == nil || systemError == nil {
		return removeRepeats(slices.Concat(ownHosts, systemHosts)), nil
	}
	return nil, cmp.Or(systemError, ownError)
}

func (p *path) dialNameServer(ctx context.Context, network, address string) (net.Conn, error) {
	if parsed, err := netip.ParseAddrPort(address); err == nil && parsed.Addr().IsLoopback() {
		return nil, errLocalNameServer
	}
	return p.newDialer().DialContext(ctx, network, address)
}

func removeRepeats[T comparable](values []T) (unique []T) {
	for _, value := range values {
		if !slices.Contains(unique, value) {
			unique = append(unique, value)
		}
	}
	return unique
}
