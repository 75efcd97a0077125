// Package flow divides the capacity of links, disks and CPUs. It does no I/O.
//
// Its one signal is lateness: how far transfers lag behind their unloaded delay. A busy CPU, a slow
// disk and a full link all show up in it. See journal/lateness.md.
//
// Invariants:
//   - A window with nothing in flight has room within probeInterval, or maxPacerPause at a full device, or maxRepairPause for the repair of a late node.
//   - Everything here costs or saves time only. No promise depends on it.
package flow

import (
	"math"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

const (
	// TickInterval is the period of all measurements.
	TickInterval = 100 * time.Millisecond
	// rateTimeConstant spans a few keyframes of different streams.
	rateTimeConstant = 750 * time.Millisecond
)

// Options configure a Controller.
type Options struct {
	// MaxStreams is the session count at which new sessions are refused. Resuming sessions are
	// admitted up to twice that.
	MaxStreams int
	// GetProtocolDelay, if not nil, returns how long pacing and retransmissions may delay a message on
	// a path without a queue. Sending less would not shorten that time.
	GetProtocolDelay func(topology.NodeID, env.Lane) time.Duration
	// GetBatchInterval, if not nil, returns the current time between two flushes of appends.
	GetBatchInterval func() time.Duration
	// GetPathQueueDelay, if not nil, returns the mean queue that TCP measures for the appends to a node. No process's wait for a CPU is part of it.
	GetPathQueueDelay func(topology.NodeID) time.Duration
}

// Controller holds the flow state of one node.
type Controller struct {
	// GetRoundTrip returns the round trip to a node without queueing. The peer monitor sets it.
	GetRoundTrip func(topology.NodeID) time.Duration
	// OnTick runs after each tick's measurements. The peer monitor sets it.
	OnTick func()
	// CanMoveSessions reports that other nodes would take the sessions that this one cannot carry. The peer monitor sets it.
	CanMoveSessions func() bool

	env     *env.Env
	options Options
	// links holds the active ones of linksByKey. turnIndex is the one that had the last turn.
	links      []*Link
	linksByKey map[linkKey]*Link
	turnIndex  int

	isTicking, isWakePosted bool
	uplink                  ceiling
	pacer                   uplinkPacer
	foreignQueue            foreignQueue
	// hasUplinkQueue stops optional traffic a tick before the ceiling, which ignores the stall of a single tick.
	hasUplinkQueue bool
	disk           diskMonitor
	// schedulingDelay is the highest recent sample of updateSchedulingDelay, and punctualAt its last tick without a backlog.
	schedulingDelay, punctualAt time.Duration
	// requiredSchedulingDelay is the same, but does not end at saturationTime.
	requiredSchedulingDelay time.Duration
	// received is the growth of the open segments here, whether or not their copies keep up.
	received   rate
	timerDelay timerDelay
	lateness
	admission
	retryBudget
}

// NewController uses registers only to time a sync.
func NewController(environment *env.Env, registers env.RegisterStore, options Options) *Controller {
	exportMetrics(environment.Metrics)
	return &Controller{
		env: environment, options: options, linksByKey: map[linkKey]*Link{}, disk: diskMonitor{env: environment, registers: registers},
		GetRoundTrip: func(topology.NodeID) time.Duration { return 0 }, OnTick: func() {}, CanMoveSessions: func() bool { return false },
	}
}

// RecordGrowth records that a segment with a replica on this node has grown by byteCount.
func (c *Controller) RecordGrowth(byteCount int) {
	c.received.addedBytes += byteCount
	c.scheduleTick()
}

// GetReceivedRate returns the bytes per second of RecordGrowth.
func (c *Controller) GetReceivedRate() int64 { return int64(c.received.bytesPerSecond) }

// scheduleTick is called on all traffic. An idle node has no timer.
func (c *Controller) scheduleTick() {
	if c.isTicking {
		return
	}
	c.isTicking = true
	startedAt := c.env.Now()
	c.env.AfterElapsed(TickInterval, func() { c.runTick(max(TickInterval, c.env.Now()-startedAt)) })
}

func (c *Controller) runTick(elapsed time.Duration) {
	c.isTicking = false
	c.updateSchedulingDelay(elapsed)
	c.disk.update(elapsed)
	c.received.update(elapsed)
	for _, link := range c.links {
		link.updateEstimates(elapsed)
	}
	c.updateUplink(elapsed)
	for _, link := range c.links {
		link.updateWindows(elapsed)
	}
	c.wakeWaiters()
	c.links = slices.DeleteFunc(c.links, (*Link).deactivateIfIdle)
	c.updateDiskLateness()
	c.timerDelay.addSample(c.env.Now(), elapsed-TickInterval)
	c.updateLateness(elapsed)
	c.OnTick()
	c.updateAdmission()
	if len(c.links) > 0 || c.received.bytesPerSecond >= 1 || c.disk.isProbing || c.disk.slowTicks > 0 || c.disk.pacer.isPacing {
		c.scheduleTick()
	}
}

// getLowerMedian sorts delays, and returns 0 for none. One slow link of two does not raise it.
func getLowerMedian(delays []time.Duration) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// minimum is the lowest of the samples of one tick. Unlike their mean, it ignores bursts and batching.
type minimum struct {
	value time.Duration
	count int
}

func (m *minimum) addSample(sample time.Duration) {
	m.count++
	if m.count == 1 || sample < m.value {
		m.value = sample
	}
}

// history holds a delay of the latest ticks, newest first. A lost packet delays a link for fewer.
type history [3]time.Duration

func (h *history) add(delay time.Duration) { *h = history{delay, h[0], h[1]} }

// getStanding returns the delay that has lasted throughout.
func (h *history) getStanding() time.Duration { return slices.Min(h[:]) }

// rate is a moving average of addedBytes.
type rate struct {
	bytesPerSecond float64
	addedBytes     int
}

func (r *rate) update(elapsed time.Duration) {
	r.bytesPerSecond, r.addedBytes = smooth(r.bytesPerSecond, float64(r.addedBytes)/elapsed.Seconds(), elapsed, rateTimeConstant), 0
}

func smooth(average, sample float64, elapsed, timeConstant time.Duration) float64 {
	return sample + (average-sample)*math.Exp(-float64(elapsed)/float64(timeConstant))
}
