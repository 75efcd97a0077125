package client

import "time"

const (
	// inputDelayLifetime covers the interval between two calls of AddInputDelay.
	inputDelayLifetime = 3 * time.Second
	// saturationTimeout is how soon after a stall of its link an agent calls AddInputDelay.
	saturationTimeout = 2 * time.Second
)

// AddInputDelay says that a saturated link from the source has delayed the input during the last duration.
// Call it about once per second while that lasts. The input's lag then counts as a backlog, which changes
// no chunk's time, and not as a slow clock.
func (p *Publisher) AddInputDelay(duration time.Duration) {
	p.addBlockedDuration(duration)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.inputDelayedAt = time.Now()
	p.timeline.withdrawPauses(readClock().Add(-inputDelayLifetime)) // A stalled link looks idle until it resumes.
}

// getConfirmedTimeline omits the pauses that AddInputDelay may yet withdraw. It requires the mutex.
func (p *Publisher) getConfirmedTimeline() *timeline {
	if !p.hasContinuousInput || !p.timeline.getLastMark().followsPause {
		return &p.timeline
	}
	confirmed := p.timeline
	confirmed.withdrawPauses(readClock().Add(-saturationTimeout))
	return &confirmed
}

func (p *Publisher) addBlockedDuration(duration time.Duration) {
	if p.spool != nil {
		p.spool.blockedDuration.Add(int64(duration))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.timeline.blockedDuration += duration
}
