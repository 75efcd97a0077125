package repair

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

const (
	// batchBytes is the most that one fetch returns, unless one chunk is larger.
	batchBytes = 1 << 20
	// minBatchCost is charged for a smaller batch, which bounds their number.
	minBatchCost  = 16 << 10
	initialWindow = 4 * batchBytes
	// maxWindow bounds the bytes in flight: 1 GB/s if a fetch and its sync take 128 ms.
	maxWindow = 128 * batchBytes
	// Each batch changes the window by its cost over one of these divisors. A window of congested batches
	// halves it, and it is stable when a fifth are congested, so an occasional slow sync costs little.
	increaseDivisor, decreaseDivisor = 8, 2
)

// releaseSlot ends a batch. isCongested reports that the link or a disk delayed it.
type releaseSlot func(isCongested bool)

// throttle limits the bytes that all copies to a node have in flight, and their rate.
type throttle struct {
	env                   *env.Env
	maxBytesPerSecond     int64
	window, inFlightBytes int
	waiting               [lowestPriority + 1][]waitingBatch
	// pacedUntil is when the rate limit has accounted for every started batch.
	pacedUntil time.Duration
	isPaced    bool
}

type waitingBatch struct {
	byteCount int
	start     func(releaseSlot)
}

// acquireSlot starts batches by priority, and then in order.
func (t *throttle) acquireSlot(priority, byteCount int, start func(releaseSlot)) {
	t.waiting[priority] = append(t.waiting[priority], waitingBatch{byteCount, start})
	t.startBatches()
}

func (t *throttle) startBatches() {
	for priority := range t.waiting {
		for len(t.waiting[priority]) > 0 && t.inFlightBytes+t.waiting[priority][0].byteCount <= t.window && !t.isPaced {
			batch := t.waiting[priority][0]
			t.waiting[priority] = t.waiting[priority][1:]
			t.startBatch(batch)
		}
	}
}

func (t *throttle) startBatch(batch waitingBatch) {
	cost := max(batch.byteCount, minBatchCost)
	t.inFlightBytes += cost
	t.paceBatch(batch.byteCount)
	batch.start(func(isCongested bool) {
		if isCongested {
			t.window = max(t.window-cost/decreaseDivisor, batchBytes)
		} else if 2*t.inFlightBytes > t.window { // An unused window says nothing about capacity.
			t.window = min(t.window+cost/increaseDivisor, maxWindow)
		}
		t.env.Post(func() {
			t.inFlightBytes -= cost
			t.startBatches()
		})
	})
}

func (t *throttle) paceBatch(byteCount int) {
	const maxBurst = 10 * time.Millisecond // It makes up for late timers.
	if t.maxBytesPerSecond == 0 {
		return
	}
	t.pacedUntil = max(t.pacedUntil, t.env.Now()-maxBurst) + computeTransferTime(byteCount, t.maxBytesPerSecond)
	if t.isPaced = t.pacedUntil > t.env.Now(); t.isPaced {
		t.env.AfterFunc(t.pacedUntil-t.env.Now(), func() {
			t.isPaced = false
			t.startBatches()
		})
	}
}

func computeTransferTime(byteCount int, bytesPerSecond int64) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
}
