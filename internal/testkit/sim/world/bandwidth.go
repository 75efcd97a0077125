package world

import "time"

// Bandwidth is a resource that transfers bytes in the order of their arrival.
type Bandwidth struct {
	// BytesPerSecond is 0 for no limit. A change applies to later transfers.
	BytesPerSecond int

	idleAt time.Duration
}

// getCompletionTime returns the time at which a transfer that is queued now would complete.
func (b *Bandwidth) getCompletionTime(now time.Duration, byteCount int) time.Duration {
	if b.BytesPerSecond == 0 {
		return now
	}
	return max(b.idleAt, now) + time.Duration(byteCount)*time.Second/time.Duration(b.BytesPerSecond)
}

// reserveBytes queues a transfer, and returns its completion time.
func (b *Bandwidth) reserveBytes(now time.Duration, byteCount int) time.Duration {
	b.idleAt = b.getCompletionTime(now, byteCount)
	return b.idleAt
}
