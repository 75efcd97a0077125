// Package host runs the state machines of a node in real time.
package host

import (
	"context"
	"fmt"
	"math"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/eventqueue"
	"github.com/covey-live/baton/internal/node/stack"
)

const (
	// maxSubmittedBytes is 20 ms of input at 3 Gbit/s.
	maxSubmittedBytes = 8 << 20
	// maxInputCount events take about 5 ms. The loop is one goroutine among the readers of thousands
	// of clients, and gets the CPU time that it needs only if they wait for it.
	maxInputCount = 256
	// maxCallerDuration is how long a caller runs the events of others, before it leaves them to a new goroutine.
	maxCallerDuration = 500 * time.Microsecond
)

// Loop serializes the events of one node. An event that finds it idle runs on the goroutine that brings it,
// which saves a thread wake-up. Any other enters an eventqueue.Queue, which the goroutine of the
// current event runs next: a busy loop never waits for the Go scheduler. See journal/event-queue.md.
//
// Run, RunNew, Submit, SubmitInput, Stop and Await are for callers outside an event. Defer and the
// env.Scheduler methods AfterFunc and Post are for callers inside one.
type Loop struct {
	origin time.Time

	// mutex is never held during an event.
	mutex sync.Mutex
	queue eventqueue.Queue[queuedEvent]
	// isRunning is set while a goroutine has the right to run events.
	isRunning bool
	// These are what remains of maxSubmittedBytes and maxInputCount.
	availableBytes, availableInputCount int

	// The rest belongs to that goroutine.
	posted    []func()
	deferred  []func()
	timers    timerSet
	isStopped bool
}

// queuedEvent has either a caller that waits for done, or holds cost units of *quota.
type queuedEvent struct {
	run      func()
	done     chan struct{}
	quota    *int
	cost     int
	queuedAt time.Duration
}

// NewLoop returns a loop whose monotonic clock starts at 0.
func NewLoop() *Loop {
	return &Loop{origin: time.Now(), availableBytes: maxSubmittedBytes, availableInputCount: maxInputCount}
}

// Run returns once event, which continues work in progress, and everything that it posts have run. They may
// run on another goroutine. After Stop it does nothing.
func (l *Loop) Run(event func()) { l.addEvent(eventqueue.PriorityInProgress, queuedEvent{run: event}) }

// RunNew is like Run for an event that starts an operation. It yields to work in progress.
func (l *Loop) RunNew(event func()) { l.addEvent(eventqueue.PriorityNew, queuedEvent{run: event}) }

// Submit is like Run, but waits for a busy loop only beyond maxSubmittedBytes. event retains byteCount bytes,
// and precedes the events of later calls, except those of RunNew and Await.
func (l *Loop) Submit(byteCount int, event func()) {
	l.addEvent(eventqueue.PriorityInProgress, queuedEvent{run: event, quota: &l.availableBytes, cost: env.QueueOverheadBytes + byteCount})
}

// SubmitInput is like Submit for a chunk of a client, and waits beyond maxInputCount.
func (l *Loop) SubmitInput(event func()) {
	l.addEvent(eventqueue.PriorityInProgress, queuedEvent{run: event, quota: &l.availableInputCount, cost: 1})
}

func (l *Loop) addEvent(priority eventqueue.Priority, event queuedEvent) {
	l.mutex.Lock()
	wasRunning := l.isRunning
	l.isRunning = true
	if !wasRunning && l.queue.Len() == 0 {
		l.mutex.Unlock()
		l.runEvent(event.run)
		l.runQueue(maxCallerDuration)
		return
	}
	if event.quota == nil || *event.quota < event.cost {
		event.done = make(chan struct{})
	} else {
		*event.quota -= event.cost
	}
	event.queuedAt = l.Now()
	l.queue.Push(priority, event)
	l.mutex.Unlock()
	if !wasRunning {
		l.runQueue(maxCallerDuration)
	}
	if event.done != nil {
		<-event.done
	}
}

// runQueue requires the right to run events, and gives it up. It runs them for at most maxDuration.
func (l *Loop) runQueue(maxDuration time.Duration) {
	for startedAt := time.Duration(0); ; {
		next, found := l.takeEvent()
		if !found {
			return
		}
		if now := l.Now(); startedAt == 0 {
			startedAt = now
		} else if now-startedAt > maxDuration {
			go func() {
				stack.Grow()
				l.runQueuedEvent(next)
				l.runQueue(math.MaxInt64)
			}()
			return
		}
		l.runQueuedEvent(next)
	}
}

// takeEvent first runs the deferred tasks, during which another caller may take over the queue.
// Unless it finds an event, it gives up the right to run them.
func (l *Loop) takeEvent() (next queuedEvent, found bool) {
	deferred := l.deferred
	l.deferred = nil
	l.mutex.Lock()
	l.isRunning = false
	if len(deferred) > 0 {
		l.mutex.Unlock()
		for _, task := range deferred {
			task()
		}
		l.mutex.Lock()
	}
	found = !l.isRunning && l.queue.Len() > 0
	if found {
		l.isRunning, next = true, l.queue.Pop()
		if next.done == nil {
			*next.quota += next.cost
		}
	}
	l.mutex.Unlock()
	return next, found
}

func (l *Loop) runQueuedEvent(event queuedEvent) {
	l.runEvent(event.run)
	if event.done != nil {
		close(event.done)
	}
}

func (l *Loop) runEvent(event func()) {
	defer exitOnPanic()
	if l.isStopped {
		return
	}
	event()
	for index := 0; index < len(l.posted); index++ { //nolint:intrange // Posted events post more.
		l.posted[index]()
	}
	clear(l.posted)
	l.posted = l.posted[:0]
}

// GetDelay returns for how long the oldest queued event of work in progress has waited, or 0.
func (l *Loop) GetDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if oldest, found := l.queue.Peek(eventqueue.PriorityInProgress); found {
		return l.Now() - oldest.queuedAt
	}
	return 0
}

// Defer runs task, which must not block, on the goroutine of the current event once other events
// can run. Unlike a new goroutine, it wakes no thread.
func (l *Loop) Defer(task func()) { l.deferred = append(l.deferred, task) }

// Stop discards all later events.
func (l *Loop) Stop() {
	l.Run(func() { l.isStopped = true })
}

// Await runs start as RunNew does, and waits until it or a later event calls done, or ctx ends.
func Await[T any](ctx context.Context, loop *Loop, start func(done func(T, error))) (T, error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	loop.RunNew(func() { start(func(value T, err error) { results <- result{value, err} }) })
	select {
	case result := <-results:
		return result.value, result.err
	case <-ctx.Done():
		var zero T
		return zero, context.Cause(ctx)
	}
}

// Now implements env.Scheduler. Any goroutine may call it.
func (l *Loop) Now() time.Duration { return time.Since(l.origin) }

// WallTime implements env.Scheduler. Any goroutine may call it.
func (l *Loop) WallTime() time.Time { return time.Now().Round(0) }

// Post implements env.Scheduler.
func (l *Loop) Post(event func()) { l.posted = append(l.posted, event) }

// exitOnPanic ends the process when an event violates an invariant. An event may run on a
// goroutine of net/http, which would recover and leave the state machines half updated.
func exitOnPanic() {
	cause := recover()
	if cause != nil {
		fmt.Fprintf(os.Stderr, "panic: %v\n\n%s", cause, debug.Stack())
		os.Exit(2)
	}
}
