package env

import "time"

// minStallLateness is the lateness of a tick from which the node counts as stalled, as by SIGSTOP or by its host.
const minStallLateness = 350 * time.Millisecond

// stallMeter sums the lateness of a periodic tick. It measures nothing before the first tick.
type stallMeter struct {
	tickDueAt, total time.Duration
}

// RecordTick notes an event that recurs within interval. The peer monitor calls it.
func (e *Env) RecordTick(interval time.Duration) {
	e.stalls = stallMeter{tickDueAt: e.Now() + interval, total: e.GetStalledDuration()}
}

// GetStalledDuration returns a lower bound of the time for which this boot has not run. It never decreases.
// A timeout for another node's reply excludes its increase, because that node may share the stalled host.
// The age of a lease or of a cached value must not exclude it.
func (e *Env) GetStalledDuration() time.Duration {
	if lateness := e.Now() - e.stalls.tickDueAt; e.stalls.tickDueAt > 0 && lateness >= minStallLateness {
		return e.stalls.total + lateness
	}
	return e.stalls.total
}
