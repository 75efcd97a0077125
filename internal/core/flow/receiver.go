package flow

import (
	"math"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

const (
	// MaxCapacity, 10 Gbit/s, is assumed of a node that has not been congested.
	MaxCapacity = 1.25e9
	// targetUtilization leaves room for keyframes, and for trailing copies to catch up.
	targetUtilization = 0.9
	// A node without any queue has at least uncongestedHeadroom times its throughput.
	uncongestedHeadroom = 1.25
	// capacityDoublingTime lets a node that has recovered get segments again.
	capacityDoublingTime = time.Minute
	// loadTicks is the time constant of the load, and how long a queue must stand before the
	// throughput counts as the capacity.
	loadTicks = 8
)

// receiver measures what arrives at this node's disk. Rates are in bytes per second.
type receiver struct {
	disk    diskMonitor
	senders env.OrderedMap[topology.NodeID, *sender]
	// inboundDelay is the mean of what the senders report, weighted by their bytes in flight.
	inboundDelay time.Duration

	// load is the rate at which the open segments grow, whether or not their copies here keep up.
	load, throughput float64
	offeredBytes     int
	congestedTicks   int
	// capacity is the throughput at congestedAt.
	capacity    float64
	congestedAt time.Duration
}

type sender struct {
	rate        float64
	syncedBytes int
	queueDelay  time.Duration
	reportedAt  time.Duration
}

// queueReport tells a node how long the sender's appends queue before they reach it. TCP divides a
// full link evenly, so without it another sender's third copies would not yield to these.
type queueReport struct {
	Delay time.Duration `cbor:"1,keyasint"`
}

func (*queueReport) Route() env.Route { return env.Route{Kind: 15, Lane: env.LaneControl} }

// RecordGrowth records that a segment with a replica on this node has grown by byteCount.
func (c *Controller) RecordGrowth(byteCount int) {
	c.offeredBytes += byteCount
	c.scheduleTick()
}

// CompleteAppend ends an append from writer that is synced, and returns what to tell the writer.
func (c *Controller) CompleteAppend(writer topology.NodeID, started DiskAppend) Feedback {
	known, found := c.senders.Get(writer)
	if !found {
		known = &sender{}
		c.senders.Set(writer, known)
	}
	known.syncedBytes += started.byteCount
	c.scheduleTick()
	return c.NewFeedback(c.disk.completeAppend(started))
}

// NewFeedback returns what to tell the sender of a transfer that this node held for holdTime.
func (c *Controller) NewFeedback(holdTime time.Duration) Feedback {
	return Feedback{HoldTime: holdTime, DiskDelay: c.disk.queueDelay, InboundDelay: c.inboundDelay}
}

// GetQueueDelay returns the standing queue that all senders to this node share.
func (c *Controller) GetQueueDelay() time.Duration { return max(c.disk.queueDelay, c.inboundDelay) }

// GetSpareCapacity returns how many further bytes per second of copies the node's link, disk and
// CPUs can take. It is negative if the node has too many.
func (c *Controller) GetSpareCapacity() int64 {
	if c.IsDiskSlow() {
		return -1 - int64(c.load)
	}
	capacity := c.estimateCapacity()
	if utilization := c.getCPUUtilization(); utilization > targetUtilization/2 { // Below that, fixed costs dominate.
		capacity = min(capacity, c.load/utilization)
	}
	spareCapacity := int64(targetUtilization*capacity - c.load)
	if 2*c.congestedTicks > loadTicks {
		// Trailing copies use any rest. A longer queue than theirs must drain within 1 s.
		return min(0, spareCapacity) - int64(c.throughput*max(0, c.GetQueueDelay()-tolerances[PriorityRedundancy].network).Seconds())
	}
	return spareCapacity
}

func (c *Controller) estimateCapacity() float64 {
	return min(MaxCapacity, c.capacity*math.Exp2(float64(c.env.Now()-c.congestedAt)/float64(capacityDoublingTime)))
}

func (c *Controller) getCPUUtilization() float64 {
	if c.options.GetCPUUtilization == nil {
		return 0
	}
	return c.options.GetCPUUtilization()
}

func (c *Controller) handleQueueReport(from env.Sender, report *queueReport) {
	if known, found := c.senders.Get(from.Node); found {
		known.queueDelay, known.reportedAt = report.Delay, c.env.Now()
	}
}

// updateReceiver reports whether it needs a further tick.
func (c *Controller) updateReceiver(elapsed time.Duration) (isActive bool) {
	c.disk.update()
	c.updateSenders(elapsed)
	c.load, c.offeredBytes = smoothRate(c.load, float64(c.offeredBytes)/elapsed.Seconds(), 1.0/loadTicks), 0
	isFallingBehind := c.inboundDelay > 0 && c.throughput < c.load/uncongestedHeadroom
	if c.GetQueueDelay() > congestedQueueDelay || isFallingBehind || c.affectsSeveralLinks((*Link).delaysLiveTraffic) || c.disk.isSlow() {
		c.congestedTicks = min(c.congestedTicks+1, loadTicks)
	} else {
		c.congestedTicks = max(c.congestedTicks-1, 0)
	}
	if c.congestedTicks == loadTicks {
		c.capacity, c.congestedAt = max(c.throughput, minBandwidth), c.env.Now()
	} else if proven := c.throughput * uncongestedHeadroom; c.GetQueueDelay() <= minQueueDelay && c.congestedTicks == 0 && proven > c.estimateCapacity() {
		c.capacity, c.congestedAt = proven, c.env.Now()
	}
	c.env.Metrics.Set(&queueDelayMetric, c.GetQueueDelay().Seconds())
	c.env.Metrics.Set(&spareCapacityMetric, float64(c.GetSpareCapacity()))
	return c.senders.Len() > 0 || c.load >= 1 || c.congestedTicks > 0 || c.disk.isProbing
}

func (c *Controller) updateSenders(elapsed time.Duration) {
	var totalBytes, weightedDelay float64
	c.throughput = 0
	for node, known := range c.senders.All() {
		known.rate, known.syncedBytes = smoothRate(known.rate, float64(known.syncedBytes)/elapsed.Seconds(), 1.0/loadTicks), 0
		if c.env.Now()-known.reportedAt > 3*TickInterval/2 {
			known.queueDelay = 0
		}
		if c.throughput += known.rate; node != c.env.Self {
			inFlightBytes := known.rate * (c.GetRoundTrip(node) + known.queueDelay).Seconds()
			totalBytes, weightedDelay = totalBytes+inFlightBytes, weightedDelay+inFlightBytes*float64(known.queueDelay)
		}
		if known.rate < 1 {
			c.senders.Delete(node)
		}
	}
	c.inboundDelay = time.Duration(weightedDelay / max(totalBytes, 1))
}
