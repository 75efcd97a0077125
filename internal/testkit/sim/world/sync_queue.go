package world

import (
	"fmt"
	"time"

	"github.com/covey-live/baton/internal/core/env"
)

// pendingWrite is a write that is not synced yet.
type pendingWrite struct {
	// byteCount is charged to the queue.
	byteCount int
	queuedAt  time.Duration
	// persist stores the write. With isTorn, it stores a random subset of its atomic parts.
	persist func(isTorn bool)
	done    func(error)
}

// syncQueue makes the writes of one store durable in call order.
type syncQueue struct {
	boot         *boot
	disk         *Disk
	pending      []pendingWrite
	pendingBytes int
	lastDue      time.Duration
	// syncStart and syncEnd belong to the last sync of Disk.DrawSyncTime.
	syncStart, syncEnd time.Duration
}

// enqueueWrite completes write after latency, and after all earlier writes.
func (q *syncQueue) enqueueWrite(latency time.Duration, write pendingWrite) {
	now := q.boot.node.world.now
	write.queuedAt = now
	q.pending, q.pendingBytes = append(q.pending, write), q.pendingBytes+write.byteCount
	if q.disk.DrawSyncTime != nil && now > q.syncStart {
		q.syncStart = max(now, q.syncEnd)
		q.syncEnd = q.syncStart + q.disk.DrawSyncTime()
	}
	q.lastDue = max(q.lastDue, q.syncEnd, now+q.disk.drawLatency(latency))
	q.boot.scheduleCompletion(q.lastDue-now, q.completeOldestWrite)
}

func (q *syncQueue) completeOldestWrite() {
	write := q.pending[0]
	q.pending, q.pendingBytes = q.pending[1:], q.pendingBytes-write.byteCount
	err := q.getFailure()
	if err == nil {
		write.persist(false)
	}
	write.done(err)
}

func (q *syncQueue) getFailure() error {
	if q.disk.hasFailed {
		return q.wrapError(env.ErrDiskFailed)
	}
	return nil
}

func (q *syncQueue) refuseWrite(delay time.Duration, cause error, done func(error)) {
	q.boot.scheduleCompletion(delay, func() { done(q.wrapError(cause)) })
}

func (q *syncQueue) wrapError(cause error) error {
	return fmt.Errorf("disk of node %q: %w", q.boot.node.ID, cause)
}
