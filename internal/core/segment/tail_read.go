package segment

import (
	"errors"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

const (
	// An overdue page of a large tail is checked for loss, with twice the timeout, up to maxPageTimeout.
	maxPageTimeout = 12 * time.Second
	// The first reply within largePageDeadline counts, which allows a source with 0.8 Mbit/s.
	largePageDeadline = maxCopiesPerTail * 21 * time.Second
	busyPollInterval  = 200 * time.Millisecond
	// lateReplyTimeout is above the longest wide-area round trip.
	lateReplyTimeout  = 200 * time.Millisecond
	replyPollInterval = 20 * time.Millisecond
)

// ErrTailUnreadable reports that the longest replica did not supply a page of its tail.
var ErrTailUnreadable = errors.New("the longest replica did not supply its tail")

// ErrTailSlow reports that the recovery now ignores the longest replica or counts a later reply, so the next Await has another result.
var ErrTailSlow = errors.New("the replies allow a recovery without this slow tail")

// tailRead is one call of ReadTail.
type tailRead struct {
	from protocol.Offset
	done func([]protocol.Chunk, error)
	// isFinished is set once a replica or the encoder has supplied the result.
	isFinished bool
}

// ReadTail passes the next page of the tail, which starts at from, to done. It requires a result of
// Await whose End is above from. It waits for as long as the replica serves other recoveries.
//
// After ErrTailUnreadable the replicas are asked for their verified lengths, so the next Await may
// have another result.
func (r *Recovery) ReadTail(from protocol.Offset, done func([]protocol.Chunk, error)) {
	r.isTailCopied = false
	read := &tailRead{from: from, done: done}
	r.pendingRead = read
	isRebuilt := r.rebuildTail()
	if isRebuilt {
		return
	}
	deadline := r.env.Now() + lateReplyTimeout
	var awaitReplies func()
	awaitReplies = func() {
		// A restarted replica has no watermark, so its whole segment is the tail until another replica replies.
		if from == r.segment.Start && r.result.End > from+TailPageBytes && len(r.ListAwaitedNodes()) > 0 && r.env.Now() < deadline {
			r.resendTimer = r.env.AfterFunc(replyPollInterval, awaitReplies)
		} else {
			r.readPage(read)
		}
	}
	awaitReplies()
}

func (read *tailRead) finish(page []protocol.Chunk, err error) {
	read.isFinished = true
	read.done(page, err)
}

// postResult finishes read in a later event.
func (r *Recovery) postResult(read *tailRead, page []protocol.Chunk, err error) {
	read.isFinished = true
	r.env.Post(func() { read.done(page, err) })
}

// hasShorterTail reports whether later replies leave less to copy than the rest of a large tail does from from on.
func (r *Recovery) hasShorterTail(from protocol.Offset) bool {
	cut, longestIndex := r.findCut()
	return max(cut, r.replies[longestIndex].End)-cut+maxUnreservedTailBytes < r.result.End-from
}

func (r *Recovery) readPage(read *tailRead) {
	from := read.from
	if r.hasShorterTail(from) {
		r.result, r.isTailBusy = nil, false
		r.postResult(read, nil, ErrTailSlow)
		return
	}
	if chunks := selectChunks(r.replies[r.longestIndex].Uncommitted, from, r.result.End); len(chunks) > 0 {
		r.postResult(read, chunks, nil)
		return
	}
	request := &ReadTail{Key: r.key, From: from, End: r.result.End}
	if r.result.HasLargeTail() {
		request.RecoveryID = r.id
		r.scheduleRenewal()
	}
	awaitCount, hasReply := r.awaitCount, false
	isPending := func() bool { return !hasReply && !read.isFinished }
	var checkSource func()
	checkSource = func() {
		switch {
		case !isPending() || r.isStopped || r.result == nil || r.awaitCount != awaitCount:
		case r.ignoreLongestReply():
			read.finish(nil, ErrTailSlow)
		default:
			r.sendMissingFences()
			r.env.AfterFunc(fenceResendInterval, checkSource)
		}
	}
	r.env.AfterFunc(fenceResendInterval, checkSource)
	r.requestPage(r.segment.Replicas[r.longestIndex].Node, request, isPending, func(reply *ReadTailReply, err error) {
		hasReply = true
		if err != nil {
			reply = &ReadTailReply{}
		}
		r.isTailBusy = reply.IsBusy
		switch {
		case r.isStopped:
		case reply.IsSuperseded:
			read.finish(nil, ErrSuperseded)
		case reply.IsBusy:
			r.resendTimer = r.env.AfterFunc(busyPollInterval, func() { r.readPage(read) })
		case len(reply.Chunks) == 0:
			r.restartWithVerification()
			read.finish(nil, ErrTailUnreadable)
		default:
			read.finish(reply.Chunks, nil)
		}
	})
}

// requestPage sends request to source, and repeats that of a large tail if its reply was lost. Duplicates of
// a reply that is only late would delay the next page beyond its deadline. It calls done only while isPending holds.
func (r *Recovery) requestPage(source topology.NodeID, request *ReadTail, isPending func() bool, done func(*ReadTailReply, error)) {
	sentAt, timeout := r.env.Now(), r.pageTimeout
	var checkTimer env.Timer
	repeatRequest := func(isLossCheck bool) {
		repeated := *request
		repeated.IsLossCheck = isLossCheck
		r.requestPage(source, &repeated, isPending, done)
	}
	if request.RecoveryID != 0 {
		timeout = largePageDeadline
		deliveryCount := r.env.Router.CountDeliveries(source)
		checkTimer = r.env.AfterFunc(r.pageTimeout, func() {
			switch {
			case !isPending() || r.isStopped:
			case r.pageTimeout == maxPageTimeout && r.env.Router.CountDeliveries(source) == deliveryCount:
				done(nil, env.ErrTimeout)
			default:
				r.pageTimeout = min(2*r.pageTimeout, maxPageTimeout)
				repeatRequest(true)
			}
		})
	}
	env.Call(r.env.Router, source, request, timeout, func(_ env.Sender, reply *ReadTailReply, err error) {
		if !isPending() {
			return
		}
		if err == nil && request.IsLossCheck && reply.IsLossCheck {
			checkTimer.Stop()
			repeatRequest(false)
			return
		}
		if err == nil && len(reply.Chunks) > 0 {
			r.pageTimeout = min(max(recoveryCallTimeout, 2*(r.env.Now()-sentAt)), maxPageTimeout)
		}
		done(reply, err)
	})
}

// ignoreLongestReply discards the result if the other replies are a recovery quorum (S4). They then cover
// every offset that can be committed. The longest replica still counts as a copy of what they have.
func (r *Recovery) ignoreLongestReply() bool {
	count := r.countAuthoritativeReplies(r.longestIndex)
	if !HasRecoveryQuorum(len(r.replies), count, count) {
		return false
	}
	original, holder := r.replies[r.longestIndex], &FenceReply{End: r.segment.Start}
	r.replies[r.longestIndex] = holder
	_, secondIndex := r.findCut()
	if second := r.replies[secondIndex]; second.End > original.End { // It arrived after the result, and has the only tail.
		r.replies[r.longestIndex] = original
	} else {
		holder.End, holder.Flags, holder.Times = second.End, second.Flags, second.Times
	}
	r.result, r.isTailBusy, r.pageTimeout = nil, false, recoveryCallTimeout
	return true
}

// DropUnackedTail reports whether the replicas without the tail are a recovery quorum, so that it was never
// committed. The next Await then lacks it. It requires a result of Await that has a tail.
func (r *Recovery) DropUnackedTail() bool { return r.ignoreLongestReply() }

// MarkTailCopied keeps other nodes from taking the copy for slow while it waits for its record, until the next ReadTail.
func (r *Recovery) MarkTailCopied() { r.isTailCopied = true }

// IsTailBusy reports whether ReadTail waits for other recoveries.
func (r *Recovery) IsTailBusy() bool { return r.isTailBusy }

// scheduleRenewal keeps the reservation until Stop, however slowly pages are read and written.
func (r *Recovery) scheduleRenewal() {
	if r.isRenewing {
		return
	}
	r.isRenewing = true
	r.env.AfterFunc(tailReservationLifetime/4, func() {
		r.isRenewing = false
		if !r.isStopped && r.result != nil {
			r.env.Router.Send(r.segment.Replicas[r.longestIndex].Node, &ReadTail{Key: r.key, From: r.result.End, End: r.result.End, RecoveryID: r.id, IsCopied: r.isTailCopied})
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
