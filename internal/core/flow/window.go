package flow

import (
	"math"
	"slices"
	"sort"
	"time"
)

// Priority says what yields when a link, a disk or a CPU is short. Lease and fence messages have their own lane.
type Priority uint8

const (
	// PriorityRequired is for the copies that a commit waits for, recovery tails, and the repair of a last copy.
	PriorityRequired Priority = iota
	// PriorityNew replaces it for the sessions that the node has not yet carried on time.
	PriorityNew
	// PriorityOptional is for third copies, other repair and historical reads.
	PriorityOptional
	priorityCount
)

// These are the standing queues that each priority tolerates. All senders to one bottleneck see the same queue, so the
// order holds across nodes. Even required copies wait at their sender and not in the link, so that a roll to another
// link leaves little behind.
var (
	appendTargetDelays = [priorityCount]time.Duration{120 * time.Millisecond, 70 * time.Millisecond, 40 * time.Millisecond}
	fetchTargetDelays  = [priorityCount]time.Duration{PriorityRequired: 60 * time.Millisecond, PriorityOptional: minQueueDelay}
)

const (
	// minQueueDelay is the most that batching alone causes.
	minQueueDelay = 20 * time.Millisecond
	// A window without a queue has idleWindowBytes, or twice what it has used. Larger ones overflow queues in a storm.
	idleWindowBytes = 2 << 20
	// Slow syncs hold bytes that occupy no link. An append's latency beyond maxPathLatency adds appendHeldRate bytes per second.
	maxPathLatency, appendHeldRate = 200 * time.Millisecond, 50e6
	// minGrowthFactor applies in each round trip without a queue.
	minGrowthFactor = 1.3
	// fairnessBytes are added to a window in each round trip, so that windows at one bottleneck converge.
	fairnessBytes = 16 << 10
)

// window limits the bytes of one priority in flight on one link, and shares them fairly among its waiters.
type window struct {
	targetDelay   time.Duration
	heldRate      float64
	limitBytes    float64
	inFlightBytes int
	// startedAt is that of the latest transfer.
	startedAt time.Duration
	// waiters is sorted by startTag. virtualTime is that of the last one that was woken.
	waiters     []*Waiter
	virtualTime int
}

// update applies the rule of FAST TCP: by Little's law, the bytes in flight are proportional to their latency,
// so scaling them by the ratio of the two latencies brings the queue to targetDelay. It scales once per round trip.
func (w *window) update(peakBytes int, baseLatency, queueDelay, elapsed time.Duration) {
	latency, heldBytes := baseLatency+queueDelay, w.heldRate*max(0, baseLatency-maxPathLatency).Seconds()
	gain := min(1, float64(elapsed)/float64(latency))
	factor := min(2, float64(baseLatency+w.targetDelay)/float64(latency))
	if queueDelay < minQueueDelay/2 {
		factor, w.limitBytes = max(factor, minGrowthFactor), max(w.limitBytes, heldBytes)
	}
	if 2*float64(peakBytes) < w.limitBytes { // An unused window shows no capacity, as in RFC 7661.
		factor = min(factor, 1)
	}
	if factor < 1 {
		w.limitBytes = min(w.limitBytes, float64(peakBytes))
	}
	w.limitBytes = min(math.Pow(factor, gain)*w.limitBytes+gain*fairnessBytes, max(idleWindowBytes+heldBytes, 2*float64(peakBytes)))
}

// Waiter is a sender that waits for room in at most one window. Waiters are served by start-time fair
// queueing: all that wait get equal bytes, and one that sends less than that goes first.
type Waiter struct {
	// Wake starts one transfer, if the sender has any. The waiter is no longer queued by then.
	Wake func()

	// startTag is in the virtual time of window, which is the latest in which the waiter was queued.
	startTag int
	window   *window
	isQueued bool
}

func (w *window) addWaiter(waiter *Waiter) {
	if waiter.window == w && waiter.isQueued {
		return
	}
	waiter.Cancel()
	if waiter.window != w {
		waiter.window, waiter.startTag = w, 0
	}
	waiter.startTag, waiter.isQueued = max(waiter.startTag, w.virtualTime), true
	index := sort.Search(len(w.waiters), func(index int) bool { return w.waiters[index].startTag > waiter.startTag })
	w.waiters = slices.Insert(w.waiters, index, waiter)
}

func (w *window) takeWaiter() *Waiter {
	first := w.waiters[0]
	w.waiters[0], w.waiters, w.virtualTime, first.isQueued = nil, w.waiters[1:], first.startTag, false
	return first
}

// Cancel removes the waiter from its queue, if any.
func (w *Waiter) Cancel() {
	if w.isQueued {
		index := slices.Index(w.window.waiters, w)
		w.window.waiters, w.isQueued = slices.Delete(w.window.waiters, index, index+1), false
	}
}
