package client

import (
	"errors"
	"sort"
	"time"

	"github.com/covey-live/baton/client/internal/clock"
	"github.com/covey-live/baton/internal/core/livefirst"
	"github.com/covey-live/baton/protocol"
)

// handleLiveStatus requires receiveMutex.
func (a *attempt) handleLiveStatus(status *protocol.LiveStatus) error {
	p := a.publisher
	if p.planner == nil {
		return protocol.Errorf(protocol.CodeMalformedFrame, "the node sent LiveStatus to a publisher without live_first")
	}
	p.mutex.Lock()
	previous := p.getLivePosition()
	p.planner.HandleStatus(p.readWriteClock(), status, p.getBuffer())
	p.recordLiveProgress(previous)
	committed := max(status.CommittedOffset, p.session.AckedOffset)
	p.mutex.Unlock()
	defer a.wakeSender()
	return a.handleAck(committed)
}

// The remaining methods require the publisher's mutex.

// loadLiveFirstChunk is loadNextChunk for PublisherOptions.LiveFirst.
func (a *attempt) loadLiveFirstChunk() (*protocol.ChunkHeader, error) {
	p, buffer := a.publisher, a.publisher.getBuffer()
	if !a.canSend() || !a.scheduler.HasCapacity(p.planner.GetNextOffset(buffer)) {
		return nil, nil
	}
	chunk, err := p.planner.TakeChunk(p.readWriteClock(), buffer)
	a.sentPosition = p.planner.GetStreamPosition()
	if chunk.Length == 0 {
		return nil, a.filterReadError(err)
	}
	a.scheduler.AddChunk(a.getElapsed(), chunk)
	return &chunk.ChunkHeader, nil
}

// filterReadError ignores a damaged chunk at sentPosition while the node may have it, or earlier ones are still to be acked.
func (a *attempt) filterReadError(err error) error {
	if errors.Is(err, ErrSpoolDamaged) && (!a.isResumed || a.sentPosition > a.publisher.session.AckedPosition) {
		return nil
	}
	return err
}

// applyLiveReceipt follows the scheduler's HandleReceipt, and returns the offset of the stream that receipt acks.
func (a *attempt) applyLiveReceipt(receipt *protocol.Receipt) protocol.Offset {
	p := a.publisher
	if p.planner == nil {
		return receipt.CommittedOffset
	}
	p.planner.HandleReceipt(p.readWriteClock(), a.scheduler.CountUnreceivedBytes(), a.scheduler.GetBaseRoundTrip(a.getElapsed()))
	return p.planner.ConvertCommitted(receipt.CommittedOffset)
}

func (p *Publisher) readWriteClock() time.Duration {
	return clock.Read().Sub(p.clock.ConvertMilliseconds(0))
}

func (p *Publisher) getBuffer() livefirst.Buffer {
	buffer := livefirst.Buffer{
		AckedPosition: p.session.AckedPosition, AckedOffset: p.session.AckedOffset, SendablePosition: p.sendablePosition,
		IsComplete: p.isEnding && p.sendablePosition == p.writtenPosition, MaxBytes: p.options.MaxBufferBytes, ReadChunk: p.store.ReadChunk,
	}
	if p.status.DiskError != nil {
		buffer.MaxBytes = min(buffer.MaxBytes, p.countUnackedBytes()+p.maxMemoryBytes-p.store.CountMemoryBytes())
	}
	return buffer
}

// getLivePosition returns the first position that a live reader still waits for. It waits for nothing that an earlier process wrote.
func (p *Publisher) getLivePosition() position {
	if p.planner == nil {
		return p.session.AckedPosition
	}
	return min(max(p.session.AckedPosition, p.recoveredPosition, p.planner.GetLivePosition()), p.writtenPosition)
}

// getLiveBacklog returns the bytes from getLivePosition on, and the age of the first.
func (p *Publisher) getLiveBacklog() (byteCount int64, age time.Duration) {
	start := p.getLivePosition()
	return int64(p.writtenPosition - start), p.measureAgeAt(start)
}

func (p *Publisher) measureAgeAt(start position) time.Duration {
	index := sort.Search(len(p.writeMarks), func(index int) bool { return p.writeMarks[index].end > start })
	if index == len(p.writeMarks) {
		return 0
	}
	return clock.MeasureAge(p.writeMarks[index].writtenAt)
}

// recordLiveProgress follows a commit in either log, before which getLivePosition was previous. It precedes
// the removal of the acked write marks.
func (p *Publisher) recordLiveProgress(previous position) {
	if current := p.getLivePosition(); current > previous {
		p.advisor.RecordAck(p.readWriteClock(), int64(current-previous), p.measureAgeAt(previous))
		p.recordProgress()
	}
}
