package ingest

import (
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/segment"
)

// opening is the second half of a takeover: it seals the recovered segment, copies the tail to a
// new one, and proposes the first record of the epoch (S4).
type opening struct {
	*takeover
	base      record.Record
	recovered segment.Recovered

	next       record.Record
	writer     *segment.Writer
	isProposed bool
}

func (o *opening) start() {
	o.next = o.base
	o.next.Revision, o.next.Owner = record.Revision{Epoch: o.epoch, Version: 1}, o.env.Self
	if o.base.Open != nil {
		o.next.SealOpenSegment(o.recovered.Cut, o.recovered.Flags, o.env.WallTime())
	}
	if len(o.recovered.Tail) == 0 && !o.goal.needsOpenSegment(o.base) {
		o.propose()
		return
	}
	replicas := o.chooseReplicas(len(o.recovered.Tail) > 0)
	if replicas == nil {
		o.proposeWithoutTailCopy()
		return
	}
	o.next.OpenSegment(replicas)
	o.writer = o.writers.OpenWriter(o.stream, *o.next.Open, o)
	for _, chunk := range o.recovered.Tail { // S4: the tail keeps its epochs
		o.writer.Write(chunk)
	}
	if len(o.recovered.Tail) > 0 {
		o.env.Metrics.Add(&tailCopies, 1)
	}
	o.HandleProgress()
}

// HandleProgress implements segment.WriterObserver.
func (o *opening) HandleProgress() {
	if !o.isProposed && o.writer.GetDurable() >= o.recovered.GetEnd() { // S4: durable before the proposal
		o.propose()
	}
}

// HandleFence implements segment.WriterObserver.
func (o *opening) HandleFence() { o.retry(0, true) }

// HandleTick implements segment.WriterObserver. It abandons a tail copy that cannot complete, and
// a stalled one while there is still time to try other replicas.
func (o *opening) HandleTick() {
	usableCount, failedCount := o.writer.CountReplicas()
	if o.isTimedOut {
		usableCount = len(o.next.Open.Replicas) - failedCount
	}
	switch {
	case o.isProposed || usableCount >= record.WriteQuorum:
	case o.isTimedOut:
		o.fail(o.newWriteQuorumError(o.stream))
	default:
		o.retry(0, false)
	}
}

func (o *opening) propose() {
	o.isProposed = true
	var tailSegment *record.Descriptor
	if o.writer != nil && !o.goal.needsOpenSegment(o.base) {
		tailSegment = o.next.Open
		o.closeWriter()
		o.next.SealOpenSegment(o.recovered.GetEnd(), record.CountFlags(o.recovered.Tail), o.env.WallTime())
	}
	o.goal.completeRecord(&o.next, o.recovered.GetEnd(), o.writer)
	o.proposeRecord(o.stream, o.next, func(chosen record.Record, vote lease.Vote) {
		if vote.Outcome == lease.Granted {
			for _, recovery := range o.fenced {
				if chosen.HasClosedSegment(recovery.GetSegmentID()) {
					recovery.ReleaseReplicas()
				}
			}
			o.writers.ReleaseSegment(o.stream, tailSegment, chosen.SealedEnd)
		}
		switch {
		case o.opening != o:
		case vote.Outcome == lease.Granted:
			o.opening = nil // The goal keeps the writer.
			o.stop()
			o.goal.handleTakeover(chosen, nil)
		default:
			o.retry(vote.Promised, vote.Outcome == lease.Preempted)
		}
	})
}

func (o *opening) closeWriter() {
	if o.writer != nil {
		o.writer.Close()
		o.writer = nil
	}
}
