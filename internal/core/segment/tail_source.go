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
	// maxCopiesPerTail bounds the delay if the slow link is this replica's: each further copy costs about one page.
	maxCopiesPerTail = 3
	// Any further copy begins with probePageBytes. It continues only if those take less than maxProbeDuration,
	// which needs over 2 Mbit/s despite the other copies.
	probePageBytes   = 128 << 10
	maxProbeDuration = slowPageDuration / 2
	// Readers can start a seal on every node, so the probes of those that fail take at most a tenth of the time.
	probeIntervalFactor = 10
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
	// requestedAt is the time of the latest page. pageDuration is that of the one before, or 0.
	requestedAt, pageDuration time.Duration
	// remainingBytes includes the latest page, unless isSuspended.
	remainingBytes protocol.Offset
	// isSuspended is set while another copy of the tail is expected to finish first.
	isSuspended bool
	// hasRestarted is set once the recovery has discarded its copy.
	hasRestarted bool
	// isProbing is set for a copy beyond maxCopiesPerTail until it may read whole pages.
	isProbing bool
}

func (t *tailReservation) estimateRemainingSeconds(now time.Duration) float64 {
	pageDuration := t.pageDuration
	if !t.isSuspended {
		pageDuration = max(pageDuration, now-t.requestedAt)
	}
	return pageDuration.Seconds() * float64(t.remainingBytes) / TailPageBytes
}

// yieldsTo reports whether t must wait for other. To pass a copy, t must be expected to need half its time,
// because both may share the slow link.
func (t *tailReservation) yieldsTo(other *tailReservation, now time.Duration) bool {
	ownSeconds := t.estimateRemainingSeconds(now)
	switch {
	case other == t || other.key != t.key:
		return false
	case t.hasRestarted && !other.hasRestarted:
		return true
	case other.isSuspended:
		return false
	case t.isProbing:
		return true
	case other.remainingBytes <= t.remainingBytes:
		ownSeconds *= 2
	}
	return other.pageDuration > 0 && other.estimateRemainingSeconds(now) < ownSeconds
}

// IsTailReserved reports whether a seal on node must wait for takeovers that copy a large tail of the segment from
// this replica. This node's own seal overtakes only a single short copy: it sends up to maxCopyBytes twice before its speed is known.
func (r *Replica) IsTailReserved(key record.SegmentKey, node topology.NodeID) bool {
	copies := r.listCopies(key)
	isRecentProbe := func(reservation *tailReservation) bool {
		return reservation.isProbing && (reservation.pageDuration == 0 || r.env.Now() < reservation.requestedAt+probeIntervalFactor*reservation.pageDuration)
	}
	if slices.ContainsFunc(copies, isRecentProbe) || r.mustAwaitCopies(key, node) {
		return true
	}
	return node == r.env.Self && (len(copies) > 1 || len(copies) == 1 && copies[0].byteCount == maxCopyBytes)
}

// mustAwaitCopies reports false if only other nodes that are slow copy the tail.
func (r *Replica) mustAwaitCopies(key record.SegmentKey, node topology.NodeID) bool {
	return slices.ContainsFunc(r.listCopies(key), func(reservation *tailReservation) bool { return !r.canOvertake(node, reservation.node) })
}

func (r *Replica) listCopies(key record.SegmentKey) (copies []*tailReservation) {
	r.dropObsoleteReservations()
	for _, reservation := range r.tailReservations {
		if reservation.key == key {
			copies = append(copies, reservation)
		}
	}
	return copies
}

// getPageBytes returns the size of the page for an admitted request.
func (r *Replica) getPageBytes(request *ReadTail) int {
	isProbe := func(reservation *tailReservation) bool {
		return reservation.isProbing && reservation.key == request.Key && reservation.recoveryID == request.RecoveryID
	}
	if slices.ContainsFunc(r.tailReservations, isProbe) {
		return probePageBytes
	}
	return TailPageBytes
}

// canOvertake reports whether holder is not node, and all its copies are overdue.
func (r *Replica) canOvertake(node, holder topology.NodeID) bool {
	return node != holder && !slices.ContainsFunc(r.tailReservations, func(reservation *tailReservation) bool {
		return reservation.node == holder && r.env.Now() < reservation.dueAt
	})
}

func (r *Replica) dropObsoleteReservations() {
	r.tailReservations = slices.DeleteFunc(r.tailReservations, func(reservation *tailReservation) bool {
		return r.env.Now() >= reservation.expiresAt || r.IsReleased(reservation.key)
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
		reservation.expiresAt = now + tailReservationLifetime
		if request.IsCopied {
			reservation.dueAt = now + slowPageDuration
		}
		return tailBytes == 0 || request.From == reservation.pageStart && !reservation.isSuspended || r.admitNextPage(reservation, request)
	}
	if tailBytes == 0 || r.mustAwaitCopies(request.Key, node) || !r.hasCapacityForTail(node, tailBytes) {
		return false
	}
	isProbing := len(r.listCopies(request.Key)) >= maxCopiesPerTail
	r.tailReservations = append(r.tailReservations, &tailReservation{
		key: request.Key, node: node, recoveryID: request.RecoveryID, byteCount: min(tailBytes, maxCopyBytes), isProbing: isProbing,
		pageStart: request.From, dueAt: now + slowPageDuration, expiresAt: now + tailReservationLifetime, requestedAt: now, remainingBytes: tailBytes,
	})
	return true
}

// admitNextPage lets only the copy of a tail continue that is expected to finish first. The first page of
// each shows whose link is slow.
func (r *Replica) admitNextPage(reservation *tailReservation, request *ReadTail) bool {
	now := r.env.Now()
	if !reservation.isSuspended {
		reservation.pageDuration = max(now-reservation.requestedAt, 1)
		reservation.isProbing = reservation.isProbing && reservation.pageDuration >= maxProbeDuration
	}
	reservation.remainingBytes = request.End - request.From
	reservation.hasRestarted = reservation.hasRestarted || request.From < reservation.pageStart
	reservation.isSuspended = slices.ContainsFunc(r.tailReservations, func(other *tailReservation) bool { return reservation.yieldsTo(other, now) })
	if !reservation.isSuspended {
		if request.From > reservation.pageStart {
			reservation.dueAt = min(max(reservation.dueAt, now)+slowPageDuration, now+maxCopyBytes/TailPageBytes*slowPageDuration)
		}
		reservation.pageStart, reservation.requestedAt, reservation.isProbing = request.From, now, false
	}
	return !reservation.isSuspended
}

// hasCapacityForTail makes long copies leave room for the shorter tail of a live encoder. For that it ignores the
// largest share of a node that may be overtaken.
func (r *Replica) hasCapacityForTail(node topology.NodeID, tailBytes protocol.Offset) bool {
	byteCount, shares := min(tailBytes, 2*maxCopyBytes), map[topology.NodeID]protocol.Offset{}
	for _, reservation := range r.tailReservations {
		if !reservation.isSuspended {
			byteCount += reservation.byteCount
			shares[reservation.node] += reservation.byteCount
		}
	}
	var ignoredBytes protocol.Offset
	for holder, share := range shares {
		if r.canOvertake(node, holder) {
			ignoredBytes = max(ignoredBytes, share)
		}
	}
	return byteCount-ignoredBytes <= maxReservedBytes
}

func (r *Replica) handleReadTail(from env.Sender, request *ReadTail, respond func(*ReadTailReply)) {
	if r.IsReleased(request.Key) {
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
	pageBytes := r.getPageBytes(request)
	if segment, found := r.segments.Get(request.Key); found {
		chunks := selectChunks(segment.shareUncommitted(), request.From, min(request.End, request.From+protocol.Offset(pageBytes)))
		if len(chunks) > 0 {
			respond(&ReadTailReply{Chunks: chunks})
			return
		}
	}
	r.chunks.Read(request.Key, request.From, request.End, pageBytes, func(chunks []protocol.Chunk, err error) {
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
