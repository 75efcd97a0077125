package segment

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
)

const (
	// maxSyncDelay is also the most that an ack loses, beyond the longer round trip, between the
	// failure of the nearest replica and its detection.
	maxSyncDelay = 40 * time.Millisecond
	// syncDelayLifetime is how long a writer uses the round trips that it has looked up.
	syncDelayLifetime = time.Second
)

// updateSyncDelays lets the replicas that a commit does not wait for share later, larger syncs. It
// defers nothing during a takeover, or while any replica is trailing, stalled or failed.
func (w *Writer) updateSyncDelays(now time.Duration) {
	if responsiveCount, _ := w.CountReplicas(); !w.isChosen || w.hasTrailingReplica() || responsiveCount < len(w.replicas) {
		for index := range w.replicas {
			w.replicas[index].syncDelay = 0
		}
		return
	}
	if now < w.syncDelaysExpireAt {
		return
	}
	w.syncDelaysExpireAt = now + syncDelayLifetime
	roundTrips := make([]time.Duration, len(w.replicas))
	for index, replica := range w.replicas {
		roundTrips[index] = w.pool.peers.GetStatus(replica.Node).RoundTrip
	}
	quorumRoundTrip := slices.Sorted(slices.Values(roundTrips))[record.WriteQuorum-1]
	for index, roundTrip := range roundTrips {
		w.replicas[index].syncDelay = computeSyncDelay(roundTrip, quorumRoundTrip)
	}
}

// computeSyncDelay lets a replica that is nearer than quorumRoundTrip still acknowledge before the
// one that completes the quorum. One that is about as far can replace that one without delay.
func computeSyncDelay(roundTrip, quorumRoundTrip time.Duration) time.Duration {
	if roundTrip > quorumRoundTrip {
		return min(maxSyncDelay, (roundTrip-quorumRoundTrip)*4)
	}
	return min(maxSyncDelay, (quorumRoundTrip-roundTrip)*3/4)
}
