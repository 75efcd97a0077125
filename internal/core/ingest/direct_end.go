package ingest

import (
	"github.com/covey-live/baton/internal/core/directinput"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// endAttempt ends a stream once the node of its direct encoder, if it has one, holds no input (S8).
// Each wait is followed by a new read, so that an obsolete request disconnects no encoder (L4).
type endAttempt struct {
	*Service
	stream string
	epoch  protocol.Epoch
	done   func(error)
	// publisher is the last known state of session.
	session   record.SessionID
	publisher directinput.PublisherState
}

func (e *endAttempt) readRecord() { e.checkClaim(e.stream, lease.Claim{}, e.done, e.handleSnapshot) }

func (e *endAttempt) handleSnapshot(snapshot lease.Snapshot) {
	latest := snapshot.Record
	claim, err := buildEndClaim(e.stream, e.epoch, snapshot)
	switch {
	case err != nil:
		e.done(err)
	case latest.FindInputNode() == "", latest.Session == e.session && e.publisher == directinput.PublisherClosed:
		e.checkFirstByte(e.stream, latest, claim, e.done, func() {
			e.sealStream(e.stream, snapshot, claim, recordChange{apply: endSession, findEffect: findEndEffect}, func(_ record.Record, err error) { e.done(err) })
		})
	case claim.IsRefusedBy(latest):
		e.confirmRefusal(snapshot, claim)
	case latest.Session != e.session:
		e.session = latest.Session
		e.DirectInputs.WatchPublisher(latest, directinput.EndLimits, e.handlePublisherState)
	default:
		e.DirectInputs.DisconnectPublisher(latest, true, protocol.CodeStreamEnded, func(err error) {
			e.handlePublisherState(directinput.PublisherClosed, err)
		})
	}
}

// confirmRefusal follows a snapshot that refuses claim, but is not known to be chosen.
func (e *endAttempt) confirmRefusal(snapshot lease.Snapshot, claim lease.Claim) {
	e.resolveProposal(e.stream, claim, snapshot, func(chosen record.Record, err error) {
		if err != nil {
			e.done(err)
			return
		}
		e.handleSnapshot(lease.Snapshot{Record: chosen, Promised: chosen.Revision.Epoch, IsChosen: true})
	})
}

func (e *endAttempt) handlePublisherState(state directinput.PublisherState, err error) {
	if err != nil {
		e.done(err)
		return
	}
	e.publisher = state
	e.readRecord()
}
