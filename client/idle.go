package client

import (
	"time"

	"github.com/covey-live/baton/protocol"
)

// ExpectContinuousInput says that the input is media, so a pause of protocol.InputTimeout means that its
// source has stopped. The node then interrupts the broadcast, and resumes it at the next write. The
// Publisher stays connected.
func (p *Publisher) ExpectContinuousInput() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.hasContinuousInput {
		p.hasContinuousInput, p.activeAt = true, time.Now()
	}
}

// isIdle requires the mutex.
func (p *Publisher) isIdle() bool {
	return p.hasContinuousInput && p.countUnackedBytes() == 0 && time.Since(p.activeAt) >= protocol.InputTimeout
}
