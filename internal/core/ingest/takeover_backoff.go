package ingest

import (
	"time"

	"github.com/covey-live/baton/internal/core/lease"
)

// These limit a backoff before jitter, which doubles it at most.
const (
	minBackoff = 120 * time.Millisecond
	maxBackoff = 2 * lease.RoundTimeout
)

// onBackOff lets a competing takeover finish its two rounds. If a client waits, the last round of the backoff is a
// read, since even a Prepare that fails preempts a competitor that needs every reachable acceptor.
func (t *takeover) onBackOff() {
	t.quorumTimer.Stop()
	isStale, backoff := t.newStalenessCheck(), min(max(minBackoff, 2*t.roundDuration), maxBackoff)
	if t.isConditional() { // No encoder waits, and the other proposer does the same work.
		t.env.AfterFunc(t.env.AddJitter(2*backoff), func() {
			if !isStale() {
				t.restartQuorumTimer()
				t.enterState(statePrepare)
			}
		})
		return
	}
	if len(t.proposedEpochs) == 1 { // Two that have both proposed could otherwise preempt each other in turn.
		backoff /= 2 // A competitor that has seen the proposal waits for this takeover.
	}
	t.env.AfterFunc(t.env.AddJitter(backoff)-min(t.roundDuration, backoff), func() {
		if isStale() {
			return
		}
		t.lease.ReadMajority(t.stream, func(snapshot lease.Snapshot, err error) {
			if !isStale() {
				t.endBackoff(snapshot, err)
			}
		})
	})
}

// endBackoff waits once more if another competitor has begun meanwhile. Further waits would let reconnects starve a request (L7).
func (t *takeover) endBackoff(snapshot lease.Snapshot, err error) {
	t.restartQuorumTimer()
	t.isBackoffExtended = !t.isBackoffExtended && snapshot.Promised > max(t.competingEpoch, snapshot.Record.Revision.Epoch)
	switch {
	case err != nil:
		t.fail(err)
	case t.claim.IsRefusedBy(snapshot.Record):
		t.base = snapshot.Record
		t.handleRefusal(snapshot.Promised, snapshot.IsChosen)
	case t.isBackoffExtended:
		t.retry(snapshot.Promised, stateBackOff)
	default:
		if snapshot.Promised >= t.epoch {
			t.raiseEpoch(snapshot.Promised, true)
		}
		t.enterState(statePrepare)
	}
}
