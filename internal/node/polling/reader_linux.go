package polling

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// inlineTimeout is how long a tick runs the readers of a stage in turn, which is enough for about 2 MB. It
	// gives each remaining one a goroutine, and waits as long again for those.
	inlineTimeout = 2 * time.Millisecond
	// A reader that has run for slowReaderDuration gets a goroutine during slowReaderPenalty.
	slowReaderDuration = 5 * time.Millisecond
	slowReaderPenalty  = 5 * time.Second
)

// reader is the coroutine that reads one connection.
type reader struct {
	// mutex is held while the coroutine runs, and guards the fields below.
	mutex sync.Mutex
	// resume runs it until it has consumed all input. It does nothing once the coroutine has returned.
	resume    func()
	slowUntil time.Time
}

// runAndUnlock requires the mutex.
func (r *reader) runAndUnlock(startTime time.Time) {
	defer r.mutex.Unlock()
	r.resume()
	if time.Since(startTime) >= slowReaderDuration {
		r.slowUntil = time.Now().Add(slowReaderPenalty)
	}
}

// runReaders skips the readers that are running already.
func runReaders(readers []*reader, isBehind bool) {
	var workers *workerGroup
	startTime := time.Now()
	for _, next := range readers {
		if !next.mutex.TryLock() {
			continue
		}
		now := time.Now()
		if !isBehind && !now.Before(next.slowUntil) && now.Sub(startTime) < inlineTimeout {
			next.runAndUnlock(now)
			continue
		}
		if workers == nil {
			workers = newWorkerGroup()
		}
		workers.startReader(next)
	}
	if workers != nil {
		workers.waitForReaders(inlineTimeout)
	}
}

// workerGroup is a sync.WaitGroup with a timeout.
type workerGroup struct {
	// pendingCount includes the call of waitForReaders.
	pendingCount atomic.Int32
	finished     chan struct{}
}

func newWorkerGroup() *workerGroup {
	g := &workerGroup{finished: make(chan struct{})}
	g.pendingCount.Store(1)
	return g
}

func (g *workerGroup) startReader(locked *reader) {
	g.pendingCount.Add(1)
	go func() {
		locked.runAndUnlock(time.Now())
		g.finishTask()
	}()
}

func (g *workerGroup) finishTask() {
	if g.pendingCount.Add(-1) == 0 {
		close(g.finished)
	}
}

func (g *workerGroup) waitForReaders(timeout time.Duration) {
	g.finishTask()
	select {
	case <-g.finished:
	case <-time.After(timeout):
	}
}
