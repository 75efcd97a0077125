package host

import (
	"container/heap"
	"math"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/node/stack"
)

// timerSet multiplexes the timers of a loop on one of the runtime, so any number of
// expired timers costs one goroutine and one entry of the queue.
type timerSet struct {
	pending      timerHeap
	runtimeTimer *time.Timer
	// While isArmed is set, a call of runTimers is queued, or follows at wakeAt.
	isArmed bool
	wakeAt  time.Duration
}

type timer struct {
	pending *timerHeap
	dueAt   time.Duration
	// event is nil unless the timer is in pending, at index.
	event func()
	index int
}

// AfterFunc implements env.Scheduler.
func (l *Loop) AfterFunc(delay time.Duration, event func()) env.Timer {
	now := l.Now()
	added := &timer{pending: &l.timers.pending, dueAt: now + min(max(delay, 0), math.MaxInt64-now), event: event}
	heap.Push(added.pending, added)
	l.armRuntimeTimer()
	return added
}

func (t *timer) Stop() {
	if t.event != nil {
		heap.Remove(t.pending, t.index)
		t.event = nil
	}
}

func (l *Loop) armRuntimeTimer() {
	set := &l.timers
	if len(set.pending) == 0 || set.isArmed && set.wakeAt <= set.pending[0].dueAt {
		return
	}
	set.isArmed, set.wakeAt = true, set.pending[0].dueAt
	if delay := set.wakeAt - l.Now(); set.runtimeTimer == nil {
		set.runtimeTimer = time.AfterFunc(delay, l.queueTimers)
	} else {
		set.runtimeTimer.Reset(delay)
	}
}

func (l *Loop) queueTimers() {
	stack.Grow()
	queuedAt := l.Now()
	l.Run(func() { l.runTimers(queuedAt) })
}

// runTimers leaves the timers that have expired since queuedAt, because their replies may be later in the queue.
func (l *Loop) runTimers(queuedAt time.Duration) {
	set := &l.timers
	for len(set.pending) > 0 && set.pending[0].dueAt <= queuedAt {
		event := set.pending[0].event
		set.pending[0].Stop()
		l.runEvent(event)
	}
	set.isArmed = false
	l.armRuntimeTimer()
}

// timerHeap implements heap.Interface, with the earliest timer first.
type timerHeap []*timer

func (h *timerHeap) Len() int { return len(*h) }

func (h *timerHeap) Less(i, j int) bool { return (*h)[i].dueAt < (*h)[j].dueAt }

func (h *timerHeap) Swap(i, j int) {
	timers := *h
	timers[i], timers[j] = timers[j], timers[i]
	timers[i].index, timers[j].index = i, j
}

func (h *timerHeap) Push(value any) {
	added := value.(*timer)
	added.index, *h = len(*h), append(*h, added)
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return last
}
