package client

import (
	"sync"
	"time"

	"github.com/covey-live/baton/internal/node/stall"
)

// timeoutPollInterval is short enough for a stall.Detector.
const timeoutPollInterval = 200 * time.Millisecond

// watchTimeout calls expire once this process has run for timeout since the time that getStart returns,
// unless stop is called first. A pause of the process does not count: replies may have arrived during it.
func watchTimeout(timeout time.Duration, getStart func() time.Time, expire func()) (stop func()) {
	var mutex sync.Mutex  // It guards the variables below.
	var timer *time.Timer // It is nil after stop.
	var stalls stall.Detector
	var elapsed time.Duration
	mutex.Lock()
	defer mutex.Unlock()
	stalls.MeasureInterval()
	timer = time.AfterFunc(min(timeout, timeoutPollInterval), func() {
		mutex.Lock()
		defer mutex.Unlock()
		if timer == nil {
			return
		}
		interval, _ := stalls.MeasureInterval()
		if elapsed = min(elapsed+interval, time.Since(getStart())); elapsed < timeout {
			timer.Reset(min(timeout-elapsed, timeoutPollInterval))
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
