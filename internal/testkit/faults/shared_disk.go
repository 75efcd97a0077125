package faults

import (
	"fmt"
	"sync/atomic"
	"time"
)

// sharedDisk is a bottleneck of several processes. It takes no lock, which a paused process would keep.
type sharedDisk struct {
	// idleAt, in Unix nanoseconds, is in a mapped file.
	idleAt        *atomic.Int64
	bitsPerSecond float64
}

// reserveBytes queues byteCount bytes, which may be none, and returns the time until the queue has served them.
func (d sharedDisk) reserveBytes(byteCount int) time.Duration {
	if d.bitsPerSecond == 0 {
		return 0
	}
	duration := int64(8 * float64(byteCount) / d.bitsPerSecond * float64(time.Second))
	for {
		now, idleAt := time.Now().UnixNano(), d.idleAt.Load()
		completedAt := max(now, idleAt) + duration
		isSwapped := d.idleAt.CompareAndSwap(idleAt, completedAt)
		if isSwapped {
			return time.Duration(completedAt - now)
		}
	}
}

// SetSharedDisk applies Conditions.SharedDiskFile and Conditions.SharedDiskBitsPerSecond. The first file stays mapped until the process ends.
func (i *Injector) SetSharedDisk(path string, bitsPerSecond float64) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if bitsPerSecond != 0 && i.sharedDisk.idleAt == nil {
		idleAt, err := mapInteger(path)
		if err != nil {
			return fmt.Errorf("map shared_disk_file %q: %w", path, err)
		}
		i.sharedDisk.idleAt = idleAt
	}
	i.sharedDisk.bitsPerSecond = bitsPerSecond
	return nil
}

// GetReadDelay returns the time to add to a read of byteCount bytes of chunks.
func (i *Injector) GetReadDelay(byteCount int) time.Duration {
	if i == nil {
		return 0
	}
	i.mutex.RLock()
	defer i.mutex.RUnlock()
	return i.sharedDisk.reserveBytes(byteCount)
}
