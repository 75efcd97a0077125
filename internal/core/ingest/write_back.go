package ingest

import (
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// writeBackRecord has the latest record chosen again, unchanged but for its revision. The promises
// of failed takeovers keep L3 from confirming the record of a blocked stream, and without a chosen
// record its sealed segments can be neither read nor repaired.
//
// The segment stays open and may be unfenced, so the record keeps the owner, which alone knows the
// committed offset.
func (r *resolution) writeBackRecord(snapshot lease.Snapshot) {
	epoch := max(snapshot.Promised, r.minimum.Epoch) + 1 + protocol.Epoch(r.env.Random.IntN(maxEpochStride))
	r.lease.Prepare(r.stream, epoch, lease.Claim{Observed: &snapshot.Record.Revision}, func(promise lease.Vote) {
		if promise.Outcome != lease.Granted || promise.Record.Revision != snapshot.Record.Revision {
			r.retryWriteBack(snapshot.Record, promise)
			return
		}
		next := promise.Record
		next.Revision = record.Revision{Epoch: epoch, Version: 1}
		r.lease.Accept(r.stream, next, func(vote lease.Vote) {
			if vote.Outcome != lease.Granted {
				r.retryWriteBack(next, vote)
				return
			}
			confirmation := next
			confirmation.Revision.Version++
			r.lease.Accept(r.stream, confirmation, func(lease.Vote) {}) // Without it, a later resolution writes back again.
			r.moveDescriptors(r.stream, next.Sealed, func(protocol.Offset) {})
			r.done(next, nil)
		})
	})
}

// retryWriteBack needs no new probe while the highest record has the same open segment.
func (r *resolution) retryWriteBack(latest record.Record, vote lease.Vote) {
	blocked := latest.Open.ID
	if vote.Record.Revision.IsAfter(latest.Revision) {
		latest = vote.Record
	}
	hasRival := vote.Outcome == lease.Preempted || vote.Outcome == lease.Refused
	switch writtenBack, isConfirmed := findConfirmedWriteBack(latest); {
	case isConfirmed:
		r.done(writtenBack, nil)
	case !hasRival || latest.Open == nil || latest.Open.ID != blocked || r.env.Now() >= r.deadline:
		r.scheduleReread()
	default:
		r.env.AfterFunc(r.env.AddJitter(rereadDelay), func() {
			// Only the retry that finds no newer promise proceeds, so that retries do not preempt each other.
			r.lease.Read(r.stream, func(current lease.Snapshot, err error) {
				if err == nil && current.Promised == vote.Promised && current.Record.Revision == latest.Revision {
					r.writeBackRecord(current)
				} else {
					r.retryWriteBack(latest, lease.Vote{Outcome: lease.Preempted, Record: current.Record, Promised: current.Promised})
				}
			})
		})
	}
}

// findConfirmedWriteBack returns the chosen record that reported confirms. A write-back proposes an
// identical second version once its first is chosen. That is the proposer's word (L3), which no later
// promise cancels, so one write-back serves for as long as the stream is blocked.
func findConfirmedWriteBack(reported record.Record) (chosen record.Record, found bool) {
	if !awaitsTailCopy(reported) || reported.Revision.Version != 2 {
		return record.Record{}, false
	}
	reported.Revision.Version = 1
	return reported, true
}
