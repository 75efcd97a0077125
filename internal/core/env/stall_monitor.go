package env

import (
	"time"

	"github.com/covey-live/baton/internal/core/stall"
)

// minPauseTickAge shows a pause that is long enough for other nodes to take this one for silent.
const minPauseTickAge = 3 * stall.TickInterval

// StallMonitor is a Scheduler whose timers count only the time for which the node runs. After a pause they
// do not precede the replies that wait in the sockets, and on a starved CPU all timeouts stretch with
// the node's own delay. Now still includes stalls.
type StallMonitor struct {
	Scheduler
	clock stall.Clock
	// pauseEndedAt and pauseDuration describe the latest pause, or what remains of the recovery from an earlier one.
	pauseEndedAt, pauseDuration time.Duration
}

// NewStallMonitor wraps scheduler, on which it runs one timer for the rest of the boot.
func NewStallMonitor(scheduler Scheduler) *StallMonitor {
	m := &StallMonitor{Scheduler: scheduler, clock: stall.NewClock(scheduler.Now())}
	scheduler.AfterFunc(stall.TickInterval, m.runTick)
	return m
}

func (m *StallMonitor) runTick() {
	m.updatePause()
	m.clock.Tick(m.Now())
	m.Scheduler.AfterFunc(stall.TickInterval, m.runTick)
}

func (m *StallMonitor) updatePause() {
	if now := m.Now(); m.clock.GetTickAge(now) >= minPauseTickAge {
		m.pauseEndedAt, m.pauseDuration = now, max(m.clock.GetTickAge(now), m.pauseEndedAt+m.pauseDuration-now)
	}
}

// GetRunningTime returns the time since the start of the boot, without stalls.
func (m *StallMonitor) GetRunningTime() time.Duration { return m.clock.GetRunningTime(m.Now()) }

// HasPausedWithin reports whether a pause ended less than window ago.
func (m *StallMonitor) HasPausedWithin(window time.Duration) bool {
	m.updatePause()
	return m.pauseDuration > 0 && m.Now() < m.pauseEndedAt+window
}

// IsRecovering reports that the node may still be reading what arrived during a pause. That takes as long
// as the pause, and at most limit.
func (m *StallMonitor) IsRecovering(limit time.Duration) bool {
	return m.HasPausedWithin(limit) && m.HasPausedWithin(m.pauseDuration)
}

// AfterTick is AfterFunc for a periodic task, which must keep its period on a slow node. It counts stalls.
func (m *StallMonitor) AfterTick(delay time.Duration, event func()) {
	m.Scheduler.AfterFunc(delay, event)
}

// AfterFunc implements Scheduler.
func (m *StallMonitor) AfterFunc(delay time.Duration, event func()) Timer {
	pending := &runningTimer{monitor: m, dueAt: m.GetRunningTime() + delay, event: event}
	pending.Timer = m.Scheduler.AfterFunc(delay, pending.fire)
	return pending
}

type runningTimer struct {
	Timer
	monitor *StallMonitor
	dueAt   time.Duration
	event   func()
}

func (t *runningTimer) fire() {
	if remaining := t.dueAt - t.monitor.GetRunningTime(); remaining > 0 {
		t.Timer = t.monitor.Scheduler.AfterFunc(remaining, t.fire)
		return
	}
	t.event()
}
