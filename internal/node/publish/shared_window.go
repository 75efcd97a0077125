package publish

import (
	"container/list"
	"sync"
	"time"
)

const (
	// targetQueueDelay is how long commits may wait in queues before the shared window shrinks.
	targetQueueDelay = 100 * time.Millisecond
	// An ack without queueing adds growthGain times its bytes to the window, and a late one removes
	// up to maxShrinkGain times as many. The window thus reacts equally fast at any bandwidth.
	growthGain    = 0.5
	maxShrinkGain = 1.0
	// headroomBytes bounds the unused part of the window, which no ack has shown to fit. A node
	// with fewer unacked bytes causes no queue, and ignores the window.
	headroomBytes = maxWindowBytes
	// Latency that outlasts maxLateTicks of a shrinking window may have another cause, such as slower
	// syncs or a busy CPU. Up to maxAssumedLatency of it then counts as base latency.
	maxLateTicks      = 10
	maxAssumedLatency = 200 * time.Millisecond
	// baseLatencyDecay per tick of contention retracts a wrong assumption that no ack can disprove.
	baseLatencyDecay = time.Millisecond
)

// sharedWindow is the congestion window of the traffic that can wait: backlogs, and sessions on
// probation. It follows the queueing delay of all commits, so it converges on the bandwidth that
// live established sessions leave, wherever the bottleneck is. See journal/overload.md.
type sharedWindow struct {
	limitBytes, unackedBytes int
	// nodeBytes is the sum over all connections, shared or not.
	nodeBytes int
	// waiters holds the *sync.Cond of each blocked writer, in arrival order.
	waiters list.List
	// baseLatency is the lowest commit latency. roundTrip follows a change of replicas at once.
	baseLatency, roundTrip time.Duration
	// These sum up the acks since the last tick.
	ackCount        int
	totalQueueDelay time.Duration
	// lateTicks counts the ticks from late acks until acks meet the target again.
	lateTicks tick
	// isContended says that writers wait because of a queue, and not only for the window to grow.
	isContended bool
}

func newSharedWindow() sharedWindow {
	return sharedWindow{limitBytes: headroomBytes, baseLatency: time.Second}
}

// reserveBytes waits on changed until the window has room and all earlier callers have returned.
// It reports false, and reserves nothing, as soon as isRequired does.
func (w *sharedWindow) reserveBytes(byteCount int, changed *sync.Cond, isRequired func() bool) bool {
	if isRequired() && (w.isFull() || w.waiters.Len() > 0) {
		waiter := w.waiters.PushBack(changed)
		for isRequired() && (w.isFull() || waiter != w.waiters.Front()) {
			changed.Wait()
		}
		w.waiters.Remove(waiter)
		defer w.wakeFirstWaiter()
	}
	if !isRequired() {
		return false
	}
	w.unackedBytes += byteCount
	return true
}

func (w *sharedWindow) releaseChunk(chunk unackedChunk) {
	w.nodeBytes -= chunk.bytes
	if chunk.isShared {
		w.unackedBytes -= chunk.bytes
	}
	w.wakeFirstWaiter()
}

func (w *sharedWindow) recordAck(chunk unackedChunk) {
	latency := time.Since(chunk.writtenAt)
	w.baseLatency = min(w.baseLatency, latency)
	queueDelay := w.getQueueDelay(latency)
	gain := max(-maxShrinkGain, growthGain*(1-float64(queueDelay)/float64(targetQueueDelay)))
	w.limitBytes = max(0, w.limitBytes+int(gain*float64(chunk.bytes)))
	w.ackCount, w.totalQueueDelay = w.ackCount+1, w.totalQueueDelay+queueDelay
}

// recordTick reports whether there was any ack. A stall says nothing about load.
func (w *sharedWindow) recordTick(roundTrip time.Duration) (hasAcks bool) {
	hasAcks, meanDelay := w.ackCount > 0, w.totalQueueDelay/time.Duration(max(1, w.ackCount))
	w.roundTrip, w.ackCount, w.totalQueueDelay = roundTrip, 0, 0
	if meanDelay > targetQueueDelay || !hasAcks && w.lateTicks > 0 {
		w.lateTicks, w.limitBytes = w.lateTicks+1, min(w.limitBytes, w.unackedBytes)
	} else if hasAcks {
		w.lateTicks, w.limitBytes = 0, min(w.limitBytes, w.unackedBytes+headroomBytes)
	}
	w.isContended = w.waiters.Len() > 0 && (w.isContended || meanDelay > targetQueueDelay/2)
	if w.lateTicks >= maxLateTicks {
		w.baseLatency = max(w.baseLatency, roundTrip+maxAssumedLatency)
	} else if w.isContended && w.baseLatency > roundTrip+targetQueueDelay {
		w.baseLatency -= baseLatencyDecay
	}
	return hasAcks
}

// getQueueDelay allows for two syncs, because a chunk may have to wait for one that is in progress.
func (w *sharedWindow) getQueueDelay(latency time.Duration) time.Duration {
	return max(0, latency-w.roundTrip-2*max(0, w.baseLatency-w.roundTrip))
}

func (w *sharedWindow) wakeFirstWaiter() {
	if first := w.waiters.Front(); first != nil && !w.isFull() {
		first.Value.(*sync.Cond).Broadcast()
	}
}

// isFull is false for an empty window, so a waiter is always woken by a release.
func (w *sharedWindow) isFull() bool {
	return w.unackedBytes > w.limitBytes && w.nodeBytes >= headroomBytes
}
