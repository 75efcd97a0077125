package logreader

import (
	"slices"
	"time"

	"github.com/covey-live/baton/protocol"
)

// A part is a range of at most 1 MiB within one segment.
const (
	// maxNodeParts bounds the parts that all cursors have queued. At the limit, they read on demand.
	maxNodeParts = 48
	// maxPartBytes allows for the chunks that straddle the ends of a part. A larger result is
	// discarded and read on demand, so that queued parts hold at most 96 MiB.
	maxPartBytes = 2 << 20
	// minWindowParts covers an HLS segment of 2 s at 6 Mbps.
	minWindowParts = 3
	// maxWindowParts lets one cursor reach 2.2 Gbit/s at a round trip of 120 ms.
	maxWindowParts = 32
	// windowGrowthParts quadruples the window in each round trip.
	windowGrowthParts = 3
	// maxPartAge is the time from request to use above which the window shrinks. A slow client or link
	// thus holds only what it transfers in that time.
	maxPartAge = time.Second
)

// readAhead is the queue of parts that one cursor has requested and not yet used.
type readAhead struct {
	batches *batchTable
	// parts ascend, and each holds one unit of batches.partBudget.
	parts       []queuedPart
	windowParts int
	// end is the offset below which parts may be requested.
	end protocol.Offset
}

type queuedPart struct {
	*batch
	requestedAt time.Time
}

// acquireBatch returns the batch to read at position: the first queued part if it starts there or
// earlier, and otherwise a read on demand. The caller must release it.
func (r *readAhead) acquireBatch(position batchKey) *batch {
	r.requestParts(position)
	if len(r.parts) == 0 || r.parts[0].key.from > position.from {
		return r.batches.acquireBatch(position)
	}
	first := r.parts[0]
	r.parts = slices.Delete(r.parts, 0, 1)
	r.batches.partBudget.Release(1)
	if time.Since(first.requestedAt) < maxPartAge {
		r.windowParts = min(r.windowParts+windowGrowthParts, maxWindowParts)
	} else {
		r.windowParts = max(r.windowParts/2, minWindowParts)
	}
	return first.batch
}

func (r *readAhead) requestParts(position batchKey) {
	from := position.from
	if len(r.parts) > 0 {
		from = max(from, r.parts[len(r.parts)-1].key.end)
	}
	if from >= r.end {
		return
	}
	for _, end := range r.batches.splitRange(position.stream, from, r.end, r.windowParts-len(r.parts)) {
		if !r.batches.partBudget.TryAcquire(1) {
			return
		}
		key := batchKey{stream: position.stream, from: from, end: end, isPart: true}
		from, r.parts = end, append(r.parts, queuedPart{r.batches.acquireBatch(key), time.Now()})
	}
}

func (r *readAhead) releaseParts() {
	for _, part := range r.parts {
		r.batches.releaseBatch(part.batch)
		r.batches.partBudget.Release(1)
	}
	r.parts = nil
}
