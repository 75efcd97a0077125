package media

import (
	"sync"
	"time"
)

// maxStopwatchStep keeps a stall of this process from counting as a wait for the encoder.
const maxStopwatchStep = 100 * time.Millisecond

// Stopwatch sums the intervals in which it runs, but at most maxStopwatchStep between two calls, so
// its reader must poll it. The zero value is stopped. It is safe for concurrent use.
type Stopwatch struct {
	mutex     sync.Mutex
	isRunning bool
	updatedAt time.Time
	elapsed   time.Duration
}

// SetRunning starts or stops the stopwatch.
func (s *Stopwatch) SetRunning(isRunning bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateElapsed()
	s.isRunning = isRunning
}

// GetElapsed returns the sum, including the current interval.
func (s *Stopwatch) GetElapsed() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateElapsed()
	return s.elapsed
}

func (s *Stopwatch) updateElapsed() {
	now := time.Now()
	if s.isRunning {
		s.elapsed += min(now.Sub(s.updatedAt), maxStopwatchStep)
	}
	s.updatedAt = now
}
