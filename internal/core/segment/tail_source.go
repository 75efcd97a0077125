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
	// A lost disk leaves all its streams with a tail at once. maxReservedBytes bounds what their copies
	// from one replica have in flight, to 2 s at 100 Mbit/s. A copy holds at most maxCopyBytes.
	maxReservedBytes = 24 << 20
	maxCopyBytes     = 3 * TailPageBytes
	// maxUnreservedTailBytes covers a keyframe, so that an ordinary takeover never waits.
	maxUnreservedTailBytes = 512 << 10
	// tailReservationLifetime is how long a recovery that has died delays the next one.
	tailReservationLifetime = 2 * time.Second
	// maxRetainedBytes exceeds what an encoder may leave uncommitted. Only a tail copy reaches it.
	maxRetainedBytes = 2 * replicaWindowBytes
)

// tailReservation admits one copy of a large tail. It only paces work; no safety rule depends on it.
type tailReservation struct {
	recoveryID uint64
	byteCount  protocol.Offset
	expiresAt  time.Duration
}

// IsTailReserved reports whether a takeover is copying a large tail of the segment from this replica.
func (r *Replica) IsTailReserved(key record.SegmentKey) bool {
	reservation, found := r.tailReservations[key]
	return found && !r.isObsoleteReservation(key, reservation)
}

func (r *Replica) isObsoleteReservation(key record.SegmentKey, reservation tailReservation) bool {
	return r.env.Now() >= reservation.expiresAt || r.isReleased(key)
}

// reserveTail reports whether request may be served now.
func (r *Replica) reserveTail(request *ReadTail) bool {
	if request.RecoveryID == 0 {
		return true
	}
	maps.DeleteFunc(r.tailReservations, r.isObsoleteReservation)
	reservation, found := r.tailReservations[request.Key]
	if tailBytes := request.End - request.From; !found && tailBytes > 0 && r.hasRoomForTail(tailBytes) {
		reservation = tailReservation{recoveryID: request.RecoveryID, byteCount: min(tailBytes, maxCopyBytes)}
	}
	if reservation.recoveryID != request.RecoveryID {
		return false
	}
	reservation.expiresAt = r.env.Now() + tailReservationLifetime
	r.tailReservations[request.Key] = reservation
	return true
}

// hasRoomForTail makes long copies leave room for the shorter tail of a live encoder.
func (r *Replica) hasRoomForTail(tailBytes protocol.Offset) bool {
	byteCount := min(tailBytes, 2*maxCopyBytes)
	for _, reservation := range r.tailReservations {
		byteCount += reservation.byteCount
	}
	return byteCount <= maxReservedBytes
}

func (r *Replica) handleReadTail(_ env.Sender, request *ReadTail, respond func(*ReadTailReply)) {
	if r.isReleased(request.Key) {
		respond(&ReadTailReply{IsSuperseded: true})
		return
	}
	isAdmitted := r.reserveTail(request)
	if request.From == request.End {
		return
	}
	if !isAdmitted {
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
