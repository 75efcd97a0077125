package link

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/covey-live/baton/internal/testkit/workload"
)

// ClientAddresses holds the addresses of all clients in a run on packets. Addr is that of the audit,
// which belongs to no client and has no emulated link.
var ClientAddresses = netip.MustParsePrefix("10.255.255.254/9")

// addressGenerationCount is how many addresses an interface has before it reuses the first.
const addressGenerationCount = 128 / workload.MaxInterfaceCount

// Source identifies the sender of a packet by its address: 10.(128 + generation*4 + interface).client.
type Source struct {
	ClientIndex, InterfaceIndex int
	Drops                       workload.Intervals
	DropMode                    workload.DropMode
}

// ParseClientAddress reverses Source.GetAddress.
func ParseClientAddress(address netip.Addr) (clientIndex, interfaceIndex int) {
	octets := address.As4()
	return int(octets[2])<<8 | int(octets[3]), int(octets[1]) % workload.MaxInterfaceCount
}

// GetAddress returns the address of the interface at the given time. Only a blackhole keeps it.
func (s Source) GetAddress(at time.Duration) netip.Addr {
	generation := 0
	for s.DropMode != workload.DropBlackhole && generation < len(s.Drops) && s.Drops[generation].End <= at {
		generation++
	}
	return netip.AddrFrom4([4]byte{10, byte(128 + generation%addressGenerationCount*workload.MaxInterfaceCount + s.InterfaceIndex), byte(s.ClientIndex >> 8), byte(s.ClientIndex)})
}

// Dial connects from the interface's current address. The packet network applies everything else,
// except for the errors that a drop in reset mode causes at the client.
func (s Source) Dial(ctx context.Context, clock workload.Clock, network, address string) (net.Conn, error) {
	now := clock.Now()
	dialer := net.Dialer{KeepAlive: -1, LocalAddr: &net.TCPAddr{IP: s.GetAddress(now).AsSlice()}}
	if network == "udp" {
		dialer.LocalAddr = &net.UDPAddr{IP: s.GetAddress(now).AsSlice()}
	}
	drop := s.Drops.FindNext(now)
	if s.DropMode != workload.DropReset || drop.Start >= workload.Forever {
		return dialer.DialContext(ctx, network, address)
	}
	if drop.Start <= now {
		return nil, errLinkDown
	}
	dialer.Deadline = clock.Start.Add(drop.Start)
	conn, err := dialer.DialContext(ctx, network, address)
	if err == nil {
		time.AfterFunc(time.Until(dialer.Deadline), func() {
			stream, isTCP := conn.(*net.TCPConn)
			if isTCP {
				_ = stream.SetLinger(0) // It fails only if the connection is closed.
			}
			conn.Close()
		})
	}
	return conn, err
}
