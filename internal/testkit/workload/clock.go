package workload

import (
	"context"
	"time"
)

// Clock converts between real time and the times of a plan. It is monotonic.
type Clock struct{ Start time.Time }

// NewClock returns the clock of a run that starts at the given wall-clock time.
func NewClock(start time.Time) Clock {
	now := time.Now()
	return Clock{now.Add(start.Sub(now))}
}

// Now returns the time since the start of the run.
func (c Clock) Now() time.Duration { return time.Since(c.Start) }

// SleepUntil returns at the given time or when ctx ends, with the error of ctx.
func (c Clock) SleepUntil(ctx context.Context, at time.Duration) error {
	select {
	case <-time.After(at - c.Now()):
	case <-ctx.Done():
	}
	return ctx.Err()
}
