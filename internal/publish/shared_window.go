package publish

import (
	"container/list"
	"math"
	"sync"
	"time"
)

const (
	// targetQueueDelay is how long commits may wait in queues before the shared window shrinks.
	targetQueueDelay = 100 * time.Millisecond
	// baseLatencyGrowth per tick lets the node learn in 20 s that its syncs became 200 ms slower.
	baseLatencyGrowth = time.Millisecond
	// initialSharedBytes is added to the window, so that it never limits a node with one stream.
	// It halves with every second tick of saturation.
	initialSharedBytes = maxWindowBytes
)

// sharedWindow is the congestion window of the traffic that can wait: backlogs, and sessions on
// probation. Its size is what that traffic commits in the target latency. By Little's law it grows while
// commits are faster than that and shrinks while they are slower, so it converges on the bandwidth
// that live established sessions leave, wherever the bottleneck is. See journal/overload.md.
type sharedWindow struct {
	// The target latency is targetQueueDelay above the higher of these two. baseLatency is the
	// lowest recent commit latency, and roundTrip follows a change of replicas at once.
	baseLatency, roundTrip time.Duration
	// saturatedTicks counts the consecutive ticks at which a writer waited.
	saturatedTicks tick
	unackedBytes   int
	// ackedBytes decays exponentially, with targetLatency as its time constant.
	ackedBytes float64
	decayedAt  time.Time
	// waiters holds the *sync.Cond of each blocked writer, in arrival order.
	waiters list.List
}

// reserveBytes waits on changed until the window has room and all earlier callers have returned.
// It reports false, and reserves nothing, as soon as isRequired does.
func (w *sharedWindow) reserveBytes(byteCount int, changed *sync.Cond, isRequired func() bool) bool {
	if isRequired() && (w.isFull() || w.hasWaiters()) {
		waiter := w.waiters.PushBack(changed)
		for isRequired() && (w.isFull() || waiter != w.waiters.Front()) {
			changed.Wait()
		}
		w.waiters.Remove(waiter)
		w.wakeFirstWaiter()
	}
	if !isRequired() {
		return false
	}
	w.unackedBytes += byteCount
	return true
}

func (w *sharedWindow) releaseBytes(byteCount int, isAcked bool) {
	if isAcked {
		now, targetLatency := time.Now(), max(w.baseLatency, w.roundTrip)+targetQueueDelay
		w.ackedBytes = w.ackedBytes*math.Exp(-float64(now.Sub(w.decayedAt))/float64(targetLatency)) + float64(byteCount)
		w.decayedAt = now
	}
	w.unackedBytes -= byteCount
	w.wakeFirstWaiter()
}

func (w *sharedWindow) recordLatency(latency time.Duration) {
	w.baseLatency = min(w.baseLatency, latency)
}

func (w *sharedWindow) recordTick(roundTrip time.Duration) {
	w.roundTrip, w.saturatedTicks = roundTrip, countConsecutive(w.saturatedTicks, w.hasWaiters())
	if w.saturatedTicks == 0 { // The window's own queue must not raise its target.
		w.baseLatency += baseLatencyGrowth
	}
}

func (w *sharedWindow) wakeFirstWaiter() {
	if first := w.waiters.Front(); first != nil && !w.isFull() {
		first.Value.(*sync.Cond).Broadcast()
	}
}

func (w *sharedWindow) isFull() bool {
	return w.unackedBytes > initialSharedBytes>>(w.saturatedTicks/2)+int(w.ackedBytes)
}

func (w *sharedWindow) hasWaiters() bool { return w.waiters.Len() > 0 }
