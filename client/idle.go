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

// recordNewInput precedes the count of a chunk as unacked. It requires the mutex.
func (p *Publisher) recordNewInput(header protocol.ChunkHeader) {
	followsRestart := p.hasContinuousInput && p.isSpooledSessionIdle && p.countUnackedBytes() == 0
	if header.Flags&protocol.FlagDiscontinuity == 0 || !p.session.HasResumed || !p.isIdle() && !followsRestart {
		return
	}
	p.session.NewInputEnd = header.End()
	err := p.saveSession()
	if err != nil {
		p.stop(err)
	}
}

// isNextBroadcast reports whether err ended the stream exactly before a new input, which the Publisher
// may have accepted offline. After session_replaced, that must not displace a live publisher. It requires the mutex.
func (p *Publisher) isNextBroadcast(err error) bool {
	refusal := findNodeError(err)
	return refusal.Code == protocol.CodeStreamEnded && p.session.AckedPosition < p.session.NewInputEnd &&
		refusal.EndOffset != nil && *refusal.EndOffset == p.session.AckedOffset
}
