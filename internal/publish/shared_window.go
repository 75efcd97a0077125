package publish

import (
	"container/list"
	"math"
	"sync"
	"time"
)

const (
	// targetQueueDelay is how much longer than the round trip to the replicas a commit may take
	// before the shared window shrinks. Batching and the sync take about 20 ms of it.
	targetQueueDelay = 120 * time.Millisecond
	// minSharedBytes never limits a node with one stream.
	minSharedBytes = maxWindowBytes
)

// sharedWindow is the congestion window of the traffic that can wait: backlogs, and sessions on
// probation. Its size is what that traffic commits in targetLatency. By Little's law it grows while
// commits are faster than that and shrinks while they are slower, so it converges on the bandwidth
// that live established sessions leave, wherever the bottleneck is. See journal/overload.md.
type sharedWindow struct {
	targetLatency time.Duration
	unackedBytes  int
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
	if byteCount == 0 {
		return
	}
	now := time.Now()
	w.ackedBytes *= math.Exp(-float64(now.Sub(w.decayedAt)) / float64(w.targetLatency))
	w.decayedAt = now
	if isAcked {
		w.ackedBytes += float64(byteCount)
	}
	w.unackedBytes -= byteCount
	w.wakeFirstWaiter()
}

func (w *sharedWindow) wakeFirstWaiter() {
	if first := w.waiters.Front(); first != nil && !w.isFull() {
		first.Value.(*sync.Cond).Broadcast()
	}
}

func (w *sharedWindow) isFull() bool     { return w.unackedBytes >= minSharedBytes+int(w.ackedBytes) }
func (w *sharedWindow) hasWaiters() bool { return w.waiters.Len() > 0 }
