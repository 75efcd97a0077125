package media

import (
	"sync"
	"time"

	"github.com/covey-live/baton/internal/core/stall"
)

var stopwatchOrigin = time.Now()

// Stopwatch sums the intervals in which it runs, without stalls of this process. It advances only
// while its reader polls it, at stall.TickInterval. The zero value is stopped. It is safe for concurrent use.
type Stopwatch struct {
	mutex     sync.Mutex
	isRunning bool
	clock     stall.Clock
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
	interval := s.clock.Tick(time.Since(stopwatchOrigin))
	if s.isRunning {
		s.elapsed += interval
	}
}
