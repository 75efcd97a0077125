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
	// minDiskBandwidth, in bytes per second, is assumed of any disk.
	minDiskBandwidth = 12.5e6
	// minSlowTicks of slow syncs make a disk slow.
	minSlowTicks = 8
)

// diskMonitor separates the queue of the local disk from its latency: sending less shortens a
// queue, but does not make a sync faster. It times a register write, which bypasses the store's
// queue, and subtracts what the device may have spent on the appends before it.
type diskMonitor struct {
	env       *env.Env
	registers env.RegisterStore

	// probeLatency is that of the last probe, which began at probedAt. syncLatency excludes its probeTransferTime of appends.
	syncLatency, probeLatency, probedAt, probeTransferTime time.Duration
	// syncPeak is the highest recent syncLatency.
	syncPeak time.Duration
	// unloadedLatency is that of the last append that had the disk to itself. It fades within 30 s.
	unloadedLatency time.Duration
	// tickLatency covers this tick, and bootLatency the whole boot.
	tickLatency, bootLatency minimum
	pendingBytes             int
	// progressAt is the time of the latest completion, or of the first append since.
	progressAt time.Duration
	// queueDelay is that of the latest append.
	queueDelay time.Duration
	// bandwidth is a lower bound in bytes per second.
	bandwidth float64
	excess    diskExcess
	// pacer covers the reads for trailing copies, and the writes of repair.
	pacer     diskPacer
	isProbing bool
	slowTicks int
}

// DiskAppend is an append in progress on the local disk.
type DiskAppend struct {
	byteCount, pendingBytes int
	startedAt, maxSyncDelay time.Duration
}

// StartAppend records an append whose sync may be deferred by maxSyncDelay.
func (c *Controller) StartAppend(byteCount int, maxSyncDelay time.Duration) DiskAppend {
	if c.disk.pendingBytes == 0 {
		c.disk.progressAt = c.env.Now()
	}
	c.disk.pendingBytes += byteCount
	return DiskAppend{byteCount, c.disk.pendingBytes, c.env.Now(), maxSyncDelay}
}

// CancelAppend ends an append that failed.
func (c *Controller) CancelAppend(started DiskAppend) { c.disk.pendingBytes -= started.byteCount }

// CompleteAppend ends an append that is synced, and returns what to tell its writer.
func (c *Controller) CompleteAppend(started DiskAppend) Feedback {
	c.scheduleTick()
	latency := c.disk.completeAppend(started)
	c.disk.queueDelay = max(0, latency-started.maxSyncDelay-c.disk.getUnloadedLatency())
	return c.NewFeedback(latency)
}

// NewFeedback returns what to tell the sender of a transfer that this node held for holdTime.
func (c *Controller) NewFeedback(holdTime time.Duration) Feedback {
	feedback := Feedback{HoldTime: holdTime, DiskDelay: c.disk.queueDelay, DeviceDelay: c.disk.getDeviceDelay(), ReceiverDelay: c.commits.ages[0], SchedulingDelay: c.schedulingDelay}
	if c.isLateReceiver {
		feedback.ReceiverDelay = max(feedback.ReceiverDelay, LateThreshold)
	} else if c.hasLateSender {
		feedback.ReceiverDelay = max(feedback.ReceiverDelay, LateThreshold/2)
	}
	return feedback
}

func (d *diskMonitor) completeAppend(started DiskAppend) (latency time.Duration) {
	latency = d.env.Now() - started.startedAt
	d.pendingBytes, d.progressAt = d.pendingBytes-started.byteCount, d.env.Now()
	d.tickLatency.addSample(latency - started.maxSyncDelay)
	d.excess.tickLatency.addSample(latency)
	d.bootLatency.addSample(max(0, latency-started.maxSyncDelay))
	d.bandwidth = max(d.bandwidth, float64(started.pendingBytes)/max(latency, time.Microsecond).Seconds())
	if started.pendingBytes == started.byteCount {
		d.unloadedLatency = latency - started.maxSyncDelay - d.estimateTransferTime(started.byteCount)
	}
	d.unloadedLatency = min(d.unloadedLatency, latency)
	return latency
}

// getUnloadedLatency allows for the sync in progress, and then for that of the append.
func (d *diskMonitor) getUnloadedLatency() time.Duration {
	syncLatency := max(d.syncLatency, d.bootLatency.value)
	if d.isProbing {
		syncLatency = max(syncLatency, d.env.Now()-d.probedAt-d.probeTransferTime)
	}
	return max(2*syncLatency, min(d.excess.baseline.toleratedLatency, 2*d.syncPeak)) // The tolerance may include a queue in the store.
}

// getDeviceDelay returns the part of the excess latency that register writes meet too. That queue is in the device, where reads
// and other nodes may add to it. The rest is in the store, and the windows limit it.
func (d *diskMonitor) getDeviceDelay() time.Duration {
	if d.excess.baseline.isMeasuring {
		return LateThreshold
	}
	return min(d.excess.getDelay(), d.getProbeLatency())
}

func (d *diskMonitor) getProbeLatency() time.Duration {
	if d.isProbing {
		return max(d.probeLatency, d.env.Now()-d.probedAt)
	}
	return d.probeLatency
}

func (d *diskMonitor) update(elapsed time.Duration) {
	var silence time.Duration
	if d.pendingBytes > 0 {
		silence = d.env.Now() - d.progressAt
	}
	d.excess.update(d.env.Now(), d.tickLatency, silence)
	d.updateBaseline(elapsed)
	d.pacer.update(d.getDeviceDelay() > minQueueDelay, elapsed)
	isDelayed := d.tickLatency.value > minQueueDelay || d.tickLatency.count == 0 && d.pendingBytes > 0
	if d.tickLatency.count == 0 {
		d.queueDelay = 0
	}
	d.tickLatency, d.bandwidth = minimum{}, max(minDiskBandwidth, d.bandwidth*bandwidthDecay)
	d.unloadedLatency -= d.unloadedLatency / 100
	if isDelayed || d.syncLatency > minQueueDelay || d.excess.baseline.isMeasuring {
		d.measureSyncLatency()
	}
	// unloadedLatency covers appends that are slow by themselves, as when chunks have their own volume.
	if max(d.syncLatency, d.unloadedLatency) > slowSyncLatency {
		d.slowTicks = min(d.slowTicks+1, minSlowTicks)
	} else {
		d.slowTicks = max(d.slowTicks-1, 0)
	}
}

// updateBaseline also samples the probe, since a disk without optional traffic may have no appends.
func (d *diskMonitor) updateBaseline(elapsed time.Duration) {
	d.syncPeak = updatePeak(d.syncPeak, d.syncLatency, elapsed)
	hasExcess := d.getDeviceDelay() > minQueueDelay || d.excess.getDelay() > LateThreshold
	d.excess.baseline.update(d.env.Now(), elapsed, max(d.excess.getLatency(), d.getProbeLatency()), hasExcess)
}

func (d *diskMonitor) estimateTransferTime(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) / max(d.bandwidth, minDiskBandwidth) * float64(time.Second))
}

func (d *diskMonitor) measureSyncLatency() {
	if d.isProbing {
		return
	}
	d.isProbing, d.probedAt, d.probeTransferTime = true, d.env.Now(), d.estimateTransferTime(d.pendingBytes)
	d.registers.Write([]env.KeyValue{{Key: syncProbeKey}}, func(error) {
		d.probeLatency = d.env.Now() - d.probedAt
		d.syncLatency, d.isProbing = max(0, d.env.Now()-d.probedAt-d.probeTransferTime), false
	})
}

// CheckDisk measures a disk that reports slow syncs even if it has no appends.
func (c *Controller) CheckDisk(health env.DiskHealth) {
	if health.SyncLatency > slowSyncLatency && !c.isTicking {
		c.disk.measureSyncLatency()
		c.scheduleTick()
	}
}

// updateDiskLateness adds the queue that commits do not show, because their unloaded delay includes it.
func (c *Controller) updateDiskLateness() {
	delay := c.disk.excess.getDelay()
	if delay > maxOnTimeDelay {
		c.onTimeAt = c.env.Now() + onTimeDuration
	}
	if delay > LateThreshold {
		c.recordLateness()
	}
}

// IsDiskSlow reports whether syncs keep taking longer than a wide-area round trip, and not because of a queue.
func (c *Controller) IsDiskSlow() bool {
	return c.disk.slowTicks == minSlowTicks && c.disk.excess.getDelay() <= minQueueDelay
}

// HasDiskQueue reports that the latest append waited for others.
func (c *Controller) HasDiskQueue() bool { return c.disk.queueDelay > minQueueDelay }

// IsDiskBusy reports that the local device has had a queue within maxPacerPause.
func (c *Controller) IsDiskBusy() bool {
	return c.disk.pacer.isPacing && c.disk.pacer.queueAge < maxPacerPause
}

// CanReadCopy reports whether the local device has room for the read of a trailing copy. Such a copy costs a read and
// a write, so it yields to those that are sent from memory.
func (c *Controller) CanReadCopy() bool { return c.disk.pacer.hasCapacity() }

// RecordCopyRead counts such a read. A negative byteCount corrects an estimate.
func (c *Controller) RecordCopyRead(byteCount int) { c.disk.pacer.recordBytes(byteCount) }
