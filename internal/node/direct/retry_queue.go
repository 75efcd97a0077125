package direct

import (
	"sync"
	"time"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

// maxRetryQueueBytes is 20 s at 6 Mbps, which covers resumeTimeout and the last attempt.
const maxRetryQueueBytes = 16 << 20

// retryQueue holds the chunks that a session reads while a goroutine regains its lease, since unread input has no
// known time. While isActive is set, that goroutine owns the session's connection, unacked and detachedInput.
type retryQueue struct {
	mutex sync.Mutex
	// changed follows each removal, and the end of isActive.
	changed  sync.Cond
	isActive bool
	chunks   []protocol.Chunk
	// byteCount is the queue's part of handler.detachedMemory.
	byteCount int64
	// err is the first of storeChunk.
	err error
	// waitAtStart is the connection's wait for input at the start of the latest retry, and excludedWait that during all finished ones.
	waitAtStart, excludedWait time.Duration
}

// measureInputWait excludes retries, because a probe takes a wait for input to mean that the session has no backlog.
func (q *retryQueue) measureInputWait(inputWait *media.Stopwatch) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isActive {
		return q.waitAtStart - q.excludedWait
	}
	return inputWait.GetElapsed() - q.excludedWait
}

// enqueueDuringRetry waits while the queue or the node's memory is full. It takes no chunk once the retry is over.
func (s *session) enqueueDuringRetry(chunk protocol.Chunk) (isQueued bool, err error) {
	q, length := &s.retryQueue, int64(chunk.Length)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.isActive {
		if q.byteCount+length <= maxRetryQueueBytes && s.handler.detachedMemory.TryAcquire(length) {
			q.chunks, q.byteCount = append(q.chunks, chunk), q.byteCount+length
			return true, q.err
		}
		q.changed.Wait()
	}
	return false, q.err
}

// startRetry is resumeOrDetach in a goroutine, which then stores the queued chunks. waitForRetry waits for it.
func (s *session) startRetry(cause error) {
	q := &s.retryQueue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isActive, q.waitAtStart = true, s.request.InputWait.GetElapsed()
	go func() {
		s.resumeOrDetach(cause)
		for chunk, found := s.dequeueChunk(nil); found; {
			chunk, found = s.dequeueChunk(s.storeChunk(chunk, s.resumeOrDetach))
		}
	}()
}

// dequeueChunk records the error of the previous chunk, and ends the retry if no other is left.
func (s *session) dequeueChunk(previousErr error) (chunk protocol.Chunk, found bool) {
	q := &s.retryQueue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	defer q.changed.Broadcast()
	if q.err == nil {
		q.err = previousErr
	}
	if len(q.chunks) == 0 {
		q.isActive, q.chunks = false, nil
		q.excludedWait += s.request.InputWait.GetElapsed() - q.waitAtStart
		return chunk, false
	}
	chunk, q.chunks[0] = q.chunks[0], protocol.Chunk{}
	q.chunks, q.byteCount = q.chunks[1:], q.byteCount-int64(chunk.Length)
	s.handler.detachedMemory.Release(int64(chunk.Length))
	return chunk, true
}

func (s *session) waitForRetry() {
	q := &s.retryQueue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.isActive {
		q.changed.Wait()
	}
}
