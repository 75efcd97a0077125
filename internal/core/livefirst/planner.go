// Package livefirst decides what a live-first publisher sends next: its newest chunks to the live log, and
// its backlog to the stream with the rate that remains. It does no I/O. journal/live-first.md has the
// measurements behind the rules.
//
// Positions count the bytes written to the publisher. Times, including the Time of a chunk in milliseconds,
// are readings of its write clock.
//
// Invariants:
//   - An attempt names every chunk of the stream once and in order, with its payload or as a copy.
//   - It asks for a copy only of a range that a node has reported as committed in the live log.
//   - A range that does not continue the live log starts at a keyframe.
package livefirst

import (
	"cmp"
	"slices"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// A backlog is overtaken if it would take maxClearDuration to clear, and the latest keyframe is at
	// least minSkipDuration newer than its first chunk.
	maxClearDuration, minSkipDuration = 3 * time.Second, time.Second
	// maxKeyframeAge is the age beyond which the next keyframe is the better start.
	maxKeyframeAge = 800 * time.Millisecond
	// The delay after a failure of the live log doubles until that log commits again. The node discards what a failed start has sent.
	minFailureDelay, maxFailureDelay = 2 * time.Second, time.Minute
	// maxCopyBytes are named by one command, and maxUnackedCopyBytes by all.
	maxCopyBytes, maxUnackedCopyBytes = 256 << 10, 4 << 20
	// maxHandoverBytes still wait for their copy when the live log stops. The next chunk waits behind them.
	maxHandoverBytes = 512 << 10
)

// Buffer is the state of the publisher.
type Buffer struct {
	// AckedPosition is at AckedOffset of the stream. The chunks below SendablePosition may be sent.
	AckedPosition, AckedOffset, SendablePosition protocol.Offset
	// IsComplete is set once no chunk follows SendablePosition. Nothing then follows the last chunk, as EndAt requires.
	IsComplete bool
	// MaxBytes is the amount of unacked bytes at which writes block.
	MaxBytes int64
	// ReadChunk returns the unacked chunk at a position, which is its Offset.
	ReadChunk func(position protocol.Offset) (protocol.Chunk, error)
}

func (b Buffer) convertToOffset(position protocol.Offset) protocol.Offset {
	return position - b.AckedPosition + b.AckedOffset
}

// convertToPosition returns AckedPosition for an offset that is acked.
func (b Buffer) convertToPosition(offset protocol.Offset) protocol.Offset {
	return max(offset, b.AckedOffset) - b.AckedOffset + b.AckedPosition
}

// Planner follows one publisher.
type Planner struct {
	input input
	// ranges are committed in the live log, ascending and disjoint. liveEnd is the end of that log.
	ranges  []protocol.OffsetRange
	liveEnd protocol.Offset
	// Ranges below untrustedEnd have failed to copy.
	untrustedEnd protocol.Offset
	// isAhead is set while the newest chunks belong in the live log, from the keyframe at aheadStart on.
	isAhead               bool
	aheadStart            protocol.Offset
	retryAt, failureDelay time.Duration
	// needsList is set if an earlier process may have written the live log.
	needsList bool
	attempt
}

// attempt is the part of a Planner that each connection to an owner starts anew.
type attempt struct {
	number                 uint32
	isResumed, isLiveFirst bool
	// isDivided is set by the first command, which is at dividedAt. nextOffset is then that of the next chunk in the attempt.
	isDivided             bool
	dividedAt, nextOffset protocol.Offset
	// streamNext is the position of the next chunk of the stream, and head that chunk if its Length is not 0.
	streamNext protocol.Offset
	head       protocol.Chunk
	// copyEnds has the end of each unacked chunk that a command has named.
	copyEnds []protocol.Offset
	// The latest of startCount starts has sent from liveStart to liveNext. isSending lasts until its stop or failure.
	startCount          uint32
	liveStart, liveNext protocol.Offset
	isSending           bool
	window              window
}

// NewPlanner takes whether the session has unacked chunks of an earlier process.
func NewPlanner(isRecovered bool) *Planner { return &Planner{needsList: isRecovered} }

// RecordWrite takes each chunk as it is written.
func (p *Planner) RecordWrite(chunk protocol.Chunk) {
	p.input.addChunk(chunk)
	keepFrom := p.input.keyframe.Offset
	if p.isAhead {
		keepFrom = min(keepFrom, p.GetLivePosition())
	} else if p.input.keyframe.Length == 0 {
		keepFrom = chunk.End()
	}
	p.input.dropChunksBelow(keepFrom)
}

// ResetSession follows the end of a session whose unacked chunks go to the next.
func (p *Planner) ResetSession() { *p = Planner{input: p.input, attempt: p.attempt} }

// StartAttempt precedes the first TakeChunk of the attempt with the given number.
func (p *Planner) StartAttempt(now time.Duration, number uint32) {
	p.attempt = attempt{number: number, window: window{receivedAt: now, delivery: rateMeter{bytesPerSecond: p.input.rate.bytesPerSecond}}}
}

// HandleResume takes protocol.Resume.IsLiveFirst.
func (p *Planner) HandleResume(isLiveFirst bool) {
	p.isResumed, p.isLiveFirst, p.isAhead = true, isLiveFirst, p.isAhead && isLiveFirst
	p.window.discardSamples()
}

// HandleReceipt takes the number of bytes from TakeChunk that the node has not received, and the link's round trip without a queue.
func (p *Planner) HandleReceipt(now time.Duration, pendingBytes int64, roundTrip time.Duration) {
	p.window.recordReceipt(now, pendingBytes, roundTrip)
}

// ConvertCommitted returns the offset of the stream that the CommittedOffset of a Receipt acks.
func (p *Planner) ConvertCommitted(committed protocol.Offset) protocol.Offset {
	if p.isDivided { // V3: later bytes of the attempt may be committed only in the live log
		return min(committed, p.dividedAt)
	}
	return committed
}

// HandleStatus takes the statuses of the attempt, in any order. The caller applies the ack.
func (p *Planner) HandleStatus(now time.Duration, status *protocol.LiveStatus, buffer Buffer) {
	liveEnd := buffer.convertToPosition(status.LiveOffset)
	if liveEnd > max(p.liveEnd, buffer.AckedPosition) {
		p.failureDelay = 0
	}
	p.liveEnd = max(p.liveEnd, liveEnd)
	for _, reported := range status.Ranges {
		added := protocol.OffsetRange{Start: max(buffer.convertToPosition(reported.Start), p.untrustedEnd), End: buffer.convertToPosition(reported.End)}
		if added.Start < added.End {
			p.ranges = mergeRange(p.ranges, added)
		}
	}
	if status.FailedStart == p.startCount && (p.isSending || p.liveStart != p.liveNext) {
		p.failureDelay = min(max(2*p.failureDelay, minFailureDelay), maxFailureDelay)
		p.isSending, p.liveNext, p.retryAt = false, p.liveStart, now+p.failureDelay
	}
}

func mergeRange(ranges []protocol.OffsetRange, added protocol.OffsetRange) []protocol.OffsetRange {
	ranges = slices.DeleteFunc(ranges, func(listed protocol.OffsetRange) bool {
		isJoined := listed.Start <= added.End && added.Start <= listed.End
		if isJoined {
			added = protocol.OffsetRange{Start: min(listed.Start, added.Start), End: max(listed.End, added.End)}
		}
		return isJoined
	})
	index, _ := slices.BinarySearchFunc(ranges, added, func(a, b protocol.OffsetRange) int { return cmp.Compare(a.Start, b.Start) })
	return slices.Insert(ranges, index, added)
}

// HandleCopyFailure follows protocol.CodeCopyFailed. The oldest range then crosses the uplink again.
func (p *Planner) HandleCopyFailure(ackedPosition protocol.Offset) {
	p.dropAckedRanges(ackedPosition)
	if len(p.ranges) > 0 {
		p.untrustedEnd, p.ranges = p.ranges[0].End, p.ranges[1:]
	}
}

func (p *Planner) dropAckedRanges(ackedPosition protocol.Offset) {
	for len(p.ranges) > 0 && p.ranges[0].End <= ackedPosition {
		p.ranges = p.ranges[1:]
	}
	for len(p.copyEnds) > 0 && p.copyEnds[0] <= ackedPosition {
		p.copyEnds = p.copyEnds[1:]
	}
}

// GetLivePosition returns the first position that live readers still lack, or 0 if they follow the stream's own log.
func (p *Planner) GetLivePosition() protocol.Offset {
	if !p.isAhead {
		return 0
	}
	return max(p.aheadStart, p.liveEnd)
}

// GetStreamPosition returns the end of the chunks that the attempt has named for the stream.
func (p *Planner) GetStreamPosition() protocol.Offset { return p.streamNext }

// GetNextOffset returns the offset of the attempt's next chunk, or of its EndAt.
func (p *Planner) GetNextOffset(buffer Buffer) protocol.Offset {
	if p.isDivided {
		return p.nextOffset
	}
	return buffer.convertToOffset(max(p.streamNext, buffer.AckedPosition))
}

// TakeChunk returns the next chunk to send, or one with the Length 0. An error is that of buffer.ReadChunk at GetStreamPosition.
func (p *Planner) TakeChunk(now time.Duration, buffer Buffer) (protocol.Chunk, error) {
	p.dropAckedRanges(buffer.AckedPosition)
	if p.streamNext < buffer.AckedPosition {
		p.streamNext, p.head = buffer.AckedPosition, protocol.Chunk{}
	}
	if buffer.IsComplete && p.streamNext == buffer.SendablePosition {
		return protocol.Chunk{}, nil
	}
	offset := p.GetNextOffset(buffer)
	chunk, err := p.chooseChunk(now, buffer)
	if chunk.Length == 0 {
		return chunk, err
	}
	if !p.isDivided && chunk.Flags&protocol.LiveFirstFlags != 0 {
		p.isDivided, p.dividedAt = true, offset
	}
	chunk.Offset = offset
	p.nextOffset = chunk.End()
	p.window.recordSend(now, int(chunk.Length))
	return chunk, nil
}

func (p *Planner) chooseChunk(now time.Duration, buffer Buffer) (protocol.Chunk, error) {
	err := p.readHead(buffer)
	if p.isLiveFirst {
		if command := p.chooseCommand(now, buffer); command.Kind != 0 {
			return command.EncodeChunk(0), nil
		}
	}
	if next, found := p.input.findChunk(p.liveNext); p.isSending && found && p.liveNext < buffer.SendablePosition {
		if !p.hasCapacityFor(now, next.ChunkHeader) {
			return protocol.Chunk{}, nil
		}
		p.liveNext = next.End()
		return p.prepareChunk(next, protocol.FlagLive, buffer), nil
	}
	if p.head.Length == 0 || !p.canSendHead(now, buffer) {
		return protocol.Chunk{}, err
	}
	if !p.isDivided {
		return p.prepareChunk(p.takeHead(), 0, buffer), nil
	}
	return p.prepareChunk(p.takeHead(), protocol.FlagBacklog, buffer), nil
}

func (p *Planner) readHead(buffer Buffer) (err error) {
	if p.head.Length == 0 && p.streamNext < buffer.SendablePosition {
		p.head, err = buffer.ReadChunk(p.streamNext)
	}
	return err
}

func (p *Planner) takeHead() protocol.Chunk {
	head := p.head
	p.streamNext, p.head = head.End(), protocol.Chunk{}
	return head
}

// prepareChunk returns chunk as the attempt carries it, except for its Offset.
func (p *Planner) prepareChunk(chunk protocol.Chunk, flag protocol.ChunkFlags, buffer Buffer) protocol.Chunk {
	chunk.Offset, chunk.Attempt, chunk.Flags = buffer.convertToOffset(chunk.Offset), p.number, chunk.Flags&^protocol.LiveFirstFlags
	chunk.SetWriteClock(uint64(chunk.Time))
	if flag != 0 {
		chunk.SetStreamOffset(flag, chunk.Offset)
	}
	return chunk
}

// isFresh reports that nothing would overtake the chunk.
func isFresh(now time.Duration, header protocol.ChunkHeader) bool {
	return now-getWriteTime(header) < minSkipDuration
}

func (p *Planner) hasCapacityFor(now time.Duration, header protocol.ChunkHeader) bool {
	if isFresh(now, header) {
		return p.window.hasCapacityForFreshChunk(now, &p.input.rate)
	}
	return p.window.hasCapacity(&p.input.rate)
}

func (p *Planner) isHeadCopied() bool {
	return slices.ContainsFunc(p.ranges, func(listed protocol.OffsetRange) bool {
		return listed.Start <= p.streamNext && p.streamNext < listed.End
	})
}

// canSendHead reports whether the payload of head should cross the uplink now.
func (p *Planner) canSendHead(now time.Duration, buffer Buffer) bool {
	isAwaitingCommit := p.streamNext >= max(p.liveStart, p.liveEnd) && (p.streamNext < p.liveNext || p.isSending)
	switch {
	case p.isResumed && !p.isLiveFirst:
		return true
	case p.isHeadCopied() || isAwaitingCommit:
		return false
	case len(p.copyEnds) > 0 && p.streamNext-buffer.AckedPosition > maxUnackedCopyBytes:
		return false
	case p.isAhead:
		return !p.window.isHoldingBacklog() && p.window.hasCapacity(&p.input.rate)
	case !p.mayOvertake(buffer):
		return true
	default:
		return p.hasCapacityFor(now, p.head.ChunkHeader) && (!p.window.isHoldingBacklog() || isFresh(now, p.head.ChunkHeader))
	}
}

// chooseCommand returns the zero value if none is due.
func (p *Planner) chooseCommand(now time.Duration, buffer Buffer) protocol.LiveCommand {
	p.isAhead = p.isAhead && !p.shouldStop(now, buffer)
	switch {
	case p.isSending && !p.isAhead:
		p.isSending = false
		return protocol.LiveCommand{Kind: protocol.LiveStop}
	case p.shouldOvertake(now, buffer):
		p.isAhead, p.aheadStart = true, p.input.keyframe.Offset
		return p.startSending(p.aheadStart, buffer)
	case p.isAhead && !p.isSending && now >= p.retryAt:
		return p.startSending(p.GetLivePosition(), buffer)
	case p.needsList:
		p.needsList = false
		return protocol.LiveCommand{Kind: protocol.LiveList}
	default:
		return p.takeCopies(buffer)
	}
}

func (p *Planner) startSending(position protocol.Offset, buffer Buffer) protocol.LiveCommand {
	p.startCount++
	p.isSending, p.liveStart, p.liveNext = true, position, position
	return protocol.LiveCommand{Kind: protocol.LiveStart, Offset: buffer.convertToOffset(position)}
}

// shouldStop reports that the stream has caught up, or that it needs the whole uplink. The publisher keeps
// what the live log has, and a full buffer would block its input.
func (p *Planner) shouldStop(now time.Duration, buffer Buffer) bool {
	position := p.GetLivePosition()
	hasCaughtUp := p.streamNext >= position && (!p.isSending || p.streamNext-buffer.AckedPosition <= max(maxHandoverBytes, protocol.Offset(p.input.rate.countBytes(p.window.getBaseDelay()+time.Second))))
	if p.isSending {
		position = p.liveNext
	}
	next, isHeld := p.input.findChunk(position)
	isLateForGood := isHeld && now-getWriteTime(next.ChunkHeader) > maxClearDuration && !p.mayOvertake(buffer)
	return hasCaughtUp || isLateForGood || !isHeld && position != p.input.end || p.countUnackedBytes(buffer) > buffer.MaxBytes/4*3
}

func (p *Planner) countUnackedBytes(buffer Buffer) int64 {
	return int64(max(p.input.end, buffer.AckedPosition) - buffer.AckedPosition)
}

// mayOvertake is false where a short queue would only cost throughput.
func (p *Planner) mayOvertake(buffer Buffer) bool {
	return len(p.ranges) < protocol.MaxLiveRanges-1 && p.countUnackedBytes(buffer) < buffer.MaxBytes/2
}

// shouldOvertake decides only while the link delivers, because a keyframe would age behind an outage.
func (p *Planner) shouldOvertake(now time.Duration, buffer Buffer) bool {
	keyframe, first := p.input.keyframe, p.head
	if p.isAhead {
		first, _ = p.input.findChunk(max(p.liveNext, p.GetLivePosition()))
	}
	_, isHeld := p.input.findChunk(keyframe.Offset)
	isKeyframeRecent := now-getWriteTime(keyframe) < maxKeyframeAge || now-p.input.writtenAt > minSkipDuration // A blocked input has no next one.
	switch {
	case first.Length == 0 || keyframe.Length == 0 || !isHeld || !isKeyframeRecent || keyframe.Offset >= buffer.SendablePosition || keyframe.Offset <= max(first.Offset, p.liveEnd):
		return false
	case now < p.retryAt || !p.mayOvertake(buffer) || getWriteTime(keyframe)-getWriteTime(first.ChunkHeader) < minSkipDuration:
		return false
	case !p.window.hasRecentReceipt(now) || !p.window.hasCapacity(&p.input.rate):
		return false
	case !p.window.delivery.isMeasured():
		return p.isAhead || p.isHeadCopied()
	default:
		return int64(p.input.end-first.Offset) > p.window.delivery.countBytes(maxClearDuration)-p.input.rate.countBytes(maxClearDuration)
	}
}

// takeCopies leaves a failed read to the next readHead.
func (p *Planner) takeCopies(buffer Buffer) (command protocol.LiveCommand) {
	for start := p.streamNext; p.head.Length > 0 && p.isHeadCopied() && p.streamNext-start < maxCopyBytes; _ = p.readHead(buffer) {
		if len(p.copyEnds) == protocol.MaxPendingCopies || start-buffer.AckedPosition > maxUnackedCopyBytes {
			break
		}
		command.Kind, command.Headers = protocol.LiveCopy, append(command.Headers, p.prepareChunk(p.takeHead(), 0, buffer).ChunkHeader)
		p.copyEnds = append(p.copyEnds, p.streamNext)
	}
	return command
}
