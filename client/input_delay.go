package client

import "time"

// inputDelayLifetime covers the interval between two calls of AddInputDelay.
const inputDelayLifetime = 3 * time.Second

// AddInputDelay says that a saturated link from the source has delayed the input during the last duration.
// Call it about once per second while that lasts. The input's lag then counts as a backlog, which changes
// no chunk's time, and not as a slow clock.
func (p *Publisher) AddInputDelay(duration time.Duration) {
	p.addBlockedDuration(duration)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.inputDelayedAt = time.Now()
}

func (p *Publisher) addBlockedDuration(duration time.Duration) {
	if p.spool != nil {
		p.spool.blockedDuration.Add(int64(duration))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.timeline.blockedDuration += duration
}
