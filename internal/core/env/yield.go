package env

import "time"

const (
	// MaxYieldDuration outlasts the takeovers of a storm, and keeps a lasting overload from stopping repair.
	MaxYieldDuration = 5 * time.Second
	// Work that has yielded polls at a multiple of yieldAlignment within yieldPollInterval, so it resumes
	// in four batches and not in one.
	yieldPollInterval, yieldAlignment = time.Second, 250 * time.Millisecond
)

// ShouldYield reports whether work for which no client waits, and which was due at dueAt by Now, must stay
// behind the takeovers of an outage. That is so while queues delay the replies of other nodes.
func (e *Env) ShouldYield(dueAt time.Duration) bool {
	return e.HasOutage && e.ReplyMargin > 0 && e.Now() < dueAt+MaxYieldDuration
}

// RunAfterYielding runs event once ShouldYield is false, which may be during this call.
func (e *Env) RunAfterYielding(event func()) { e.yieldFrom(e.Now(), event) }

func (e *Env) yieldFrom(dueAt time.Duration, event func()) {
	if e.ShouldYield(dueAt) {
		pollAt := (e.Now() + yieldPollInterval).Truncate(yieldAlignment)
		e.AfterElapsed(min(pollAt, dueAt+MaxYieldDuration)-e.Now(), func() { e.yieldFrom(dueAt, event) })
		return
	}
	event()
}
