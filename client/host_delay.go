package client

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minLateness is what a timer may wait on a host that has CPU time to spare.
	minLateness = 10 * time.Millisecond
	// A request and its answer pass wakeupsPerExchange run queues of this process, and wait in each as long as a timer does.
	wakeupsPerExchange = 8
	maxHostDelay       = 8 * time.Second
	hostDelayHalfLife  = time.Second
)

// hostDelay is shared, because all clients of a process wait in the same run queues, and a new one has measured nothing.
var hostDelay atomic.Pointer[decayingDelay]

// getHostDelay returns the time that a lack of CPU time in this process adds to every answer. It extends each timeout
// that causes a dial, because the dials of many clients would make the next answers later still.
func getHostDelay() time.Duration { return hostDelay.Load().getValue(time.Now()) }

type decayingDelay struct {
	peak   time.Duration
	peakAt time.Time
}

// getValue returns 0 for a nil d, and before peakAt.
func (d *decayingDelay) getValue(now time.Time) time.Duration {
	if d == nil || now.Before(d.peakAt) {
		return 0
	}
	return time.Duration(float64(d.peak) * math.Exp2(-float64(now.Sub(d.peakAt))/float64(hostDelayHalfLife)))
}

// latenessMeter takes the timers of one client. Its supervisor and a background dial use it concurrently.
type latenessMeter struct {
	mutex   sync.Mutex
	earlier decayingDelay
}

// recordTimer takes the value of a timer's channel, which is the time at which it was due. Only a repeated
// lateness raises hostDelay: after a single pause of the process, a failure must be noticed at once.
func (m *latenessMeter) recordTimer(dueAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	lateness := now.Sub(dueAt)
	repeated := min(lateness, m.earlier.getValue(dueAt))
	if delay := min(wakeupsPerExchange*(repeated-minLateness), maxHostDelay); delay > getHostDelay() {
		hostDelay.Store(&decayingDelay{delay, now})
	}
	if lateness > m.earlier.getValue(now) {
		m.earlier = decayingDelay{lateness, now}
	}
}

func (a *attempt) setHostDelay(delay time.Duration) {
	a.publisher.mutex.Lock()
	defer a.publisher.mutex.Unlock()
	a.scheduler.SetHostDelay(delay)
}
