package peers

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

const (
	// minRoundRate, in lease rounds per second, adds under 1% to the messages of a node with 50 streams.
	// The rate rises by as much each second.
	minRoundRate = 3
	// A node with fewer open segments than fullLoadSegmentCount has less to delay, so its rates are higher in proportion.
	fullLoadSegmentCount = 64
	// Beside a delayed node, the least rate grows by the factor e in each yieldTime until no job waits. A passing delay
	// thus gets few jobs, and a lasting one holds no backlog for long, whatever its size, its priorities and its new jobs.
	yieldTime = 5 * time.Second
	// pacerIdleTimeout without a job returns to minRoundRate.
	pacerIdleTimeout = 2 * time.Second
	// pacerBurst is the time whose jobs may start together, and so share their batches.
	pacerBurst = 50 * time.Millisecond
	// maxOnTimePongDelay covers the batches of the control lane and a short stall.
	maxOnTimePongDelay = 100 * time.Millisecond
	// loadProbeInterval is the age of a pong from which ProbeLoad requests another.
	loadProbeInterval = 500 * time.Millisecond
)

// Pacer spaces the starts of one kind of background job, for which no client waits. Its rate rises linearly while
// the nodes that the jobs address are on time, and falls to the minimum as soon as one is delayed. A fault makes the
// jobs of all nodes due at once, so a rate that began high would overload a slow node before its delay is known.
type Pacer struct {
	monitor *Monitor
	// roundCount is the cost of a job.
	roundCount float64
	// addedRate is the part of the rate above minRoundRate.
	addedRate float64
	startedAt time.Duration
	// yieldedRoundCount is the cost of the jobs that have started beside a delayed node since no job waited.
	yieldedRoundCount float64
	timer             env.Timer
	// waiting holds the jobs of RunJob.
	waiting []pacedJob
}

type pacedJob struct {
	nodes []topology.NodeID
	run   func()
}

// NewPacer returns a Pacer of jobs that cost about roundCount lease rounds each.
func (m *Monitor) NewPacer(roundCount float64) *Pacer {
	return &Pacer{monitor: m, roundCount: roundCount}
}

// RunJob runs job after the earlier ones, possibly during this call. The job addresses nodes.
func (p *Pacer) RunJob(nodes []topology.NodeID, job func()) {
	p.waiting = append(p.waiting, pacedJob{nodes, job})
	p.startJobs()
}

func (p *Pacer) startJobs() {
	for len(p.waiting) > 0 && p.TryStart(p.waiting[0].nodes, len(p.waiting), p.startJobs) {
		next := p.waiting[0]
		p.waiting[0], p.waiting = pacedJob{}, p.waiting[1:]
		next.run()
	}
}

// TryStart is RunJob for a caller with its own queue. It reports whether the first of waitingCount jobs, which
// addresses nodes, may start now. If not, retry runs in a later event. It must be the same in every call.
func (p *Pacer) TryStart(nodes []topology.NodeID, waitingCount int, retry func()) bool {
	now := p.monitor.env.Now()
	load, isDelayed := p.monitor.measureLoad(nodes)
	if isDelayed || now > p.startedAt+pacerIdleTimeout {
		p.addedRate = 0
	}
	rate := minRoundRate + max(p.addedRate, p.yieldedRoundCount/yieldTime.Seconds())
	interval := time.Duration(load * p.roundCount / rate * float64(time.Second))
	dueAt := p.startedAt + interval
	if now < dueAt {
		if p.timer == nil {
			p.timer = p.monitor.env.AfterElapsed(max(dueAt-now, pacerBurst/2), func() {
				p.timer = nil
				retry()
			})
		}
		return false
	}
	p.startedAt, p.addedRate = max(dueAt, now-pacerBurst), p.addedRate+minRoundRate*interval.Seconds()
	if waitingCount == 1 {
		p.yieldedRoundCount = 0
	} else if isDelayed {
		p.yieldedRoundCount += p.roundCount
	}
	return true
}

// measureLoad returns the highest load, from 0 to 1, of this node and the reachable ones of nodes, and whether any is delayed.
func (m *Monitor) measureLoad(nodes []topology.NodeID) (load float64, isDelayed bool) {
	segmentCount, isDelayed := m.self.status.OpenSegmentCount, !m.flow.IsOnTime() || m.env.ReplyMargin > 0
	for _, node := range nodes {
		if status := m.GetStatus(node); status.IsReachable {
			segmentCount = max(segmentCount, status.OpenSegmentCount)
			isDelayed = isDelayed || status.IsDelayed || m.GetPongDelay(node) > maxOnTimePongDelay
		}
	}
	return min(1, float64(segmentCount)/fullLoadSegmentCount), isDelayed
}

// ProbeLoad refreshes the status of those of nodes that carry streams. In a large cluster it may be 30 s old.
func (m *Monitor) ProbeLoad(nodes []topology.NodeID) {
	for _, node := range nodes {
		known, found := m.byID[node]
		if found && known.status.OpenSegmentCount > 0 && !known.isAwaitingPong && m.env.Now() > known.pongReceivedAt+loadProbeInterval {
			m.ProbeNode(node)
		}
	}
}
