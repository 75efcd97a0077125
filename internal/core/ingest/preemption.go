package ingest

import (
	"slices"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/protocol"
)

// preemptionDelay, doubled at most by jitter, lets the preempting takeover finish its two rounds. A slower one has
// precedence (L7), or has named its attempt in its fence, or has no client.
const preemptionDelay = 2 * minBackoff

// HandleFence implements segment.WriterObserver. It also follows a declined version. A fence or a higher promise
// shows only that another takeover has begun, so the Owner keeps its encoder until it has read the record (L8).
func (o *Owner) HandleFence() {
	s := o.service
	// The node of a direct encoder, and the session of a live log, start another Owner themselves.
	if o.encoder == nil || o.isDirect() || o.hello.liveStart != nil || o.hasLaterAttempt() {
		o.closeWithLeaseLost()
		return
	}
	o.rememberEnd(protocol.CodeLeaseLost)
	o.unregister()
	o.state, o.stalledFor = ownerPreempted, 0
	o.hello.State, o.hello.AckedOffset = o.getResumeState(), o.acked
	if o.writer != nil {
		env.AbandonChunks(o.queue)
		o.times.datedEnd = o.getReceivedEnd()
		o.earlyData = slices.Concat(o.writer.Close(), o.queue)
		o.writer, o.queue = nil, nil
	}
	s.env.AfterFunc(s.env.AddJitter(preemptionDelay), func() {
		if o.state == ownerPreempted {
			s.lease.Read(o.hello.Stream, o.continueAfterPreemption)
		}
	})
}

func (o *Owner) continueAfterPreemption(snapshot lease.Snapshot, err error) {
	claim := o.hello.buildClaim()
	isRefused := isFinalRefusal(claim, snapshot)
	switch {
	case o.state != ownerPreempted:
	case isRefused && claim.HasRevokedKey(snapshot.Record):
		o.close(explainRefusal(o.hello.Stream, claim, snapshot.Record))
	case isRefused || o.hasLaterAttempt(): // L8: only these end the lease
		o.closeWithLeaseLost()
	case err != nil:
		o.close(err)
	default:
		o.service.env.Metrics.Add(&regainedLeases, 1)
		o.helloAt = o.service.env.Now()
		o.startTakeover(ownerResuming, snapshot.Promised)
	}
}

// hasLaterAttempt reports a fence for a later Hello of the session, with which the encoder has abandoned this one.
func (o *Owner) hasLaterAttempt() bool {
	return o.service.replica.GetFencingAttempt(o.hello.Stream, o.hello.State.Session) > o.hello.Attempt
}

// isFinalRefusal reports whether snapshot shows that the claim of a session can never win another epoch (L4).
func isFinalRefusal(claim lease.Claim, snapshot lease.Snapshot) bool {
	return isRefusedByFirstVersion(claim, snapshot.Record) ||
		claim.IsRefusedBy(snapshot.Record) && (snapshot.IsChosen || !needsChosenRefusal(claim, snapshot.Record))
}

func (o *Owner) closeWithLeaseLost() {
	o.close(protocol.Errorf(protocol.CodeLeaseLost, "stream %q has an owner later than epoch=%d", o.hello.Stream, o.epoch))
}
