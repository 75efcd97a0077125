package world

import "time"

// Stall delays the node's queued and later events by duration, like a host that withholds the CPU. Cores must not be 0.
func (c *CPU) Stall(duration time.Duration) {
	c.busyUntil = max(c.busyUntil, c.node.world.now) + duration
}
