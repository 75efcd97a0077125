// Package eventqueue orders the events that wait for a busy node. The node and the simulator share it.
// See journal/event-queue.md.
//
// Invariants:
//   - Events of one priority leave in the order of their arrival, so a timeout never precedes a reply or a chunk that waits already.
//   - While events of both priorities wait, one of PriorityNew follows every maxConsecutiveCount of PriorityInProgress.
package eventqueue

// Priority is the class of an event.
type Priority int

const (
	// PriorityInProgress is for peers' messages, disk completions, timers and the input of established sessions. They share one
	// priority, because other nodes derive their timeouts for this node's replies and renewals from the delay of its pongs.
	PriorityInProgress Priority = iota
	// PriorityNew is for an event that starts an operation: a new session or a request.
	PriorityNew
)

// maxConsecutiveCount is about the number of events that one new session causes on its node, so
// a node whose queue never empties gives about half of its events to operations that it has just started.
const maxConsecutiveCount = 32

// Queue holds events of type T. The zero value is empty. It is not safe for concurrent use.
type Queue[T any] struct {
	events [PriorityNew + 1][]T
	// consecutiveCount counts the events that have passed the first of PriorityNew.
	consecutiveCount int
}

// Len returns the number of events.
func (q *Queue[T]) Len() int { return len(q.events[PriorityInProgress]) + len(q.events[PriorityNew]) }

// Push adds event after the others of its priority.
func (q *Queue[T]) Push(priority Priority, event T) {
	q.events[priority] = append(q.events[priority], event)
}

// Peek returns the oldest event of priority.
func (q *Queue[T]) Peek(priority Priority) (event T, found bool) {
	if len(q.events[priority]) == 0 {
		return event, false
	}
	return q.events[priority][0], true
}

// Pop removes the next event. The queue must not be empty.
func (q *Queue[T]) Pop() (event T) {
	events := &q.events[PriorityInProgress]
	switch {
	case len(q.events[PriorityNew]) == 0:
	case len(*events) == 0 || q.consecutiveCount == maxConsecutiveCount:
		events, q.consecutiveCount = &q.events[PriorityNew], 0
	default:
		q.consecutiveCount++
	}
	event, (*events)[0] = (*events)[0], event
	*events = (*events)[1:]
	return event
}
