package transport

import (
	"context"
	"hash/crc32"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

const (
	// maxConcurrentControlDials lets a starting node connect to 600 peers in ten rounds.
	maxConcurrentControlDials = 64
	// minDialSlotTimeout exceeds the three round trips of a dial at 120 ms.
	minDialSlotTimeout = 500 * time.Millisecond
)

// dialLimiter bounds the number of concurrent control dials.
//
// A dial loses its slot after three times the typical dial duration, so unresponsive peers cannot
// delay the others. A fixed timeout would lift the bound exactly when the CPU is overloaded.
type dialLimiter struct {
	slots *semaphore.Weighted

	mutex sync.Mutex
	// typicalDuration is an exponential moving average over successful dials.
	typicalDuration time.Duration
}

func newDialLimiter() *dialLimiter {
	return &dialLimiter{slots: semaphore.NewWeighted(maxConcurrentControlDials), typicalDuration: handshakeTimeout / 3}
}

// isPreferredDialer is true for exactly one node of a pair, and for about half of a node's peers.
func isPreferredDialer(self, peer topology.NodeID) bool {
	return (crc32.ChecksumIEEE([]byte(min(self, peer)+max(self, peer)))%2 == 0) == (self < peer)
}

// acquireSlot waits for a slot. Unless isPreferred, it waits in the FIFO queue twice, which gives
// a peer that starts at the same time the chance to connect first.
func (l *dialLimiter) acquireSlot(ctx context.Context, isPreferred bool) (releaseSlot func(), err error) {
	err = l.slots.Acquire(ctx, 1)
	if err != nil {
		return nil, err
	}
	releaseOnce := sync.OnceFunc(func() { l.slots.Release(1) })
	if !isPreferred {
		releaseOnce()
		return l.acquireSlot(ctx, true)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	timer := time.AfterFunc(max(3*l.typicalDuration, minDialSlotTimeout), releaseOnce)
	return func() {
		timer.Stop()
		releaseOnce()
	}, nil
}

func (l *dialLimiter) recordDialDuration(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.typicalDuration += (duration - l.typicalDuration) / 8
}
