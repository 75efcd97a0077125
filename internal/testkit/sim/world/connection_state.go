package world

import "time"

// CountUnsentBytes returns the bytes that wait for the congestion window.
func (c *Connection) CountUnsentBytes() int { return c.queuedBytes - c.sentBytes }

// GetLastArrivalTime returns when bytes last arrived, or the current time while some are on their way.
func (c *Connection) GetLastArrivalTime() time.Duration { return min(c.deliveredAt, c.world.now) }
