package read

import (
	"container/list"
	"time"
)

const (
	// maxRunningBytes bounds the replies in flight to a node, for urgent and for bulk fetches each.
	// Further fetches queue.
	maxRunningBytes = 128 << 20
	// minFetchBytes is what a reader may fetch while others fill the window.
	minFetchBytes = 32 << 10
	// The bulk window takes targetFetchTime at 17, 34 and 270 Mbit/s.
	minBulkWindowBytes     = 2 << 20
	initialBulkWindowBytes = 4 << 20
	maxBulkWindowBytes     = 32 << 20
	targetFetchTime        = fetchTimeout / 4
)

// limiter starts fetches in order, up to maxRunningBytes. maxPendingRequests bounds its queue.
// Above windowBytes, fetches get shorter instead of waiting, so that every reader advances.
type limiter struct {
	windowBytes                int
	runningBytes, runningCount int
	queue                      list.List
}

// canStart reports that a new fetch would not queue.
func (l *limiter) canStart() bool { return l.queue.Len() == 0 && l.runningBytes < maxRunningBytes }

func (l *limiter) isWindowFull() bool { return l.runningBytes >= l.windowBytes }

// getFetchBytes returns the length limit of a fetch that a reader waits for. Such fetches may exceed
// the window by half, because read-ahead fills it.
func (l *limiter) getFetchBytes() int {
	sharedBytes := l.windowBytes * 3 / 2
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

// adjustWindow keeps the median duration of wide-area fetches at targetFetchTime or below, so that
// the first piece of a new fetch does not wait for longer on a saturated link.
func (l *limiter) adjustWindow(fetchedBytes int, fetchTime time.Duration) {
	if fetchTime <= targetFetchTime && 2*l.runningBytes >= l.windowBytes {
		l.windowBytes = min(l.windowBytes+fetchedBytes, maxBulkWindowBytes)
	} else if fetchTime > targetFetchTime && l.isWindowFull() {
		l.windowBytes = max(l.windowBytes-fetchedBytes, minBulkWindowBytes)
	}
}
