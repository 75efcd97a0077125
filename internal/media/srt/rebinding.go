package srt

import (
	"net/netip"
	"time"
)

const (
	// rebindSilence exceeds the second after which a caller without data sends a keepalive.
	rebindSilence = 1250 * time.Millisecond
	// maxRebindPackets holds rebindSilence of 16 Mbps. Later ones are retransmitted.
	maxRebindPackets = 2048
)

// rebinding follows a caller whose NAT has given it a new port. SRT authenticates no packet, so another
// port counts only if it has the caller's IP address, the socket ID, which is 30 secret bits, and a
// sequence number in the window, and only once the caller's own port is silent. Until then its packets
// are held, and any packet from that port discards them.
type rebinding struct {
	source  netip.AddrPort
	packets []datagram
}

// holdForeignPacket takes a packet with the right IP address and socket ID, from another port.
func (c *connection) holdForeignPacket(received datagram) {
	if header := received.Header(); !c.rebinding.source.IsValid() && !header.IsControlPacket && header.PacketSequenceNumber.Distance(c.buffer.next) <= maxBufferedPackets {
		c.rebinding.source = received.source
	}
	if received.source == c.rebinding.source && len(c.rebinding.packets) < maxRebindPackets {
		c.rebinding.packets = append(c.rebinding.packets, received)
	}
}

func (c *connection) completeRebinding(now time.Time) {
	held := c.rebinding
	if !held.source.IsValid() || now.Sub(c.lastPacketTime) < rebindSilence {
		return
	}
	c.address, c.rebinding = held.source, rebinding{}
	for _, received := range held.packets {
		c.handleDatagram(received)
	}
}
