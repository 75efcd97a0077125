package srt

import (
	"net"
	"net/netip"
	"time"
)

// minRebindingSilence exceeds the gaps of a caller that sends media. Its packets of that time are retransmitted.
const minRebindingSilence = 4 * tickInterval

// hostKey is a connectionKey without the port.
type hostKey struct {
	host     netip.Addr
	socketID uint32
}

func (k connectionKey) omitPort() hostKey { return hostKey{k.source.Addr(), k.socketID} }

// rebinding is the state with which a publisher's connection follows the port that a NAT has assigned to its caller.
type rebinding struct {
	// provenAddress is the one that has returned the cookie.
	provenAddress netip.AddrPort
	// lastSourceTime is the arrival of the last packet from the current address.
	lastSourceTime time.Time
}

// admitSource reports whether a datagram is the caller's, and then directs replies to its source. The header has
// an Addr if its port is not that of provenAddress. A host may be shared, so such a packet needs the two secrets
// of the connection, its socket ID and a current sequence number, and displaces no address that is sending.
func (c *connection) admitSource(received datagram) bool {
	header, source := received.Header(), c.provenAddress
	if other, isOtherPort := header.Addr.(*net.UDPAddr); isOtherPort {
		source = other.AddrPort()
		isCurrentData := !header.IsControlPacket && header.PacketSequenceNumber.Distance(c.buffer.next) <= maxBufferedPackets
		if source != c.address && (!isCurrentData || received.receivedAt.Sub(c.lastSourceTime) < minRebindingSilence) {
			return false
		}
	}
	c.address, c.lastSourceTime = source, received.receivedAt
	return true
}
