package ingest

import "github.com/covey-live/baton/internal/core/lease/record"

// ownerState names what an Owner does with the record of its stream:
//
//	takingOver -> writing <-> proposing -> sealed -> closed
//	   |           ^    `-> suspending -> suspended <-> resuming
//	   |           `----------------------------------------'
//	   `-> suspended or sealed, if the encoder is idle or has ended the stream
//
// Writing, proposing and suspending lead to preempted if another takeover interferes, and that to resuming.
// Any state may close. The state of the encoder is separate: it may leave, or request the end, in any of them.
type ownerState uint8

const (
	// ownerRefused has no session and no takeover. It closes in the next event.
	ownerRefused ownerState = iota
	// ownerTakingOver waits for the first record of the connection. It has a writer while that record is proposed.
	ownerTakingOver
	// ownerWriting has a writer whose segment is in the chosen record, and no version in flight.
	ownerWriting
	// ownerProposing has a version in flight. It has a writer unless that version seals the last segment.
	ownerProposing
	// ownerSuspending has the version in flight that seals the segment of an idle encoder.
	ownerSuspending
	// ownerSuspended has no segment, and waits for the next chunk of its encoder.
	ownerSuspended
	// ownerPreempted has met a fence or a higher promise, and waits for the record that follows. It has no writer.
	ownerPreempted
	// ownerResuming is ownerTakingOver after a suspension or a preemption.
	ownerResuming
	// ownerSealed has had its last record chosen, and closes in the same event.
	ownerSealed
	ownerClosed
)

// isTakingOver reports the states in which Owner.takeover is not nil.
func (s ownerState) isTakingOver() bool { return s == ownerTakingOver || s == ownerResuming }

// isProposing reports a version in flight other than the first of an epoch.
func (s ownerState) isProposing() bool { return s == ownerProposing || s == ownerSuspending }

// isSuspended reports the states from the seal of an idle encoder's segment, or a preemption, until the next segment is chosen.
func (s ownerState) isSuspended() bool {
	return s == ownerSuspending || s == ownerSuspended || s == ownerPreempted || s == ownerResuming
}

// getStateAfter returns the state that follows s once the record of its takeover or version is chosen.
func (s ownerState) getStateAfter(chosen record.Record) ownerState {
	switch {
	case chosen.Open != nil:
		return ownerWriting
	case s == ownerSuspending || s.isTakingOver() && !chosen.Ended:
		return ownerSuspended
	default:
		return ownerSealed
	}
}
