package world

import "time"

// Bandwidth is a resource that transfers bytes in the order of their arrival.
type Bandwidth struct {
	// BytesPerSecond is 0 for no limit. A change applies to later transfers.
	BytesPerSecond int

	idleAt time.Duration
}

// reserveBytes returns the time at which a transfer that is queued now completes.
func (b *Bandwidth) reserveBytes(now time.Duration, byteCount int) time.Duration {
	if b.BytesPerSecond == 0 {
		return now
	}
	b.idleAt = max(b.idleAt, now) + time.Duration(byteCount)*time.Second/time.Duration(b.BytesPerSecond)
	return b.idleAt
}
