package read

import (
	"container/list"
	"time"
)

const (
	// maxRunningBytes bounds the replies in flight to a node, for each kind of fetch.
	// Further fetches queue.
	maxRunningBytes = 128 << 20
	// minFetchBytes is what a reader may fetch while others fill the window.
	minFetchBytes = 32 << 10
	// A node requests ahead what it has fetched in 1 s, within these limits.
	minBulkWindowBytes, maxBulkWindowBytes = 4 << 20, 32 << 20
)

// limiter starts fetches in order, up to maxRunningBytes. maxPendingRequests bounds its queue.
// Above the window, fetches get shorter instead of waiting, so that every reader advances.
type limiter struct {
	fetchedBytes               decayingSum
	runningBytes, runningCount int
	queue                      list.List
}

// canStart reports that a new fetch would not queue.
func (l *limiter) canStart() bool { return l.queue.Len() == 0 && l.runningBytes < maxRunningBytes }

func (l *limiter) getWindowBytes(now time.Duration) int {
	return min(minBulkWindowBytes+readAheadGrowth*l.fetchedBytes.getValue(now, readAheadPeriod), maxBulkWindowBytes)
}

func (l *limiter) isWindowFull(now time.Duration) bool {
	return l.runningBytes >= l.getWindowBytes(now)
}

// getFetchBytes returns the length limit of a fetch that a reader waits for. Such fetches may exceed
// the window by half, because read-ahead fills it.
func (l *limiter) getFetchBytes(now time.Duration) int {
	sharedBytes := l.getWindowBytes(now) * 3 / 2
	return max(minFetchBytes, min(sharedBytes/(l.runningCount+1), sharedBytes-l.runningBytes))
}

func (l *limiter) addFetch(f *fetch) {
	f.queueElement = l.queue.PushBack(f)
	l.startFetches()
}

func (l *limiter) removeFetch(f *fetch) {
	if f.queueElement != nil {
		l.queue.Remove(f.queueElement)
		return
	}
	l.runningBytes -= f.chargedBytes
	l.runningCount--
	l.startFetches()
}

func (l *limiter) startFetches() {
	for l.queue.Len() > 0 && l.runningBytes < maxRunningBytes {
		f := l.queue.Remove(l.queue.Front()).(*fetch)
		f.queueElement = nil
		l.runningBytes += f.chargedBytes
		l.runningCount++
		f.start()
	}
}
