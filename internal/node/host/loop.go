// Package host runs the state machines of a node in real time.
package host

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

// Loop serializes the events of one node. It has no goroutine: an event runs on the goroutine
// that brings it, under a mutex, which saves a thread wake-up per event.
//
// Run, Stop and Await are for callers outside an event. Defer and the
// env.Scheduler methods AfterFunc and Post are for callers inside one.
type Loop struct {
	origin time.Time

	mutex     sync.Mutex
	posted    []func()
	deferred  []func()
	isStopped bool
}

// NewLoop returns a loop whose monotonic clock starts at 0.
func NewLoop() *Loop { return &Loop{origin: time.Now()} }

// Run runs event and everything that it posts. After Stop it does nothing.
func (l *Loop) Run(event func()) {
	l.mutex.Lock()
	defer exitOnPanic()
	if !l.isStopped {
		event()
		for index := 0; index < len(l.posted); index++ { //nolint:intrange // Posted events post more.
			l.posted[index]()
		}
		clear(l.posted)
		l.posted = l.posted[:0]
	}
	deferred := l.deferred
	l.deferred = nil
	l.mutex.Unlock()
	for _, task := range deferred {
		task()
	}
}

// Defer runs task, which must not block, on the goroutine of the current event once that has
// released the mutex. Unlike a new goroutine, it wakes no thread.
func (l *Loop) Defer(task func()) { l.deferred = append(l.deferred, task) }

// Stop discards all later events.
func (l *Loop) Stop() {
	l.Run(func() { l.isStopped = true })
}

// Await runs start as an event, and waits until it or a later event calls done, or ctx ends.
func Await[T any](ctx context.Context, loop *Loop, start func(done func(T, error))) (T, error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	loop.Run(func() { start(func(value T, err error) { results <- result{value, err} }) })
	select {
	case result := <-results:
		return result.value, result.err
	case <-ctx.Done():
		var zero T
		return zero, context.Cause(ctx)
	}
}

// Now implements env.Scheduler.
func (l *Loop) Now() time.Duration { return time.Since(l.origin) }

// WallTime implements env.Scheduler.
func (l *Loop) WallTime() time.Time { return time.Now().Round(0) }

// Post implements env.Scheduler.
func (l *Loop) Post(event func()) { l.posted = append(l.posted, event) }

// AfterFunc implements env.Scheduler.
func (l *Loop) AfterFunc(delay time.Duration, event func()) env.Timer {
	pending := &timer{event: event}
	pending.runtimeTimer = time.AfterFunc(delay, func() { l.Run(pending.fire) })
	return pending
}

// timer closes the race in which the runtime timer has fired but still waits for the mutex.
type timer struct {
	runtimeTimer *time.Timer
	event        func()
}

func (t *timer) fire() {
	if t.event != nil {
		t.event()
	}
}

func (t *timer) Stop() {
	t.event = nil
	t.runtimeTimer.Stop()
}

// exitOnPanic ends the process when an event violates an invariant. An event may run on a
// goroutine of net/http, which would recover and leave the state machines half updated.
func exitOnPanic() {
	cause := recover()
	if cause != nil {
		fmt.Fprintf(os.Stderr, "panic: %v\n\n%s", cause, debug.Stack())
		os.Exit(2)
	}
}
