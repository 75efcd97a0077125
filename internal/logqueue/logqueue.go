// Package logqueue separates the writers of diagnostics from an output that may block, such as a
// full pipe or a paused terminal.
//
// Invariants:
//   - Write never waits for the output.
//   - A message reaches the output whole and in order, or is dropped and counted.
package logqueue

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxQueuedBytes holds about 15,000 lines of a node's log, several for each stream of a storm.
const maxQueuedBytes = 4 << 20

// Queue is an io.Writer that is safe for concurrent use. Each call of Write is one message.
type Queue struct {
	output       io.Writer
	writtenCount atomic.Uint64

	mutex       sync.Mutex
	messages    [][]byte
	queuedBytes int
	// While droppedCount is positive, every message is dropped, so that one report marks the gap.
	droppedCount int
	reportDrops  func(output io.Writer, droppedCount int)
	// drained is nil unless a goroutine writes to output. That goroutine closes it.
	drained chan struct{}
}

// New returns a queue that writes to output.
func New(output io.Writer) *Queue {
	return &Queue{output: output, reportDrops: func(output io.Writer, droppedCount int) {
		fmt.Fprintf(output, "warning: %d messages were dropped while this output was blocked\n", droppedCount)
	}}
}

// Unwrap returns the output.
func (q *Queue) Unwrap() io.Writer { return q.output }

// SetDropReporter replaces the line of text that stands for dropped messages.
func (q *Queue) SetDropReporter(reportDrops func(output io.Writer, droppedCount int)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reportDrops = reportDrops
}

// Write queues or drops message. It never fails.
func (q *Queue) Write(message []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.droppedCount > 0 || q.queuedBytes+len(message) > maxQueuedBytes {
		q.droppedCount++
	} else {
		q.messages = append(q.messages, slices.Clone(message))
		q.queuedBytes += len(message)
	}
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drainMessages()
	}
	return len(message), nil
}

func (q *Queue) drainMessages() {
	for write := q.takeNextWrite(); write != nil; write = q.takeNextWrite() {
		write()
		q.writtenCount.Add(1)
	}
}

// takeNextWrite returns nil once the queue is drained.
func (q *Queue) takeNextWrite() func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case len(q.messages) > 0:
		message := q.messages[0]
		q.messages[0] = nil
		q.messages = q.messages[1:]
		q.queuedBytes -= len(message)
		return func() { _, _ = q.output.Write(message) } // No output remains for its error.
	case q.droppedCount > 0:
		droppedCount, reportDrops := q.droppedCount, q.reportDrops
		q.droppedCount = 0
		return func() { reportDrops(q.output, droppedCount) }
	default:
		close(q.drained)
		q.drained = nil
		return nil
	}
}

// Flush waits until the queue is drained, or the output has taken no message for stallTimeout.
func (q *Queue) Flush(stallTimeout time.Duration) {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	for drained != nil {
		writtenCount := q.writtenCount.Load()
		select {
		case <-drained:
			return
		case <-time.After(stallTimeout):
			if q.writtenCount.Load() == writtenCount {
				return
			}
		}
	}
}
