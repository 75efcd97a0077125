package direct

import (
	"sync"
	"time"

	"github.com/covey-live/baton/internal/core/directinput"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxClockErrorPercent is by how much an encoder's clock may be slow without building a backlog.
	maxClockErrorPercent = 1
	// maxBacklogError is by how much a gap of dropped frames may exceed the estimated backlog.
	maxBacklogError = time.Second
)

// inputProgress follows the chunks of a session for probes, which run on other goroutines.
type inputProgress struct {
	mutex               sync.Mutex
	received, committed protocol.Offset
	// backlog rises with the wall time, and falls with the media time of the input.
	mediaTime, backlog time.Duration
	timestamp          time.Duration
	receivedAt         time.Time
}

func (p *inputProgress) addChunk(chunk protocol.ChunkHeader) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if !p.receivedAt.IsZero() {
		step, backlog := chunk.Timestamp-p.timestamp, p.backlog+now.Sub(p.receivedAt)*(100-maxClockErrorPercent)/100
		hasDroppedFrames := step > 0 && step <= backlog+maxBacklogError
		if chunk.Flags&protocol.FlagDiscontinuity == 0 || hasDroppedFrames {
			p.mediaTime, p.backlog = p.mediaTime+step, max(0, backlog-max(step, 0))
		}
	}
	p.received, p.timestamp, p.receivedAt = chunk.End(), chunk.Timestamp, now
}

func (p *inputProgress) recordCommit(committed protocol.Offset) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.committed = committed
}

func (p *inputProgress) buildReply() directinput.Reply {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return directinput.Reply{HasSession: true, Received: p.received, MediaTime: p.mediaTime, Backlog: p.backlog, Committed: p.committed}
}
