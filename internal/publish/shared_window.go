package publish

import (
	"container/list"
	"sync"
	"time"
)

const (
	// targetQueueDelay is how long commits may wait in queues before the shared window shrinks.
	targetQueueDelay = 100 * time.Millisecond
	// maxQueueDelay shows an overload that fills no window, as when low bitrates exhaust a CPU.
	maxQueueDelay = 500 * time.Millisecond
	// An ack without queueing adds growthGain times its bytes to the window, and a late one removes
	// up to maxShrinkGain times as many. The window thus reacts equally fast at any bandwidth.
	growthGain    = 0.5
	maxShrinkGain = 1.0
	// headroomBytes bounds the unused part of the window, which no ack has shown to fit.
	headroomBytes = maxWindowBytes
	// baseLatencyGrowth per tick lets the node learn in 20 s that its syncs became 200 ms slower.
	// maxSyncLatency keeps a lasting overload from being learned that way.
	baseLatencyGrowth = time.Millisecond
	maxSyncLatency    = 300 * time.Millisecond
	// Latency that outlasts maxLateTicks is not the window's doing. The node as a whole may then have
	// headroomBytes unacked, which reopens the window only on a nearly idle node.
	maxLateTicks = 20
	// minShareBytes per tick lets a 6 Mbps stream catch up, if slowly.
	minShareBytes = 90_000
)

// sharedWindow is the congestion window of the traffic that can wait: backlogs, and sessions on
// probation. It follows the queueing delay of all commits, so it converges on the bandwidth that
// live established sessions leave, wherever the bottleneck is. See journal/overload.md.
type sharedWindow struct {
	limitBytes, unackedBytes int
	// waiters holds the *sync.Cond of each blocked writer, in arrival order.
	waiters list.List
	// Queueing delay is latency above the higher of these two. baseLatency is the lowest recent
	// commit latency, and roundTrip follows a change of replicas at once.
	baseLatency, roundTrip time.Duration
	sample                 ackSample
	// lateTicks counts the ticks since one whose acks met the target.
	lateTicks tick

	// isContended says that writers wait because of a queue, and not only for the window to grow.
	isContended bool
	// saturatedTicks rises up to shedTicks while they get less than minShareBytes each, or commits
	// queue for more than maxQueueDelay.
	saturatedTicks tick
}

// ackSample sums up the acks of one tick.
type ackSample struct {
	chunkCount  int
	queueDelay  time.Duration
	sharedBytes int
}

func (s ackSample) getMeanDelay() time.Duration {
	return s.queueDelay / time.Duration(max(1, s.chunkCount))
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

func (w *sharedWindow) releaseBytes(byteCount int) {
	w.unackedBytes -= byteCount
	w.wakeFirstWaiter()
}

func (w *sharedWindow) recordAck(chunk unackedChunk) {
	latency := time.Since(chunk.writtenAt)
	w.baseLatency = min(w.baseLatency, latency)
	queueDelay := max(0, latency-max(w.baseLatency, w.roundTrip))
	gain := max(-maxShrinkGain, growthGain*(1-float64(queueDelay)/float64(w.getTargetDelay())))
	w.limitBytes = max(0, w.limitBytes+int(gain*float64(chunk.bytes)))
	w.sample.chunkCount++
	w.sample.queueDelay += queueDelay
	if chunk.isShared {
		w.sample.sharedBytes += chunk.bytes
	}
	w.wakeFirstWaiter()
}

func (w *sharedWindow) recordTick(roundTrip time.Duration, nodeBytes int) {
	sample, waiterCount := w.sample, w.waiters.Len()
	w.roundTrip, w.sample = roundTrip, ackSample{}
	w.adjustLimit(sample, nodeBytes)
	meanDelay := sample.getMeanDelay()
	w.isContended = waiterCount > 0 && (w.isContended || meanDelay > w.getTargetDelay()/2)
	isStarved := w.isContended && sample.sharedBytes < waiterCount*minShareBytes
	switch {
	case sample.chunkCount > 0 && (isStarved || meanDelay > maxQueueDelay): // A stall says nothing about load.
		w.saturatedTicks = min(w.saturatedTicks+1, shedTicks)
	case w.isContended:
		w.saturatedTicks = max(w.saturatedTicks-1, 0)
	default: // The window's own queue must not raise its target.
		w.saturatedTicks = 0
		if w.baseLatency < roundTrip+maxSyncLatency {
			w.baseLatency += baseLatencyGrowth
		}
	}
}

func (w *sharedWindow) adjustLimit(sample ackSample, nodeBytes int) {
	switch {
	case sample.getMeanDelay() > w.getTargetDelay():
		w.lateTicks, w.limitBytes = w.lateTicks+1, min(w.limitBytes, w.unackedBytes)
	case sample.chunkCount > 0:
		w.lateTicks = 0
	default:
		w.lateTicks++
	}
	if w.lateTicks > maxLateTicks {
		w.limitBytes = max(w.limitBytes, w.unackedBytes+headroomBytes-nodeBytes)
		w.wakeFirstWaiter()
	}
	w.limitBytes = min(w.limitBytes, w.unackedBytes+headroomBytes)
}

// getTargetDelay is longer on slow disks, where a chunk may wait for one whole earlier sync.
func (w *sharedWindow) getTargetDelay() time.Duration {
	return max(targetQueueDelay, w.baseLatency-w.roundTrip)
}

func (w *sharedWindow) wakeFirstWaiter() {
	if first := w.waiters.Front(); first != nil && !w.isFull() {
		first.Value.(*sync.Cond).Broadcast()
	}
}

// isFull is false for an empty window, so a waiter is always woken by a release.
func (w *sharedWindow) isFull() bool { return w.unackedBytes > w.limitBytes }
