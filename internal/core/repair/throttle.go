package repair

import (
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

const (
	initialWindow = 4
	// maxWindow bounds the batches of 1 MiB in flight: 1 GB/s if a fetch and its sync take 64 ms.
	maxWindow = 64
	// Each batch changes the window by one of these steps. A window of congested batches halves it,
	// and it is stable when a fifth are congested, so an occasional slow sync costs little.
	windowIncrease, windowDecrease = 1.0 / 8, 1.0 / 2
)

// releaseSlot ends a batch of byteCount bytes. isCongested reports that the link or a disk delayed it.
type releaseSlot func(byteCount int, isCongested bool)

// throttle limits the batches that all copies to a node have in flight, and their rate.
// Each copy has at most one waiting batch.
type throttle struct {
	env               *env.Env
	maxBytesPerSecond int64
	window            float64
	inFlightCount     int
	waiting           []func(releaseSlot)
	// pacedUntil is when the rate limit has accounted for every completed batch.
	pacedUntil time.Duration
}

func (t *throttle) acquireSlot(start func(releaseSlot)) {
	t.waiting = append(t.waiting, start)
	t.startBatches()
}

func (t *throttle) startBatches() {
	for len(t.waiting) > 0 && t.inFlightCount < int(t.window) {
		start, startedAt := t.waiting[0], t.env.Now()
		t.waiting = t.waiting[1:]
		t.inFlightCount++
		start(func(byteCount int, isCongested bool) {
			if isCongested {
				t.window = max(t.window-windowDecrease, 1)
			} else if len(t.waiting) > 0 { // An unused window says nothing about capacity.
				t.window = min(t.window+windowIncrease, maxWindow)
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
