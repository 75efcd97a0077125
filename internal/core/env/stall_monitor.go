package env

import (
	"slices"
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
	// pauses holds those that are longer than every later one, oldest first.
	pauses []pause
}

type pause struct{ endedAt, duration time.Duration }

// NewStallMonitor wraps scheduler, on which it runs one timer for the rest of the boot.
func NewStallMonitor(scheduler Scheduler) *StallMonitor {
	m := &StallMonitor{Scheduler: scheduler, clock: stall.NewClock(scheduler.Now())}
	scheduler.AfterFunc(stall.TickInterval, m.runTick)
	return m
}

func (m *StallMonitor) runTick() {
	m.recordPause()
	m.clock.Tick(m.Now())
	m.Scheduler.AfterFunc(stall.TickInterval, m.runTick)
}

func (m *StallMonitor) recordPause() {
	now := m.Now()
	latest := pause{endedAt: now, duration: m.clock.GetTickAge(now)}
	if latest.duration >= minPauseTickAge {
		m.pauses = append(slices.DeleteFunc(m.pauses, func(earlier pause) bool { return earlier.duration <= latest.duration }), latest)
		m.clock.Tick(now)
	}
}

// GetRunningTime returns the time since the start of the boot, without stalls.
func (m *StallMonitor) GetRunningTime() time.Duration { return m.clock.GetRunningTime(m.Now()) }

// GetLongestPause returns the longest pause that ended less than window ago, or 0.
func (m *StallMonitor) GetLongestPause(window time.Duration) time.Duration {
	m.recordPause()
	for _, recent := range m.pauses {
		if m.Now()-recent.endedAt < window {
			return recent.duration
		}
	}
	return 0
}

// IsRecovering reports that the node may still be reading what arrived during a pause. That takes as long
// as the pause, and at most limit.
func (m *StallMonitor) IsRecovering(limit time.Duration) bool {
	m.recordPause()
	return slices.ContainsFunc(m.pauses, func(recent pause) bool { return m.Now()-recent.endedAt < min(limit, recent.duration) })
}

// AfterElapsed is like AfterFunc, but counts stalls. It is for a periodic task, which must keep its
// period on a slow node, and for the expiry of what other nodes may have changed.
func (m *StallMonitor) AfterElapsed(delay time.Duration, event func()) Timer {
	return m.Scheduler.AfterFunc(delay, event)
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
