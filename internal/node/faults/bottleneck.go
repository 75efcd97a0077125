package faults

import (
	"sync"
	"time"
)

// bottleneck serves bytes in arrival order at a fixed rate. The zero value is unlimited.
type bottleneck struct {
	mutex         sync.Mutex
	bitsPerSecond float64
	idleAt        time.Time
}

func (b *bottleneck) setRate(bitsPerSecond float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.bitsPerSecond = bitsPerSecond
}

// reserveBytes queues byteCount bytes, and returns the time until the last one is served.
func (b *bottleneck) reserveBytes(byteCount int) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.bitsPerSecond == 0 || byteCount == 0 {
		return 0
	}
	now := time.Now()
	delay := max(0, b.idleAt.Sub(now)) + time.Duration(8*float64(byteCount)/b.bitsPerSecond*float64(time.Second))
	b.idleAt = now.Add(delay)
	return delay
}
