package segment

import (
	"maps"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

const (
	// TailPageBytes is the size of a ReadTailReply, which its last chunk may exceed.
	TailPageBytes = 2 << 20
	// maxTailReservations keeps the pages in flight from one replica far below the bound of a send
	// queue, when a lost disk leaves all its streams with a large tail.
	maxTailReservations = 4
	// tailReservationLifetime is how long a recovery that has died delays the next one.
	tailReservationLifetime = 5 * time.Second
	// maxRetainedBytes exceeds what an encoder may leave uncommitted. Only a tail copy reaches it.
	maxRetainedBytes = 2 * replicaWindowBytes
)

// tailReservation lets one recovery at a time copy a large tail. It only avoids duplicate work; no
// safety rule depends on it.
type tailReservation struct {
	recoveryID uint64
	expiresAt  time.Duration
}

// IsTailReserved reports whether a takeover is copying a large tail of the segment from this replica.
func (r *Replica) IsTailReserved(key record.SegmentKey) bool {
	reservation, found := r.tailReservations[key]
	return found && r.env.Now() < reservation.expiresAt && !r.isReleased(key)
}

func (r *Replica) reserveTail(key record.SegmentKey, recoveryID uint64) bool {
	maps.DeleteFunc(r.tailReservations, func(key record.SegmentKey, _ tailReservation) bool { return !r.IsTailReserved(key) })
	current, found := r.tailReservations[key]
	if found && current.recoveryID != recoveryID || !found && len(r.tailReservations) >= maxTailReservations {
		return false
	}
	r.tailReservations[key] = tailReservation{recoveryID, r.env.Now() + tailReservationLifetime}
	return true
}

func (r *Replica) handleReadTail(_ env.Sender, request *ReadTail, respond func(*ReadTailReply)) {
	if r.isReleased(request.Key) {
		respond(&ReadTailReply{IsSuperseded: true})
		return
	}
	if request.RecoveryID != 0 && !r.reserveTail(request.Key, request.RecoveryID) {
		respond(&ReadTailReply{IsBusy: true})
		return
	}
	if segment, found := r.segments.Get(request.Key); found {
		if chunks := selectChunks(segment.shareUncommitted(), request.From, min(request.End, request.From+TailPageBytes)); len(chunks) > 0 {
			respond(&ReadTailReply{Chunks: chunks})
			return
		}
	}
	r.chunks.Read(request.Key, request.From, request.End, TailPageBytes, func(chunks []protocol.Chunk, err error) {
		if err != nil {
			r.env.Logger.Warn("replica cannot read a tail", "segment", request.Key, "offset", request.From, "error", err)
		}
		respond(&ReadTailReply{Chunks: chunks})
	})
}

// limitRetainedChunks leaves the oldest uncommitted chunks to the store.
func (s *replicaSegment) limitRetainedChunks() {
	if len(s.uncommitted) > 0 && s.uncommitted[0].Offset+maxRetainedBytes < s.synced {
		_, s.uncommitted = splitChunks(s.shareUncommitted(), s.synced-maxRetainedBytes)
	}
}
