// Package proxy finds the address of a client behind a load balancer.
//
// Invariant: an address comes from the socket, or from a header that a configured source sent.
package proxy

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/pires/go-proxyproto"
)

// Sources lists the networks of load balancers.
type Sources []netip.Prefix

// ParseSources parses CIDR prefixes and single addresses.
func ParseSources(texts []string) (sources Sources, err error) {
	for _, text := range texts {
		prefix, err := netip.ParsePrefix(text)
		address, addressErr := netip.ParseAddr(text)
		if addressErr == nil {
			prefix, err = address.Prefix(address.BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("%.60q is neither an IP address nor a prefix such as 10.0.0.0/24", text)
		}
		sources = append(sources, prefix)
	}
	return sources, nil
}

func (s Sources) containsAddress(address netip.Addr) bool {
	return slices.ContainsFunc(s, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// ParseHost returns the IP address of text, which may have a port, or the zero value.
func ParseHost(text string) netip.Addr {
	host, _, err := net.SplitHostPort(text)
	if err == nil {
		text = host
	}
	address, _ := netip.ParseAddr(text)
	return address.Unmap().WithZone("")
}

// WrapListener requires a PROXY protocol header from the sources, and reads none from other peers.
// RemoteAddr of such a connection waits for the header, for up to 10 s.
func (s Sources) WrapListener(inner net.Listener) net.Listener { return listener{inner, s} }

type listener struct {
	net.Listener
	sources Sources
}

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil || !l.sources.containsAddress(ParseHost(accepted.RemoteAddr().String())) {
		return accepted, err
	}
	socket := &inputDetector{Conn: accepted}
	return connection{proxyproto.NewConn(socket, proxyproto.WithPolicy(proxyproto.REQUIRE)), socket}, nil
}

type connection struct {
	*proxyproto.Conn
	socket *inputDetector
}

// Read returns io.EOF for a connection without any byte, which the library reports as a missing header.
func (c connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if errors.Is(err, proxyproto.ErrNoProxyProtocol) && !c.socket.hasInput {
		err = io.EOF
	}
	return byteCount, err
}

// NetConn returns the wrapped connection, like the method of tls.Conn.
func (c connection) NetConn() net.Conn { return c.socket.Conn }

// GetClientAddress follows X-Forwarded-For from its end, for as long as one of the sources wrote the entry.
func (s Sources) GetClientAddress(r *http.Request) netip.Addr {
	address := ParseHost(r.RemoteAddr)
	for _, entry := range slices.Backward(strings.Split(strings.Join(r.Header.Values("X-Forwarded-For"), ","), ",")) {
		forwarded := ParseHost(strings.TrimSpace(entry))
		if !s.containsAddress(address) || !forwarded.IsValid() {
			break
		}
		address = forwarded
	}
	return address
}
