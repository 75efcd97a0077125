package repair

import (
	"time"

	"github.com/covey-live/baton/internal/machine"
)

const (
	initialWindow = 2
	// maxWindow bounds the batches of 2 MiB in flight at 32 MiB, which is 2.7 Gbit/s at a round trip of 100 ms.
	maxWindow = 16
)

// releaseSlot ends a batch of byteCount bytes. isCongested reports that the link or a disk delayed it.
type releaseSlot func(byteCount int, isCongested bool)

// throttle limits the batches that all copies to a node have in flight, by additive increase and
// multiplicative decrease, and their rate. Each copy has at most one waiting batch.
type throttle struct {
	env               *machine.Env
	maxBytesPerSecond int64
	window            float64
	inFlightCount     int
	waiting           []func(releaseSlot)
	// decreaseCount lets the batches that were in flight together halve the window only once.
	decreaseCount int
	// pacedUntil is when the rate limit has accounted for every completed batch.
	pacedUntil time.Duration
}

func (t *throttle) acquireSlot(start func(releaseSlot)) {
	t.waiting = append(t.waiting, start)
	t.startBatches()
}

func (t *throttle) startBatches() {
	for len(t.waiting) > 0 && t.inFlightCount < int(t.window) {
		start, startedAt, decreaseCount := t.waiting[0], t.env.Now(), t.decreaseCount
		t.waiting = t.waiting[1:]
		t.inFlightCount++
		start(func(byteCount int, isCongested bool) {
			if !isCongested {
				t.window = min(t.window+1/t.window, maxWindow)
			} else if decreaseCount == t.decreaseCount {
				t.window, t.decreaseCount = max(t.window/2, 1), decreaseCount+1
			}
			if t.maxBytesPerSecond > 0 {
				t.pacedUntil = max(t.pacedUntil, startedAt) + computeTransferTime(byteCount, t.maxBytesPerSecond)
			}
			t.env.AfterFunc(max(t.pacedUntil-t.env.Now(), 0), func() {
				t.inFlightCount--
				t.startBatches()
			})
		})
	}
}

func computeTransferTime(byteCount int, bytesPerSecond int64) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
}
