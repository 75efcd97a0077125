package polling

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// stageDuration is the time within which a tick aims to run the readers of one stage. One goroutine reads about 3 MB in it.
	stageDuration = 3 * time.Millisecond
	// minSampleDuration is how long a stage runs before its progress predicts its duration.
	minSampleDuration = stageDuration / 4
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

// stage shares a list of readers among the goroutine of a tick and its workers.
type stage struct {
	readers []*reader
	// isBehind gives each reader a goroutine, because any number of them may block.
	isBehind  bool
	nextIndex atomic.Int64
	// goroutineCount includes that of the tick. finished is closed when it reaches 0.
	goroutineCount atomic.Int32
	finished       chan struct{}
}

// runReaders adds workers only if it would otherwise exceed stageDuration, and waits for them at most as long again.
func runReaders(readers []*reader, isBehind bool) {
	if len(readers) == 0 {
		return
	}
	s := &stage{readers: readers, isBehind: isBehind, finished: make(chan struct{})}
	s.goroutineCount.Store(1)
	startTime, workerCount := time.Now(), 0
	for runCount := 1; s.runNextReader(); runCount++ {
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
	for s.runNextReader() {
	}
}

// runNextReader reports whether a reader was left. It skips one that is running already.
func (s *stage) runNextReader() bool {
	index := int(s.nextIndex.Add(1)) - 1
	if index >= len(s.readers) {
		return false
	}
	next, now := s.readers[index], time.Now()
	switch {
	case !next.mutex.TryLock():
	case s.isBehind || now.Before(next.slowUntil):
		s.startGoroutine(func() { next.runAndUnlock(time.Now()) })
	default:
		next.runAndUnlock(now)
	}
	return true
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
