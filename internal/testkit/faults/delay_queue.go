package faults

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/node/stack"
)

// maxDelayedBytes bounds a DelayQueue. It is ten times what 800 Mbit/s keeps in flight for 60 ms.
// At the limit Schedule blocks, so TCP flow control stops the sender.
const maxDelayedBytes = 64 << 20

// DelayQueue postpones the deliveries of one connection, in order, by the one-way delay from its
// peer and while that peer is blocked. It has no goroutine while no delivery is due.
// One goroutine calls its methods. A nil *DelayQueue delivers synchronously.
type DelayQueue struct {
	ctx             context.Context
	injector        *Injector
	peer            topology.NodeID
	observeLateness func(time.Duration)
	capacity        *semaphore.Weighted

	mutex sync.Mutex
	// While deliveries is not empty, either timer is pending or runDueDeliveries is running.
	deliveries []delivery
	timer      *time.Timer
}

type delivery struct {
	dueTime   time.Time
	byteCount int64
	deliver   func()
}

// NewDelayQueue returns a queue for data from peer, or nil if the injector is nil. It reports by
// how much each timer was late to observeLateness. Once ctx ends, nothing more is postponed.
func (i *Injector) NewDelayQueue(ctx context.Context, peer topology.NodeID, observeLateness func(time.Duration)) *DelayQueue {
	if i == nil {
		return nil
	}
	return &DelayQueue{ctx: ctx, injector: i, peer: peer, observeLateness: observeLateness, capacity: semaphore.NewWeighted(maxDelayedBytes)}
}

// Schedule calls deliver when byteCount bytes that the peer sent just now would arrive.
func (q *DelayQueue) Schedule(byteCount int, deliver func()) {
	if q == nil {
		deliver()
		return
	}
	next := delivery{byteCount: min(int64(byteCount), maxDelayedBytes), deliver: deliver}
	err := q.capacity.Acquire(q.ctx, next.byteCount)
	if err != nil {
		next.byteCount = 0
	}
	next.dueTime = time.Now().Add(q.injector.getOneWayDelay(q.peer))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.deliveries = append(q.deliveries, next)
	if q.timer == nil {
		q.timer = time.AfterFunc(q.getRemainingDelay(), q.runDueDeliveries)
	} else if len(q.deliveries) == 1 {
		q.timer.Reset(q.getRemainingDelay())
	}
}

// Drain returns when the end of the connection would arrive, which is after every delivery.
func (q *DelayQueue) Drain() {
	if q == nil {
		return
	}
	drained := make(chan struct{})
	q.Schedule(0, func() { close(drained) })
	select {
	case <-drained:
	case <-q.ctx.Done():
		q.mutex.Lock()
		isStopped := q.timer.Stop()
		if isStopped {
			q.timer.Reset(0)
		}
		q.mutex.Unlock()
		<-drained
	}
}

// getRemainingDelay returns the time until the first delivery is due. The caller holds the mutex.
func (q *DelayQueue) getRemainingDelay() time.Duration {
	if q.ctx.Err() != nil {
		return 0
	}
	return time.Until(q.deliveries[0].dueTime)
}

func (q *DelayQueue) runDueDeliveries() {
	stack.Grow()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.observeLateness(max(0, -q.getRemainingDelay()))
	for len(q.deliveries) > 0 {
		if remaining := q.getRemainingDelay(); remaining > 0 {
			q.timer.Reset(remaining)
			return
		}
		due := q.deliveries[0]
		q.mutex.Unlock()
		q.injector.waitUntilUnblocked(q.ctx, q.peer)
		due.deliver()
		q.capacity.Release(due.byteCount)
		q.mutex.Lock()
		q.deliveries[0] = delivery{}
		q.deliveries = q.deliveries[1:]
	}
}
