package flow

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

const (
	// slowSyncLatency is where a disk delays a commit more than a farther replica would.
	slowSyncLatency = 120 * time.Millisecond
	// syncProbeKey never has a value.
	syncProbeKey = "sync-probe"
	// bandwidthDecay per tick halves the estimate in 140 s.
	bandwidthDecay = 0.9995
)

// diskMonitor separates the queue of the local disk from its latency: sending less shortens a
// queue, but does not make a sync faster. It times a register write, which bypasses the store's
// queue, and subtracts what the device may have spent on the appends before it.
type diskMonitor struct {
	env       *env.Env
	registers env.RegisterStore

	latency, queueDelay, syncLatency time.Duration
	// unloadedLatency is that of the last append that had the disk to itself. It fades within 30 s.
	unloadedLatency time.Duration
	// tickLatency covers this tick, and bootLatency the whole boot.
	tickLatency, bootLatency minimum
	pendingBytes             int
	// bandwidth is a lower bound in bytes per second.
	bandwidth float64
	isProbing bool
}

// DiskAppend is an append in progress on the local disk.
type DiskAppend struct {
	byteCount, pendingBytes int
	startedAt, maxSyncDelay time.Duration
}

// StartAppend records an append whose sync may be deferred by maxSyncDelay.
func (c *Controller) StartAppend(byteCount int, maxSyncDelay time.Duration) DiskAppend {
	c.disk.pendingBytes += byteCount
	return DiskAppend{byteCount, c.disk.pendingBytes, c.env.Now(), maxSyncDelay}
}

// CancelAppend ends an append that failed.
func (c *Controller) CancelAppend(started DiskAppend) { c.disk.pendingBytes -= started.byteCount }

func (d *diskMonitor) completeAppend(started DiskAppend) (latency time.Duration) {
	latency = d.env.Now() - started.startedAt
	d.pendingBytes -= started.byteCount
	d.tickLatency.addSample(latency - started.maxSyncDelay)
	d.bootLatency.addSample(max(0, latency-started.maxSyncDelay))
	d.bandwidth = max(d.bandwidth, float64(started.pendingBytes)/max(latency, time.Microsecond).Seconds())
	if started.pendingBytes == started.byteCount {
		d.unloadedLatency = latency - started.maxSyncDelay - d.estimateTransferTime(started.byteCount)
	}
	d.unloadedLatency = min(d.unloadedLatency, latency)
	return latency
}

func (d *diskMonitor) update() {
	if d.latency -= d.latency / 8; d.tickLatency.count > 0 { // A busy disk may complete nothing in a tick.
		d.latency = d.tickLatency.value
	}
	d.tickLatency, d.bandwidth = minimum{}, max(initialBandwidth, d.bandwidth*bandwidthDecay)
	d.unloadedLatency -= d.unloadedLatency / 100
	// An append may wait for the sync in progress, and then for its own.
	d.queueDelay = max(0, d.latency-2*max(d.syncLatency, d.bootLatency.value))
	if d.latency > minQueueDelay || d.syncLatency > minQueueDelay {
		d.measureSyncLatency()
	}
}

// isSlow also covers appends that are slow by themselves, as when chunks have their own volume.
func (d *diskMonitor) isSlow() bool { return max(d.syncLatency, d.unloadedLatency) > slowSyncLatency }

func (d *diskMonitor) estimateTransferTime(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) / max(d.bandwidth, initialBandwidth) * float64(time.Second))
}

func (d *diskMonitor) measureSyncLatency() {
	if d.isProbing {
		return
	}
	d.isProbing = true
	startedAt, transferTime := d.env.Now(), d.estimateTransferTime(d.pendingBytes)
	d.registers.Write([]env.KeyValue{{Key: syncProbeKey}}, func(error) {
		d.syncLatency, d.isProbing = max(0, d.env.Now()-startedAt-transferTime), false
	})
}

// CheckDisk measures a disk that reports slow syncs even if it has no appends.
func (c *Controller) CheckDisk(health env.DiskHealth) {
	if health.SyncLatency > slowSyncLatency && !c.isTicking {
		c.disk.measureSyncLatency()
		c.scheduleTick()
	}
}

// IsDiskSlow reports whether syncs keep taking longer than a wide-area round trip.
func (c *Controller) IsDiskSlow() bool {
	return c.disk.isSlow() && c.congestedTicks == loadTicks
}
