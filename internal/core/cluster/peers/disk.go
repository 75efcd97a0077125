package peers

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

const (
	// slowSyncLatency is where a disk delays a commit more than a farther replica would.
	slowSyncLatency = 120 * time.Millisecond
	// A disk becomes slow after 1 s of slow samples and recovers after 10 s of fast ones. A disk
	// without segments has no slow syncs, so quick recovery would move segments back and forth.
	slowSampleCount     = int(time.Second / heartbeatTick)
	recoverySampleCount = int(10 * time.Second / heartbeatTick)
)

// diskMonitor classifies the local disk, with hysteresis.
type diskMonitor struct {
	chunks env.ChunkStore
	isSlow bool
	// contraryCount counts the consecutive samples that disagree with isSlow.
	contraryCount int
}

func (d *diskMonitor) isUsable() bool {
	health := d.chunks.GetHealth()
	return !health.Failed && !health.Full
}

func (d *diskMonitor) sample() {
	if (d.chunks.GetHealth().SyncLatency > slowSyncLatency) == d.isSlow {
		d.contraryCount = 0
		return
	}
	d.contraryCount++
	if d.contraryCount >= recoverySampleCount || !d.isSlow && d.contraryCount >= slowSampleCount {
		d.isSlow, d.contraryCount = !d.isSlow, 0
	}
}
