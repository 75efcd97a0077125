package client

import (
	"math"
	"sync"
	"time"
)

const (
	// maxAdaptedTimeout is the longest silence that an observed delay can justify.
	maxAdaptedTimeout = 10 * time.Second
	// timeoutHalfLife spans several keyframe intervals, so each keyframe finds the timeout that
	// the previous one required.
	timeoutHalfLife = 15 * time.Second
)

// failureTimeout is a decaying maximum of the timeouts that observed delays require. It outlives
// connections, because the delays belong to the access link. It is safe for concurrent use.
type failureTimeout struct {
	minimum time.Duration

	mutex  sync.Mutex
	peak   time.Duration
	peakAt time.Time
}

func (t *failureTimeout) getDuration(now time.Time) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return max(t.minimum, t.getDecayedPeak(now))
}

func (t *failureTimeout) raiseTo(required time.Duration, now time.Time) {
	if required <= t.minimum {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if required > t.getDecayedPeak(now) {
		t.peak, t.peakAt = min(required, maxAdaptedTimeout), now
	}
}

func (t *failureTimeout) getDecayedPeak(now time.Time) time.Duration {
	return time.Duration(float64(t.peak) * math.Exp2(-now.Sub(t.peakAt).Seconds()/timeoutHalfLife.Seconds()))
}
