package client

import (
	"errors"
	"time"

	"github.com/covey-live/baton/protocol"
)

// idlePollInterval is the resolution of Config.InputTimeout.
const idlePollInterval = 500 * time.Millisecond

// errIdle ends an attempt at Config.InputTimeout. It is not a failure.
var errIdle = errors.New("the input is idle")

// enforceInputTimeout counts polls, so a pause of the process is not taken for one of its input.
func (a *attempt) enforceInputTimeout() {
	p := a.publisher
	var idleDuration time.Duration
	var previousPosition position
	for sleepFor(a.ctx, idlePollInterval) == nil {
		p.mutex.Lock()
		if idleDuration += idlePollInterval; !a.isResumed || p.hasWork() || p.writtenPosition == 0 || p.writtenPosition != previousPosition {
			idleDuration, previousPosition = 0, p.writtenPosition
		}
		if idleDuration >= p.config.InputTimeout {
			a.fail(errIdle)
		}
		p.mutex.Unlock()
	}
}

// waitForInput returns at the next write or End. The attempt that ended with errIdle stays
// current until then, to receive the wakeup of announceWork.
func (p *Publisher) waitForInput() error {
	for {
		p.mutex.Lock()
		wakeups, hasWork := p.current.wakeups, p.hasWork()
		if p.status.IsConnected = false; hasWork {
			p.current, p.hasNewInput = nil, p.isDiscontinuityPending()
		} else {
			p.stalledSince = time.Time{}
		}
		p.mutex.Unlock()
		if hasWork {
			return p.Err()
		}
		select {
		case <-wakeups:
		case <-p.Done():
			return p.Err()
		}
	}
}

// hasWork reports whether the Publisher needs an answer from a node. It requires the mutex.
func (p *Publisher) hasWork() bool { return p.countUnackedBytes() > 0 || p.isEnding }

// isDiscontinuityPending reports whether the first unacked chunk has FlagDiscontinuity. It requires the mutex.
func (p *Publisher) isDiscontinuityPending() bool {
	if p.countUnackedBytes() == 0 {
		return false
	}
	chunk, err := p.store.readChunk(p.session.AckedPosition) // The next attempt reports an error.
	return err == nil && chunk.Flags&protocol.FlagDiscontinuity != 0
}
