package segment

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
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
	// A node that needs slowPageDuration for a page, at 17 Mbit/s, has used half the time of a resume.
	slowPageDuration = time.Second
	maxCopiesPerTail = 2
	// maxOvertakingBytes covers the largest chunk, and twice what an owner leaves unacked. It bounds the
	// delay that a second copy causes if the slow link is this replica's.
	maxOvertakingBytes = 2 * TailPageBytes
	// maxRetainedBytes exceeds what an encoder may leave uncommitted. Only a tail copy reaches it.
	maxRetainedBytes = 2 * replicaWindowBytes
)

// tailReservation admits one copy of a large tail. It only paces work; no safety rule depends on it.
type tailReservation struct {
	key        record.SegmentKey
	node       topology.NodeID
	recoveryID uint64
	byteCount  protocol.Offset
	// pageStart is that of the latest page, and the request for the next one is overdue from dueAt on.
	pageStart        protocol.Offset
	dueAt, expiresAt time.Duration
}

// IsTailReserved reports whether node must wait for takeovers that copy a large tail of the segment from
// this replica. Up to maxOvertakingBytes, it need not wait for one other node that is slow.
func (r *Replica) IsTailReserved(key record.SegmentKey, node topology.NodeID) bool {
	r.dropObsoleteReservations()
	copyCount := 0
	for _, reservation := range r.tailReservations {
		if reservation.key != key {
			continue
		}
		if copyCount++; copyCount == maxCopiesPerTail || reservation.byteCount > maxOvertakingBytes || !r.canOvertake(node, reservation.node) {
			return true
		}
	}
	return false
}

// canOvertake reports whether holder is not node, and all its copies are overdue.
func (r *Replica) canOvertake(node, holder topology.NodeID) bool {
	return node != holder && !slices.ContainsFunc(r.tailReservations, func(reservation *tailReservation) bool {
		return reservation.node == holder && r.env.Now() < reservation.dueAt
	})
}

func (r *Replica) dropObsoleteReservations() {
	r.tailReservations = slices.DeleteFunc(r.tailReservations, func(reservation *tailReservation) bool {
		return r.env.Now() >= reservation.expiresAt || r.isReleased(reservation.key)
	})
}

// reserveTail reports whether the request of node may be served now.
func (r *Replica) reserveTail(node topology.NodeID, request *ReadTail) bool {
	if request.RecoveryID == 0 {
		return true
	}
	r.dropObsoleteReservations()
	now, tailBytes := r.env.Now(), request.End-request.From
	for _, reservation := range r.tailReservations {
		if reservation.key != request.Key || reservation.recoveryID != request.RecoveryID {
			continue
		}
		if tailBytes > 0 && request.From > reservation.pageStart {
			reservation.pageStart = request.From
			reservation.dueAt = min(max(reservation.dueAt, now)+slowPageDuration, now+maxCopyBytes/TailPageBytes*slowPageDuration)
		}
		reservation.expiresAt = now + tailReservationLifetime
		return true
	}
	if tailBytes == 0 || r.IsTailReserved(request.Key, node) || !r.hasRoomForTail(node, tailBytes) {
		return false
	}
	r.tailReservations = append(r.tailReservations, &tailReservation{
		key: request.Key, node: node, recoveryID: request.RecoveryID, byteCount: min(tailBytes, maxCopyBytes),
		pageStart: request.From, dueAt: now + slowPageDuration, expiresAt: now + tailReservationLifetime,
	})
	return true
}

// hasRoomForTail makes long copies leave room for the shorter tail of a live encoder. For that it ignores the
// largest share of a node that may be overtaken.
func (r *Replica) hasRoomForTail(node topology.NodeID, tailBytes protocol.Offset) bool {
	byteCount, shares := min(tailBytes, 2*maxCopyBytes), map[topology.NodeID]protocol.Offset{}
	for _, reservation := range r.tailReservations {
		byteCount += reservation.byteCount
		shares[reservation.node] += reservation.byteCount
	}
	var ignoredBytes protocol.Offset
	for holder, share := range shares {
		if tailBytes <= maxOvertakingBytes && r.canOvertake(node, holder) {
			ignoredBytes = max(ignoredBytes, share)
		}
	}
	return byteCount-ignoredBytes <= maxReservedBytes
}

func (r *Replica) handleReadTail(from env.Sender, request *ReadTail, respond func(*ReadTailReply)) {
	if r.isReleased(request.Key) {
		respond(&ReadTailReply{IsSuperseded: true})
		return
	}
	isAdmitted := r.reserveTail(from.Node, request)
	if request.From == request.End {
		return
	}
	if !isAdmitted || request.IsLossCheck {
		respond(&ReadTailReply{IsBusy: !isAdmitted, IsLossCheck: request.IsLossCheck})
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
