// Package budget admits expensive work before it starts: TLS handshakes, frame buffers and costly
// requests. Each kind has its own Budget, so none can starve another or the established streams,
// which need no admission. See journal/admission.md.
//
// Invariants:
//   - The units in use never exceed the capacity.
//   - Waiters are admitted by rank, lowest first, and in arrival order within a rank.
//   - A waiter whose context ends leaves the queue, and its work never starts.
package budget

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// QueueTimeout limits the wait in AcquireSlot. It is below the 5 s after which clients time out.
	QueueTimeout = 3 * time.Second
	// cpuShareWindow is the period over which a CPU share is averaged. It also limits the delay
	// after one task, whose measured duration may include a pause of the process.
	cpuShareWindow = 500 * time.Millisecond
)

// Budget is a weighted semaphore with a priority queue. It is safe for concurrent use.
type Budget struct {
	capacity   int
	timeoutErr error
	// cpuCount is 0 unless the budget is a CPU share.
	cpuCount float64

	mutex     sync.Mutex
	usedUnits int
	waiters   []*waiter
	// availableAt is the time at which the CPU share covers all finished work.
	availableAt time.Time
}

type waiter struct {
	units    int
	rank     float64
	admitted chan struct{}
}

// New returns a budget of capacity units, such as bytes or concurrent requests. work names what it
// admits in errors, as a plural noun.
func New(work string, capacity int) *Budget {
	return &Budget{capacity: capacity, timeoutErr: protocol.Errorf(protocol.CodeOverloaded, "the node has too many %s: this one was queued for %v", work, QueueTimeout)}
}

// NewCPUShare returns a budget whose slots are held for at most fraction of the time of the
// process's CPUs. A holder must not wait for I/O. Time is wall time, so the share shrinks while
// other work competes for the CPUs.
func NewCPUShare(work string, fraction float64) *Budget {
	cpuCount := fraction * float64(runtime.GOMAXPROCS(0))
	b := New(work, int(math.Ceil(cpuCount)))
	b.cpuCount = cpuCount
	return b
}

// AcquireSlot acquires one unit. It fails with protocol.CodeOverloaded after QueueTimeout.
func (b *Budget) AcquireSlot(ctx context.Context) (release func(), err error) {
	return b.AcquireRankedSlot(ctx, 0)
}

// AcquireRankedSlot is AcquireSlot with a rank.
func (b *Budget) AcquireRankedSlot(ctx context.Context, rank float64) (release func(), err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, QueueTimeout, b.timeoutErr)
	defer cancel()
	return b.AcquireUnits(ctx, 1, rank)
}

// AcquireUnits waits for units, which must not exceed the capacity, or returns the cause of ctx.
// Calls of release after the first do nothing.
func (b *Budget) AcquireUnits(ctx context.Context, units int, rank float64) (release func(), err error) {
	if units > b.capacity {
		panic(fmt.Sprintf("units=%d exceeds capacity=%d", units, b.capacity))
	}
	w := &waiter{units, rank, make(chan struct{})}
	b.addWaiter(w)
	select {
	case <-w.admitted:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		b.removeWaiter(w)
		return nil, context.Cause(ctx)
	}
	startTime := time.Now()
	return sync.OnceFunc(func() {
		delay := b.chargeCPUTime(startTime)
		if delay > 0 {
			time.AfterFunc(delay, func() { b.releaseUnits(units) })
		} else {
			b.releaseUnits(units)
		}
	}), nil
}

// GetFirstWaiterRank returns the lowest rank in the queue, if that is not empty.
func (b *Budget) GetFirstWaiterRank() (rank float64, found bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.waiters) == 0 {
		return 0, false
	}
	return b.waiters[0].rank, true
}

func (b *Budget) addWaiter(w *waiter) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := sort.Search(len(b.waiters), func(index int) bool { return b.waiters[index].rank > w.rank })
	b.waiters = slices.Insert(b.waiters, index, w)
	b.admitWaiters()
}

// removeWaiter also releases the units of a waiter that was admitted meanwhile.
func (b *Budget) removeWaiter(w *waiter) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if index := slices.Index(b.waiters, w); index >= 0 {
		b.waiters = slices.Delete(b.waiters, index, index+1)
	} else {
		b.usedUnits -= w.units
	}
	b.admitWaiters()
}

func (b *Budget) releaseUnits(units int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedUnits -= units
	b.admitWaiters()
}

// admitWaiters requires the mutex.
func (b *Budget) admitWaiters() {
	for len(b.waiters) > 0 && b.usedUnits+b.waiters[0].units <= b.capacity {
		b.usedUnits += b.waiters[0].units
		close(b.waiters[0].admitted)
		b.waiters[0], b.waiters = nil, b.waiters[1:]
	}
}

// chargeCPUTime returns how long a slot that was held since startTime must stay unused.
func (b *Budget) chargeCPUTime(startTime time.Time) time.Duration {
	if b.cpuCount == 0 {
		return 0
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	cost := time.Duration(float64(now.Sub(startTime)) / b.cpuCount)
	delay := min(max(b.availableAt.Sub(startTime), -cpuShareWindow)+cost-now.Sub(startTime), cpuShareWindow)
	b.availableAt = now.Add(delay)
	return delay
}
