// Package flow divides the capacity of links, disks and CPUs. It does no I/O.
//
// It has one signal, the standing queueing delay on the way to a node's disk. Each Priority tolerates
// a different delay, and sends only while the delay is below that. All senders to one bottleneck
// see the same delay, so the priorities hold across nodes without coordination. See journal/flow.md.
//
// Invariants:
//   - A link with nothing in flight has room for live, new and bulk traffic, so none stops for good.
//   - Everything here costs or saves time only. No promise depends on it.
package flow

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

// TickInterval is the period of all measurements. Timeouts count ticks, so a pause of this process
// is not attributed to a link.
const TickInterval = 100 * time.Millisecond

// Priority orders the traffic that shares a link. Lease and fence messages have their own lane.
type Priority uint8

const (
	// PriorityLive is for the copies that a commit waits for, within the bitrate of an established
	// session, and for recovery tails.
	PriorityLive Priority = iota
	// PriorityRedundancy is for third copies that keep up, and the repair of segments with one copy.
	PriorityRedundancy
	// PriorityTrailing is for third copies that have fallen behind.
	PriorityTrailing
	// PriorityNew is for sessions that are not established.
	PriorityNew
	// PriorityBacklog is for what a session sends beyond its bitrate.
	PriorityBacklog
	// PriorityBulk is for other repair and historical reads. It always keeps bulkShare of a link.
	PriorityBulk
	priorityCount
)

// queueDelays are the standing queues in front of a disk, and on the network before it.
type queueDelays struct{ disk, network time.Duration }

// tolerances holds the delays that each priority tolerates. Even live traffic waits at its sender
// and not in the link, so that a roll to another link leaves little behind. A network, unlike a disk,
// drops packets when it is full, and its delay is noisy. Trailing copies therefore leave it slack, and
// its delay alone refuses a new session only when live traffic is delayed.
var tolerances = [priorityCount]queueDelays{
	PriorityLive:       {disk: 150 * time.Millisecond, network: 150 * time.Millisecond},
	PriorityRedundancy: {disk: 90 * time.Millisecond, network: 90 * time.Millisecond},
	PriorityTrailing:   {disk: 90 * time.Millisecond, network: 40 * time.Millisecond},
	PriorityNew:        {disk: congestedQueueDelay, network: 150 * time.Millisecond},
	PriorityBacklog:    {disk: 30 * time.Millisecond, network: 30 * time.Millisecond},
	PriorityBulk:       {disk: minQueueDelay, network: minQueueDelay},
}

const (
	// minQueueDelay is the most that batching alone causes.
	minQueueDelay = 20 * time.Millisecond
	// congestedQueueDelay is more than backlogs and bulk traffic cause, so live streams do not fit.
	congestedQueueDelay = 60 * time.Millisecond
)

// Options configure a Controller.
type Options struct {
	// MaxStreams is the session count at which new sessions are refused. Resuming sessions are
	// admitted up to twice that.
	MaxStreams int
	// GetCPUUtilization, if not nil, returns the fraction of its available CPU time that the node uses.
	GetCPUUtilization func() float64
	// GetProtocolDelay, if not nil, returns how long pacing and retransmissions may delay a message on
	// a path without a queue. Sending less would not shorten that time.
	GetProtocolDelay func(topology.NodeID, env.Lane) time.Duration
}

// Controller holds the flow state of one node.
type Controller struct {
	// GetRoundTrip returns the round trip to a node without queueing. The peer monitor sets it.
	GetRoundTrip func(topology.NodeID) time.Duration

	env       *env.Env
	options   Options
	links     env.OrderedMap[linkKey, *Link]
	isTicking bool
	receiver
	admission
}

type linkKey struct {
	node                  topology.NodeID
	isInbound, isBulkLane bool
}

// NewController registers the message handler. registers is used only to time a sync.
func NewController(environment *env.Env, registers env.RegisterStore, options Options) *Controller {
	c := &Controller{env: environment, options: options, GetRoundTrip: func(topology.NodeID) time.Duration { return 0 }}
	c.receiver = receiver{capacity: MaxCapacity, disk: diskMonitor{env: environment, registers: registers}}
	env.Handle(environment.Router, c.handleQueueReport)
	exportMetrics(environment.Metrics)
	return c
}

// GetLink returns the link from this node to the disk of node, which may be this one.
func (c *Controller) GetLink(node topology.NodeID) *Link { return c.getLink(linkKey{node: node}) }

// GetBulkLink returns the link for what node fetches from this one. It has its own connections, and
// thus its own queue.
func (c *Controller) GetBulkLink(node topology.NodeID) *Link {
	return c.getLink(linkKey{node: node, isBulkLane: true})
}

// GetInboundLink returns the link for what this node fetches to its disk, from all sources together.
func (c *Controller) GetInboundLink() *Link { return c.getLink(linkKey{isInbound: true}) }

func (c *Controller) getLink(key linkKey) *Link {
	link, found := c.links.Get(key)
	if !found {
		link = &Link{controller: c, linkKey: key, bandwidth: initialBandwidth}
		c.links.Set(key, link)
	}
	return link
}

// scheduleTick is called on all traffic. An idle node has no timer.
func (c *Controller) scheduleTick() {
	if c.isTicking {
		return
	}
	c.isTicking = true
	startedAt := c.env.Now()
	c.env.AfterFunc(TickInterval, func() { c.runTick(max(TickInterval, c.env.Now()-startedAt)) })
}

func (c *Controller) runTick(elapsed time.Duration) {
	c.isTicking = false
	isActive := c.updateReceiver(elapsed)
	for _, link := range c.links.All() {
		isActive = link.update(elapsed) || isActive
	}
	if c.updateAdmission(); isActive {
		c.scheduleTick()
	}
}

// minimum is the lowest of the samples of one tick. Unlike their mean, it ignores bursts and batching.
type minimum struct {
	value time.Duration
	count int
}

func (m *minimum) addSample(sample time.Duration) {
	if m.count++; m.count == 1 || sample < m.value {
		m.value = sample
	}
}

// smoothRate returns a moving average after one more sample.
func smoothRate(average, sample, gain float64) float64 { return average + (sample-average)*gain }
