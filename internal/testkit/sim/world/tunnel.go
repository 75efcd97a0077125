package world

import "time"

// Both are fitted to the runs on separate machines. See journal/standby-cost.md.
const (
	// tunnelPacketBytes take a Tunnel as long as the fixed cost of a packet.
	tunnelPacketBytes = 12_000
	// maxTunnelQueueDelay is its drop-tail queue.
	maxTunnelQueueDelay = 250 * time.Millisecond
)

// Tunnel is one thread that forwards the packets of all nodes of a virtual machine, in both directions.
type Tunnel struct{ Bandwidth }

// StallTunnel withholds the CPU from tunnel for duration.
func (w *World) StallTunnel(tunnel *Tunnel, duration time.Duration) {
	tunnel.idleAt = max(tunnel.idleAt, w.now) + duration
}

// reserveTunnels returns the time that byteCount bytes spend in the tunnels of both ends, unless a queue is full.
func (c *Connection) reserveTunnels(byteCount int) (delay time.Duration, isAccepted bool) {
	now := c.world.now
	if now >= c.nextPacketAt {
		c.nextPacketAt, byteCount = now+c.batchInterval, byteCount+tunnelPacketBytes
	}
	for _, node := range [...]*Node{c.from, c.to} {
		if node == nil || node.Tunnel == nil {
			continue
		}
		if node.Tunnel.idleAt > now+maxTunnelQueueDelay {
			return 0, false
		}
		delay += node.Tunnel.reserveBytes(now, byteCount) - now
	}
	return delay, true
}
