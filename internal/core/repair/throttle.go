package repair

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
)

const (
	// batchBytes is the most that one fetch returns, unless one chunk is larger.
	batchBytes = 1 << 20
	// minBatchCost is charged for a smaller batch, which bounds their number.
	minBatchCost = 16 << 10
	// maxInFlightBytes bounds memory. It allows 1 GB/s if a fetch and its sync take 128 ms.
	maxInFlightBytes = 128 * batchBytes
)

// throttle starts the batches of all copies to a node, within the window of its inbound link and
// the rate limit. Each source also paces them on its own link.
type throttle struct {
	env               *env.Env
	flow              *flow.Controller
	maxBytesPerSecond int64
	inFlightBytes     int
	waiting           [lowestPriority + 1][]waitingBatch
	waiter            flow.Waiter
	// fetchCounts has the number of running fetches from each source.
	fetchCounts map[topology.NodeID]int
	// pacedUntil is when the rate limit has accounted for every started batch.
	pacedUntil time.Duration
	isPaced    bool
}

type waitingBatch struct {
	key       record.SegmentKey
	byteCount int
	start     func(releaseSlot)
}

// releaseSlot ends a batch.
type releaseSlot func(isStored bool)

func getFetchPurpose(priority int) read.Purpose {
	if priority <= priorityOneRegion {
		return read.PurposeUrgentRepair
	}
	return read.PurposeRepair
}

// acquireSlot starts batches by priority, and then in order.
func (t *throttle) acquireSlot(key record.SegmentKey, priority, byteCount int, start func(releaseSlot)) {
	t.waiting[priority] = append(t.waiting[priority], waitingBatch{key, byteCount, start})
	t.startBatches()
}

// raisePriority moves the waiting batches of one copy.
func (t *throttle) raisePriority(key record.SegmentKey, priority int) {
	for lower := priority + 1; lower <= lowestPriority; lower++ {
		t.waiting[lower] = slices.DeleteFunc(t.waiting[lower], func(batch waitingBatch) bool {
			if batch.key == key {
				t.waiting[priority] = append(t.waiting[priority], batch)
			}
			return batch.key == key
		})
	}
	t.env.Post(t.startBatches)
}

func (t *throttle) startBatches() {
	link := t.flow.GetInboundLink()
	for !t.isPaced && t.inFlightBytes < maxInFlightBytes {
		priority := slices.IndexFunc(t.waiting[:], func(batches []waitingBatch) bool { return len(batches) > 0 })
		if priority < 0 {
			return
		}
		linkPriority := getFetchPurpose(priority).GetPriority()
		if !link.HasCapacity(linkPriority) {
			t.waiter.Wake = t.startBatches
			link.Wait(linkPriority, &t.waiter)
			return
		}
		batch := t.waiting[priority][0]
		t.waiting[priority] = t.waiting[priority][1:]
		t.startBatch(batch, link, linkPriority)
	}
}

func (t *throttle) startBatch(batch waitingBatch, link *flow.Link, priority flow.Priority) {
	cost, startedAt := max(batch.byteCount, minBatchCost), t.env.Now()
	reservation := link.Start(priority, cost)
	t.inFlightBytes += cost
	t.paceBatch(batch.byteCount)
	batch.start(func(isStored bool) {
		t.env.Post(func() {
			t.inFlightBytes -= cost
			if isStored { // Sources report the queues on their links.
				link.Complete(reservation, t.flow.NewFeedback(t.env.Now()-startedAt))
			} else {
				link.Cancel(reservation)
			}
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
	t.isPaced = t.pacedUntil > t.env.Now()
	if t.isPaced {
		t.env.AfterFunc(t.pacedUntil-t.env.Now(), func() {
			t.isPaced = false
			t.startBatches()
		})
	}
}

func computeTransferTime(byteCount int, bytesPerSecond int64) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
}
