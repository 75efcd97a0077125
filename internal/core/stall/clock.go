// Package stall measures the time for which a process has run. SIGSTOP, a VM migration or a starved CPU
// must not count as the silence of a peer or an encoder. See journal/stalls.md.
package stall

import "time"

// maxTickInterval is the most that counts between two ticks. It leaves 50 ms for ordinary scheduling.
const maxTickInterval = TickInterval + 50*time.Millisecond

// TickInterval is the longest interval at which the owner of a Clock may call Tick.
const TickInterval = 100 * time.Millisecond

// Clock stands still while its ticks are overdue. Its arguments are monotonic times.
type Clock struct{ tickedAt, runningTime time.Duration }

// NewClock returns a clock that reads 0 at now.
func NewClock(now time.Duration) Clock { return Clock{tickedAt: now} }

// Tick records that the process runs, and returns the running time since the previous call.
func (c *Clock) Tick(now time.Duration) (interval time.Duration) {
	interval = c.GetRunningTime(now) - c.runningTime
	c.tickedAt, c.runningTime = now, c.runningTime+interval
	return interval
}

// GetRunningTime returns the time since NewClock, without stalls.
func (c *Clock) GetRunningTime(now time.Duration) time.Duration {
	return c.runningTime + min(c.GetTickAge(now), maxTickInterval)
}

// GetTickAge returns the time since the last Tick.
func (c *Clock) GetTickAge(now time.Duration) time.Duration { return now - c.tickedAt }
