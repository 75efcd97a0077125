// Package stall detects that this process did not run, as during SIGSTOP or a VM migration. Such
// time must not count as the silence of a peer or an encoder. See journal/stalls.md.
package stall

import "time"

// Threshold is more than twice the longest interval of a caller, the heartbeat timer's 250 ms.
const Threshold = 600 * time.Millisecond

// Detector takes a long interval between two calls of MeasureInterval for a stall, so its owner
// must call that regularly. The zero value is ready for use. It is not safe for concurrent use.
type Detector struct{ lastCallAt time.Time }

// MeasureInterval returns the time since the previous call, or 0 if that was a stall.
func (d *Detector) MeasureInterval() (interval time.Duration, isStall bool) {
	now := time.Now()
	if !d.lastCallAt.IsZero() {
		interval = now.Sub(d.lastCallAt)
	}
	if d.lastCallAt = now; interval >= Threshold {
		return 0, true
	}
	return interval, false
}
