// Package pacing spaces the batches of a group commit.
//
// Most of the cost of replication is per batch. A host that is short of CPU therefore stretches
// the interval between batches: it regains CPU for a little latency, in place of queueing
// takeovers without bound. See journal/storm.md.
package pacing

import (
	"time"

	"github.com/covey-live/baton/internal/serverkit/cpuload"
)

const (
	// An interval rises from its minimum at lowUtilization to its maximum at highUtilization. With two
	// threads per core, a host has little capacity left above the latter.
	lowUtilization  = 0.5
	highUtilization = 0.8
)

// Pacer times the batches of one writer. It is not safe for concurrent use.
type Pacer struct {
	// MinInterval and MaxInterval bound the least time between the starts of two batches.
	MinInterval, MaxInterval time.Duration

	startedAt time.Time
}

// NewMediaPacer returns a pacer for chunks, whose acks wait for one batch to a peer and one sync.
func NewMediaPacer(commitInterval time.Duration) Pacer {
	return Pacer{MinInterval: commitInterval, MaxInterval: 4 * commitInterval}
}

// NewControlPacer returns a pacer for lease traffic, which a takeover waits for six times.
// It adds no delay on a host with idle CPUs.
func NewControlPacer() Pacer { return Pacer{MaxInterval: 12 * time.Millisecond} }

// GetDelay returns how long to wait before the next batch. It never blocks.
func (p *Pacer) GetDelay(now time.Time) time.Duration {
	return max(0, p.GetInterval(now)-now.Sub(p.startedAt))
}

// GetInterval returns the least time between the starts of two batches. It never blocks.
func (p *Pacer) GetInterval(now time.Time) time.Duration {
	return p.getInterval(cpuload.GetHostUtilization(now))
}

// StartBatch records the start of a batch.
func (p *Pacer) StartBatch(now time.Time) { p.startedAt = now }

func (p *Pacer) getInterval(utilization float64) time.Duration {
	pressure := min(max(0, (utilization-lowUtilization)/(highUtilization-lowUtilization)), 1)
	return p.MinInterval + time.Duration(pressure*float64(p.MaxInterval-p.MinInterval))
}
