package client

import (
	"cmp"
	"time"

	"github.com/covey-live/baton/client/internal/clock"
	"github.com/covey-live/baton/protocol"
)

// writeMark says that the bytes below end, back to the previous mark, were written at writtenAt, by clock.Read.
type writeMark struct {
	end       position
	writtenAt time.Time
}

func (p *Publisher) recordWrite(chunk protocol.Chunk) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	end, now := chunk.End(), clock.Read()
	p.recordNewInput(chunk.ChunkHeader)
	if p.planner != nil {
		p.planner.RecordWrite(chunk)
	}
	p.writtenPosition = end
	p.updateSendablePosition()
	if p.spool != nil {
		sendWakeup(p.diskRequests)
	}
	if !p.session.HasResumed { // waitForInput may wait.
		p.wakeWaiters()
	}
	if last := len(p.writeMarks) - 1; last >= 0 && now.Sub(p.writeMarks[last].writtenAt) < writeMarkInterval {
		p.writeMarks[last].end = end
	} else {
		p.writeMarks = append(p.writeMarks, writeMark{end, now})
	}
	p.announceWork()
}

func (p *Publisher) enforceTimeout() {
	getStallStart := func() time.Time {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return cmp.Or(p.stalledSince, time.Now())
	}
	defer watchTimeout(p.options.Timeout, getStallStart, func() {
		p.stop(newNoProgressError(p.options.Timeout, p.GetStatus().LastError))
	})()
	<-p.Done()
}

func (p *Publisher) countUnackedBytes() int64 {
	return int64(p.writtenPosition - p.session.AckedPosition)
}

func (p *Publisher) getUnackedDuration() time.Duration {
	if len(p.writeMarks) == 0 {
		return 0
	}
	return clock.MeasureAge(p.writeMarks[0].writtenAt)
}

func (p *Publisher) isBufferFull() bool {
	return p.countUnackedBytes() >= p.options.MaxBufferBytes || p.store.Disk != nil && p.store.CountMemoryBytes() >= p.maxMemoryBytes
}

func (p *Publisher) isBacklogFull() bool {
	if p.options.MaxBacklog == 0 {
		return false
	}
	byteCount, age := p.getLiveBacklog()
	return p.advisor.IsBacklogFull(byteCount, age, p.options.MaxBacklog)
}

func (p *Publisher) updateStall() {
	if p.status.IsConnected && p.countUnackedBytes() == 0 && !p.isEnding {
		p.stalledSince, p.status.LastError = time.Time{}, nil
	} else if p.stalledSince.IsZero() {
		p.stalledSince = time.Now()
	}
}

// recordPartialChunk counts byteCount bytes of the first unacked chunk as progress, unless a node had as many before.
func (p *Publisher) recordPartialChunk(byteCount int) {
	if received := p.session.AckedPosition + position(byteCount); byteCount > 0 && received > p.receivedPosition {
		p.receivedPosition, p.stalledSince = received, time.Now()
	}
}

// checkAck rejects an offset that would leave a gap or skip bytes.
func (p *Publisher) checkAck(committed protocol.Offset) error {
	if committed < p.session.AckedOffset {
		return protocol.Errorf(protocol.CodeDataLoss, "committed_offset=%d is below acked_offset=%d", committed, p.session.AckedOffset)
	}
	if written := p.session.AckedOffset + protocol.Offset(p.countUnackedBytes()); committed > written {
		return protocol.Errorf(protocol.CodeBadOffset, "committed_offset=%d is above written_offset=%d", committed, written)
	}
	return nil
}

// applyAck requires an offset above the acked one that passed checkAck.
func (p *Publisher) applyAck(committed protocol.Offset) {
	ackedBytes, livePosition := committed-p.session.AckedOffset, p.getLivePosition()
	p.session.AckedOffset = committed
	p.session.AckedPosition += ackedBytes
	p.status.AckedBytes += int64(ackedBytes)
	p.activeAt = time.Now()
	p.recordLiveProgress(livePosition)
	p.store.ReleaseChunks(p.session)
	sendWakeup(p.ackWakeups)
	for len(p.writeMarks) > 0 && p.writeMarks[0].end <= p.session.AckedPosition {
		p.writeMarks = p.writeMarks[1:]
	}
	p.recordProgress()
}

func (p *Publisher) recordProgress() {
	p.stalledSince, p.status.LastError = time.Time{}, nil
	p.updateStall()
	p.wakeWaiters()
}
