package client

import (
	"sync"
	"time"

	"github.com/covey-live/baton/internal/core/stall"
)

// watchTimeout calls expire once this process has run for timeout since the time that getStart returns,
// unless stop is called first. A pause of the process does not count: replies may have arrived during it.
func watchTimeout(timeout time.Duration, getStart func() time.Time, expire func()) (stop func()) {
	var mutex sync.Mutex  // It guards the variables below.
	var timer *time.Timer // It is nil after stop.
	var clock stall.Clock
	var elapsed time.Duration
	mutex.Lock()
	defer mutex.Unlock()
	startedAt := time.Now()
	timer = time.AfterFunc(min(timeout, stall.TickInterval), func() {
		mutex.Lock()
		defer mutex.Unlock()
		if timer == nil {
			return
		}
		elapsed = min(elapsed+clock.Tick(time.Since(startedAt)), time.Since(getStart()))
		if elapsed < timeout {
			timer.Reset(min(timeout-elapsed, stall.TickInterval))
		} else {
			expire()
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		if timer != nil {
			timer.Stop()
			timer = nil
		}
	}
}
