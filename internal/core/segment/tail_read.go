package segment

import (
	"errors"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

const (
	// A page of a large tail is requested again with twice the timeout, until that is maxPageTimeout.
	maxPageTimeout = 12 * time.Second
	// The first reply within largePageDeadline counts, which allows 0.8 Mbit/s.
	largePageDeadline = 21 * time.Second
	busyPollInterval  = 200 * time.Millisecond
)

// ErrTailUnreadable reports that the longest replica did not supply a page of its tail.
var ErrTailUnreadable = errors.New("the longest replica did not supply its tail")

// ErrTailSlow reports that the recovery now ignores the longest replica, so the next Await has another result.
var ErrTailSlow = errors.New("the longest replica is slow, and the others are a recovery quorum")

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
	awaitCount, isPending := r.awaitCount, true
	var checkSource func()
	checkSource = func() {
		switch {
		case !isPending || r.isStopped || r.result == nil || r.awaitCount != awaitCount:
		case r.ignoreLongestReply():
			isPending = false
			done(nil, ErrTailSlow)
		default:
			r.sendMissingFences()
			r.env.AfterFunc(fenceResendInterval, checkSource)
		}
	}
	r.env.AfterFunc(fenceResendInterval, checkSource)
	r.requestPage(r.segment.Replicas[r.longestIndex].Node, request, func() bool { return isPending }, func(reply *ReadTailReply, err error) {
		if isPending = false; err != nil {
			reply = &ReadTailReply{}
		}
		switch r.isTailBusy = reply.IsBusy; {
		case r.isStopped:
		case reply.IsSuperseded:
			done(nil, ErrSuperseded)
		case reply.IsBusy:
			r.resendTimer = r.env.AfterFunc(busyPollInterval, func() { r.ReadTail(from, done) })
		case len(reply.Chunks) == 0:
			r.restartWithVerification()
			done(nil, ErrTailUnreadable)
		default:
			done(reply.Chunks, nil)
		}
	})
}

// requestPage sends request to source, and repeats that of a large tail. It calls done only while isPending holds.
// The reply to an earlier request still counts, since a slow link delays each repetition further.
func (r *Recovery) requestPage(source topology.NodeID, request *ReadTail, isPending func() bool, done func(*ReadTailReply, error)) {
	sentAt, timeout := r.env.Now(), r.pageTimeout
	if request.RecoveryID != 0 {
		timeout = largePageDeadline
		r.env.AfterFunc(r.pageTimeout, func() {
			if isPending() && !r.isStopped && r.pageTimeout < maxPageTimeout {
				r.pageTimeout = min(2*r.pageTimeout, maxPageTimeout)
				r.requestPage(source, request, isPending, done)
			}
		})
	}
	env.Call(r.env.Router, source, request, timeout, func(_ env.Sender, reply *ReadTailReply, err error) {
		if !isPending() {
			return
		}
		if err == nil && len(reply.Chunks) > 0 {
			r.pageTimeout = min(max(recoveryCallTimeout, 2*(r.env.Now()-sentAt)), maxPageTimeout)
		}
		done(reply, err)
	})
}

// ignoreLongestReply discards the result if the other replies are a recovery quorum (S4). They then cover
// every offset that can be committed, as if the longest reply had been lost.
func (r *Recovery) ignoreLongestReply() bool {
	count := 0
	for index, reply := range r.replies {
		if index != r.longestIndex && reply != nil && reply.IsAuthoritative {
			count++
		}
	}
	if !HasRecoveryQuorum(len(r.replies), count, count) {
		return false
	}
	r.replies[r.longestIndex] = &FenceReply{End: r.segment.Start, Anchors: r.replies[r.longestIndex].Anchors}
	r.result, r.isTailBusy, r.pageTimeout = nil, false, recoveryCallTimeout
	return true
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
