package ingest

import (
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// minBlockedProbeCount probes outlast a takeover that another node may be able to finish.
const minBlockedProbeCount = 2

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
			r.scheduleReread()
			return
		}
		next := promise.Record
		next.Revision = record.Revision{Epoch: epoch, Version: 1}
		r.lease.Accept(r.stream, next, func(vote lease.Vote) {
			if vote.Outcome != lease.Granted {
				r.scheduleReread()
				return
			}
			r.moveDescriptors(r.stream, next.Sealed, func(protocol.Offset) {})
			r.done(next, nil)
		})
	})
}
