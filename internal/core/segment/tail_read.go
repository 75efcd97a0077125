package segment

import (
	"errors"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

const (
	// A page of a large tail is requested again with twice the timeout, up to maxPageTimeout, which
	// allows 1.4 Mbit/s.
	maxPageTimeout   = 12 * time.Second
	busyPollInterval = 200 * time.Millisecond
)

// ErrTailUnreadable reports that the longest replica did not supply a page of its tail.
var ErrTailUnreadable = errors.New("the longest replica did not supply its tail")

// ReadTail passes the next page of the tail, which starts at from, to done. It requires a result of
// Await whose End is above from. It waits for as long as the replica serves other recoveries.
//
// After ErrTailUnreadable the replicas are asked for their verified lengths, so the next Await may
// have another result.
func (r *Recovery) ReadTail(from protocol.Offset, done func([]protocol.Chunk, error)) {
	if chunks := selectChunks(r.replies[r.longestIndex].Uncommitted, from, r.result.End); len(chunks) > 0 {
		r.env.Post(func() { done(chunks, nil) })
		return
	}
	request := &ReadTail{Key: r.key, From: from, End: r.result.End}
	if r.result.HasLargeTail() {
		request.RecoveryID = r.id
		r.scheduleRenewal()
	}
	sentAt, readCount := r.env.Now(), r.rebuiltPageCount
	env.Call(r.env.Router, r.segment.Replicas[r.longestIndex].Node, request, r.pageTimeout, func(_ env.Sender, reply *ReadTailReply, err error) {
		if readCount != r.rebuiltPageCount {
			return
		}
		if err != nil {
			reply = &ReadTailReply{}
		}
		switch r.isTailBusy = reply.IsBusy; {
		case r.isStopped:
		case err != nil && r.result.HasLargeTail() && r.pageTimeout < maxPageTimeout:
			r.pageTimeout = min(2*r.pageTimeout, maxPageTimeout)
			r.ReadTail(from, done)
		case reply.IsSuperseded:
			done(nil, ErrSuperseded)
		case reply.IsBusy:
			r.resendTimer = r.env.AfterFunc(busyPollInterval, func() { r.ReadTail(from, done) })
		case len(reply.Chunks) == 0:
			r.restartWithVerification()
			done(nil, ErrTailUnreadable)
		default:
			r.pageTimeout = min(max(recoveryCallTimeout, 2*(r.env.Now()-sentAt)), maxPageTimeout)
			done(reply.Chunks, nil)
		}
	})
}

// RebuildTail returns the next chunks of the tail, as far as resent has their payloads, with the headers that the
// longest replica stored. resent must come from the session that wrote them. A result cancels ReadTail.
func (r *Recovery) RebuildTail(from protocol.Offset, resent []protocol.Chunk) (page []protocol.Chunk) {
	if r.result == nil {
		return nil
	}
	for _, header := range r.replies[r.longestIndex].UncommittedHeaders {
		if header.Offset != from {
			continue
		}
		index := slices.IndexFunc(resent, func(chunk protocol.Chunk) bool {
			return chunk.Offset == header.Offset && chunk.Length == header.Length && chunk.CRC == header.CRC // S4: the same payload
		})
		if index >= 0 {
			page, from = append(page, protocol.Chunk{ChunkHeader: header, Payload: resent[index].Payload}), header.End()
		}
	}
	if len(page) > 0 {
		r.rebuiltPageCount, r.isTailBusy = r.rebuiltPageCount+1, false
		r.resendTimer.Stop()
	}
	return page
}

// IsTailBusy reports whether ReadTail waits for other recoveries.
func (r *Recovery) IsTailBusy() bool { return r.isTailBusy }

// scheduleRenewal keeps the reservation until Stop, however slowly pages are read and written.
func (r *Recovery) scheduleRenewal() {
	if r.isRenewing {
		return
	}
	r.isRenewing = true
	r.env.AfterFunc(tailReservationLifetime/4, func() {
		if r.isRenewing = false; !r.isStopped && r.result != nil {
			r.env.Router.Send(r.segment.Replicas[r.longestIndex].Node, &ReadTail{Key: r.key, From: r.result.End, End: r.result.End, RecoveryID: r.id})
			r.scheduleRenewal()
		}
	})
}

func (r *Recovery) restartWithVerification() {
	r.round++
	r.result = nil
	clear(r.replies)
	r.sendFences()
}
