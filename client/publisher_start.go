package client

import (
	"errors"
	"time"
)

// successionTimeout is how long after its own previous session a Publisher may start one without a byte.
const successionTimeout = 10 * time.Second

// errNoInput ends an attempt that has only shown that a node accepts the Publisher's token.
var errNoInput = errors.New("the publisher has no input yet")

// needsSession is false while a Hello with a resume token could replace another publisher for nothing. A
// Publisher that has just finished the session of its spool directory keeps the stream, so that it can end it. It requires the mutex.
func (p *Publisher) needsSession() bool {
	return p.session.HasResumed || p.countUnackedBytes() > 0 || !p.options.isPredecessor && time.Since(p.sessionFinishedAt) < successionTimeout
}

// waitForInput follows errNoInput.
func (p *Publisher) waitForInput() error {
	p.connector.recordSuccess()
	p.mutex.Lock()
	p.current, p.status.LastError = nil, nil
	if !p.needsSession() {
		p.stalledSince = time.Time{}
	}
	p.mutex.Unlock()
	return p.waitUntil(p.ctx, func() bool { return p.needsSession() || p.isEnding }, nil)
}

// isEndedWithoutInput reports that End has nothing to end.
func (p *Publisher) isEndedWithoutInput() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isEnding && !p.needsSession()
}
