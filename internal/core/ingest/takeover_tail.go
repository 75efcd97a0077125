package ingest

import (
	"errors"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/protocol"
)

// tailFallback says what a takeover does if no write quorum can take the tail (S4). Trims and
// deletions must not need one, because they are what frees full disks.
type tailFallback uint8

const (
	failTakeover tailFallback = iota
	// leaveSegmentOpen leaves the tail to a later takeover.
	leaveSegmentOpen
	// discardTail seals the segment at its end. The same record must trim it.
	discardTail
)

// awaitsTailCopy reports a record that leaveSegmentOpen, writeBackRecord or the fence of a blocked live log produced: the writer of
// its open segment can no longer change it.
func awaitsTailCopy(latest record.Record) bool {
	return latest.Open != nil && latest.Open.ID.Epoch < latest.Revision.Epoch
}

// tailCopy is the new segment that receives a recovered tail, page by page (S4).
//
// A later epoch of the same takeover may still list it. If that epoch's Prepare finds the same open
// segment, no record has been or will be chosen that abandons the copy, so no node has deleted it (S7).
type tailCopy struct {
	segment record.Descriptor
	// flags counts the chunks below written.
	written, durable protocol.Offset
	flags            record.FlagCounts
	// first and last are those of the chunks below written.
	first, last record.ChunkTime
	// hasFullDisks is set if no write quorum reported free space.
	hasFullDisks bool
}

// hasLargeTailCopy includes a copy whose first page is in flight.
func (t *takeover) hasLargeTailCopy() bool {
	return t.recovered.HasLargeTail() && (t.tailCopy != nil || t.state == stateReadTail && t.recovery != nil && !t.recovery.IsTailBusy())
}

func (t *takeover) discardTailCopy() {
	t.closeWriter()
	t.tailCopy = nil
}

// planTailCopy returns the state that follows the recovery. It discards a copy that does not fit
// the recovered tail, or that is incomplete and closed.
func (t *takeover) planTailCopy() takeoverState {
	if c, end := t.tailCopy, t.recovered.End; c != nil && c.segment.Start == t.recovered.Cut && c.written <= end && (t.writer != nil || c.durable == end) {
		return stateWriteTail
	}
	t.discardTailCopy()
	if t.recovered.HasTail() {
		return stateReadTail
	}
	return statePropose
}

// onReadTail reads the next page of the tail, and writes it.
func (t *takeover) onReadTail() {
	isStale, from := t.newStalenessCheck(), t.recovered.Cut
	if t.tailCopy != nil {
		from = t.tailCopy.written
	}
	t.offerEarlyData()
	t.recovery.ReadTail(from, func(page []protocol.Chunk, err error) {
		switch {
		case isStale():
		case errors.Is(err, segment.ErrSuperseded):
			t.retryAfterSupersededSegment()
		case errors.Is(err, segment.ErrTailSlow) && t.tailCopy == nil:
			t.restartQuorumTimer()
			t.enterState(stateRecoverLog)
		case err != nil: // A tailCopy has taken this epoch's segment ID, so any other segment needs a new epoch.
			t.restartQuorumTimer()
			t.retry(0, statePrepare)
		case t.tailCopy != nil || t.openTailCopy():
			t.writePage(page)
			t.enterState(stateWriteTail)
		default:
			t.continueWithoutTailCopy()
		}
	})
}

// setEarlyData takes all that the encoder has sent since its Hello.
func (t *takeover) setEarlyData(chunks []protocol.Chunk) {
	t.earlyData = chunks
	if t.state == stateReadTail {
		t.offerEarlyData()
	}
}

func (t *takeover) offerEarlyData() {
	if t.base.Session == t.claim.Session { // S4: only the session that wrote the tail can resend it
		t.recovery.SetResentChunks(t.earlyData)
	}
}

// continueWithoutTailCopy follows a tail that no write quorum takes. It drops one that was never acked.
func (t *takeover) continueWithoutTailCopy() {
	hasUsedSegmentID := t.tailCopy != nil
	t.discardTailCopy()
	switch {
	case t.needsOnlyTailCopy() && t.recovery.DropUnackedTail():
		t.restartQuorumTimer()
		if hasUsedSegmentID { // A late reply may show another tail.
			t.retry(0, statePrepare)
		} else {
			t.enterState(stateRecoverLog)
		}
	case t.tailFallback == failTakeover:
		t.fail(t.newWriteQuorumError(t.stream))
	default:
		t.enterState(statePropose)
	}
}

// needsOnlyTailCopy reports a takeover that keeps the log, and needs disk space for nothing but its tail.
func (t *takeover) needsOnlyTailCopy() bool {
	return !t.handler.needsOpenSegment(t.base) && t.tailFallback != discardTail
}

// openTailCopy reports false if there is no write quorum.
func (t *takeover) openTailCopy() bool {
	replicas, cut := t.chooseSuccessorReplicas(true), t.recovered.Cut
	hasFullDisks := replicas == nil && t.needsOnlyTailCopy()
	if hasFullDisks {
		replicas = t.peers.ChooseReplicasWithFullDisks(t.base.Open.Replicas)
	}
	if len(replicas) < record.WriteQuorum {
		return false
	}
	t.env.Metrics.Add(&tailCopies, 1)
	t.tailCopy = &tailCopy{
		segment: record.Descriptor{ID: t.getRevision(), Start: cut, Replicas: replicas},
		written: cut, durable: cut, hasFullDisks: hasFullDisks,
	}
	t.writer = t.writers.OpenWriter(t.stream, t.tailCopy.segment, t)
	return true
}

func (t *takeover) writePage(page []protocol.Chunk) {
	t.writer.ReleaseDurableChunks()
	if t.tailCopy.written == t.tailCopy.segment.Start {
		t.tailCopy.first = record.GetChunkTime(page[0].ChunkHeader)
	}
	t.tailCopy.last = record.GetChunkTime(page[len(page)-1].ChunkHeader)
	for _, chunk := range page { // S4: the tail keeps its epochs
		t.writer.Write(chunk)
		t.tailCopy.flags.Include(chunk.Flags)
	}
	t.tailCopy.written = t.writer.GetWritten()
}

// onWriteTail waits until the writer has room for another page, or the whole tail is durable. Each
// event of the writer runs it again.
func (t *takeover) onWriteTail() {
	c := t.tailCopy
	switch {
	case c.durable == t.recovered.End: // S4: durable before the proposal
		t.recovery.MarkTailCopied()
		t.enterState(statePropose)
	case c.hasFullDisks && t.countUsableReplicas() < record.WriteQuorum:
		t.continueWithoutTailCopy()
	case t.countUsableReplicas() < record.WriteQuorum:
		t.discardTailCopy()
		if t.recovered.HasLargeTail() {
			t.restartQuorumTimer()
		}
		t.retryUnlessTimedOut(0)
	case c.written < t.recovered.End && c.written-c.durable < 2*segment.TailPageBytes && !t.writer.IsWindowFull():
		t.enterState(stateReadTail)
	}
}

// countUsableReplicas leaves out stalled replicas only while a change of replicas loses nothing and
// can still meet quorumTimeout.
func (t *takeover) countUsableReplicas() int {
	responsiveCount, failedCount := t.writer.CountReplicas()
	if t.isTimedOut || t.recovered.HasLargeTail() {
		return len(t.tailCopy.segment.Replicas) - failedCount
	}
	return responsiveCount
}

// HandleProgress implements segment.WriterObserver.
func (t *takeover) HandleProgress() {
	if t.state == statePropose {
		return
	}
	t.tailCopy.durable = t.writer.GetDurable()
	if t.recovered.HasLargeTail() {
		t.restartQuorumTimer()
	}
	t.HandleTick()
}

// HandleTick implements segment.WriterObserver.
func (t *takeover) HandleTick() {
	if t.state == stateWriteTail {
		t.onWriteTail()
	}
}

// HandleFence implements segment.WriterObserver.
func (t *takeover) HandleFence() {
	if t.state == statePropose {
		t.rejectedRevision = t.getRevision()
		t.handler.handleRejectedProposal()
	}
	t.fenceSegment(nil)
	t.closeWriter()
	t.retry(0, stateBackOff)
}
