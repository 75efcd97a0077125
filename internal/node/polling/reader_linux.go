package polling

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// stageDuration is the time within which a tick aims to run the readers of one stage. One goroutine reads about 3 MB in it.
	stageDuration = 3 * time.Millisecond
	// minSampleDuration is how long a stage runs before its progress predicts its duration.
	minSampleDuration = stageDuration / 4
	// A reader that has run for slowReaderDuration is expected to block during slowReaderPenalty.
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

	// isCarried is set while a new stage lists the reader. The poller's mutex guards it.
	isCarried bool
}

// runAndUnlock requires the mutex.
func (r *reader) runAndUnlock(startTime time.Time) {
	defer r.mutex.Unlock()
	r.resume()
	if time.Since(startTime) >= slowReaderDuration {
		r.slowUntil = time.Now().Add(slowReaderPenalty)
	}
}

// stage shares a list of readers among the goroutine of a tick and its workers.
type stage struct {
	readers []*reader
	// isBehind says that any reader may block.
	isBehind  bool
	nextIndex atomic.Int64
	// hasSpareWorker is set from the go statement of startSpareWorker until that goroutine runs.
	hasSpareWorker atomic.Bool
	// goroutineCount includes that of the tick. finished is closed when it reaches 0.
	goroutineCount atomic.Int32
	finished       chan struct{}
}

// runReaders adds workers only if it would otherwise exceed stageDuration, and waits for them at most as long again.
func (s *stage) runReaders() {
	if len(s.readers) == 0 {
		return
	}
	s.finished = make(chan struct{})
	s.goroutineCount.Store(1)
	startTime, workerCount := time.Now(), 0
	for runCount := 1; s.runNextReader(false); runCount++ {
		for s.needsWorker(time.Since(startTime), runCount, workerCount) {
			workerCount++
			s.startGoroutine(s.runWorker)
		}
	}
	runningCount := s.goroutineCount.Add(-1)
	if runningCount > 0 {
		select {
		case <-s.finished:
		case <-time.After(stageDuration):
		}
	}
}

// needsWorker extrapolates from the runCount readers that the tick's goroutine has run within elapsed.
func (s *stage) needsWorker(elapsed time.Duration, runCount, workerCount int) bool {
	remainingCount := len(s.readers) - int(s.nextIndex.Load())
	if elapsed < minSampleDuration || remainingCount <= workerCount+1 {
		return false
	}
	remainingDuration := elapsed * time.Duration(remainingCount) / time.Duration(runCount*(workerCount+1))
	return remainingDuration > max(stageDuration-elapsed, minSampleDuration) && workerCount+1 < runtime.GOMAXPROCS(0)
}

func (s *stage) runWorker() {
	for s.runNextReader(true) {
	}
}

// runNextReader reports whether its caller must continue. It skips a reader that is running already.
// The tick's own goroutine leaves one that may block, and all later ones, to a worker.
func (s *stage) runNextReader(isWorker bool) bool {
	index := int(s.nextIndex.Add(1)) - 1
	if index >= len(s.readers) {
		return false
	}
	next, now := s.readers[index], time.Now()
	switch {
	case !next.mutex.TryLock():
	case !s.isBehind && !now.Before(next.slowUntil):
		next.runAndUnlock(now)
	case isWorker:
		s.startSpareWorker()
		next.runAndUnlock(now)
	default:
		s.startGoroutine(func() {
			s.startSpareWorker()
			next.runAndUnlock(time.Now())
			s.runWorker()
		})
		return false
	}
	return true
}

// startSpareWorker ensures that the stage continues if the caller blocks. A goroutine for each reader would
// do that too, but on a saturated host the event loop would wait behind thousands of them in Go's run queue.
func (s *stage) startSpareWorker() {
	if !s.hasRemainingReaders() {
		return
	}
	hadSpareWorker := s.hasSpareWorker.Swap(true)
	if !hadSpareWorker {
		s.startGoroutine(func() {
			s.hasSpareWorker.Store(false)
			s.runWorker()
		})
	}
}

func (s *stage) hasRemainingReaders() bool { return int(s.nextIndex.Load()) < len(s.readers) }

// takeRemainingReaders ends the stage, and returns the readers that it has not started, followed by the others of readable.
// It requires the poller's mutex.
func (s *stage) takeRemainingReaders(readable []*reader) []*reader {
	count := int64(len(s.readers))
	remaining := s.readers[min(s.nextIndex.Swap(count), count):]
	for _, carried := range remaining {
		carried.isCarried = true
	}
	readable = slices.DeleteFunc(readable, func(listed *reader) bool { return listed.isCarried })
	for _, carried := range remaining {
		carried.isCarried = false
	}
	return slices.Insert(readable, 0, remaining...)
}

func (s *stage) startGoroutine(task func()) {
	s.goroutineCount.Add(1)
	go func() {
		task()
		runningCount := s.goroutineCount.Add(-1)
		if runningCount == 0 {
			close(s.finished)
		}
	}()
}
