package world

import (
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

// pendingWrite is a write that is not synced yet.
type pendingWrite struct {
	// unitCount is the number of atomic parts. A crash may persist any prefix of them.
	unitCount int
	persist   func(unitCount int)
	done      func(error)
}

// syncQueue makes the writes of one store durable in call order.
type syncQueue struct {
	boot    *boot
	pending []pendingWrite
	lastDue time.Duration
}

func (q *syncQueue) enqueueWrite(latency time.Duration, write pendingWrite) {
	node := q.boot.node
	q.pending = append(q.pending, write)
	q.lastDue = max(q.lastDue, node.world.now+node.Disk.drawLatency(latency))
	q.boot.scheduleCompletion(q.lastDue-node.world.now, q.completeOldestWrite)
}

func (q *syncQueue) completeOldestWrite() {
	write := q.pending[0]
	q.pending = q.pending[1:]
	if q.boot.node.Disk.hasFailed {
		write.done(fmt.Errorf("sync on node %q: %w", q.boot.node.ID, env.ErrDiskFailed))
		return
	}
	write.persist(write.unitCount)
	write.done(nil)
}

func (q *syncQueue) persistRandomPrefix() {
	if q.boot.node.Disk.hasFailed {
		return
	}
	totalCount := 0
	for _, write := range q.pending {
		totalCount += write.unitCount
	}
	remainingCount := q.boot.node.world.Random.IntN(totalCount + 1)
	for _, write := range q.pending {
		if remainingCount <= 0 {
			return
		}
		write.persist(min(remainingCount, write.unitCount))
		remainingCount -= write.unitCount
	}
}
