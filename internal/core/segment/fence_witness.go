package segment

import (
	"errors"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// witnessSyncedEnd precedes each acknowledgment (W1).
func (r *Replica) witnessSyncedEnd(segment *replicaSegment) {
	if !segment.isReleased { // Its slot may belong to another segment.
		segment.witnessSlot = r.env.Witness.RecordEnd(segment.witnessSlot, segment.key, segment.synced)
	}
	r.env.Witness.SetChunkPosition(uint64(r.chunks.GetPosition()))
}

// matchesWitness reports whether storedEnd covers all that the boot of scope acknowledged (W2).
func (r *Replica) matchesWitness(key record.SegmentKey, scope topology.BootID, storedEnd protocol.Offset) bool {
	acknowledgedEnd, isKnown := r.env.Witness.GetAcknowledgedEnd(key, scope)
	return isKnown && storedEnd >= acknowledgedEnd
}

// coversAcknowledgedChunks interprets the error of FindEnd. What an I/O error hides beyond the witness's end was never acknowledged.
func coversAcknowledgedChunks(err error, matchesWitness bool) bool {
	return matchesWitness && (err == nil || errors.Is(err, env.ErrUnreadable))
}

// CheckWitness reports, possibly at once, whether W2 would make the reply to request authoritative.
// It raises no fence.
func (r *Replica) CheckWitness(request Fence, done func(isAuthoritative bool)) {
	if _, isKnown := r.env.Witness.GetAcknowledgedEnd(request.Key, request.Boot); !isKnown || r.knowsFence(request.Key, request.Boot) {
		done(false)
		return
	}
	r.chunks.FindEnd(request.Key, request.Start, false, func(end protocol.Offset, err error) {
		done(coversAcknowledgedChunks(err, r.matchesWitness(request.Key, request.Boot, end)))
	})
}
