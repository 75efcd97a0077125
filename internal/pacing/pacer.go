// Package pacing spaces the batches of a group commit.
package pacing

import "time"

const (
	// normalLateness is the timer lateness of a host that has idle CPUs.
	normalLateness = 1500 * time.Microsecond
	// maxSample and smoothingFactor make the average ignore a single stall.
	maxSample       = 10 * time.Millisecond
	smoothingFactor = 12
	// Each millisecond of average lateness above normal adds extensionFactor to the interval.
	extensionFactor = 16
	// maxStretch limits the interval to a multiple of its minimum.
	maxStretch = 6
)

// Pacer stretches the interval between batches while timers run late. Most of the cost of
// replication is per batch, so a host that is short of CPU regains it, for a little latency, in
// place of queueing without bound. See journal/storm.md. It is not safe for concurrent use.
type Pacer struct {
	// MinInterval is the least time between the starts of two batches.
	MinInterval time.Duration

	startedAt, dueAt time.Time
	lateness         time.Duration
}

// ScheduleBatch returns how long to wait before the next batch.
func (p *Pacer) ScheduleBatch(now time.Time) time.Duration {
	extension := extensionFactor * max(0, p.lateness-normalLateness)
	delay := max(0, min(p.MinInterval+extension, maxStretch*p.MinInterval)-now.Sub(p.startedAt))
	p.dueAt = now.Add(delay)
	return delay
}

// StartBatch records the start of the scheduled batch.
func (p *Pacer) StartBatch(now time.Time) {
	p.startedAt = now
	p.lateness += (min(now.Sub(p.dueAt), maxSample) - p.lateness) / smoothingFactor
}
