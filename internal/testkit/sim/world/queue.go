package world

import "time"

// event is a scheduled action.
type event struct {
	// action is nil once the event is stopped.
	action func()
	// boot is nil for an event that belongs to no node.
	boot *boot
	// isTimer distinguishes the timers of state machines from messages and disk completions.
	isTimer bool
}

// Stop implements env.Timer.
func (e *event) Stop() { e.action = nil }

type queueEntry struct {
	due      time.Duration
	sequence uint64
	event    *event
}

func (e queueEntry) isBefore(other queueEntry) bool {
	return e.due < other.due || e.due == other.due && e.sequence < other.sequence
}

// eventQueue is a binary min-heap. It is the simulator's inner loop, where container/heap would
// add two allocations and several indirect calls to each event.
type eventQueue struct {
	entries      []queueEntry
	lastSequence uint64
}

func (q *eventQueue) push(due time.Duration, scheduled *event) {
	q.lastSequence++
	q.entries = append(q.entries, queueEntry{due, q.lastSequence, scheduled})
	q.siftUp(len(q.entries) - 1)
}

// popDue removes the first event that is not stopped, or returns nil if none is due by deadline.
func (q *eventQueue) popDue(deadline time.Duration) (*event, time.Duration) {
	for len(q.entries) > 0 && q.entries[0].due <= deadline {
		first, lastIndex := q.entries[0], len(q.entries)-1
		q.entries[0] = q.entries[lastIndex]
		q.entries = q.entries[:lastIndex]
		q.siftDown(0)
		if first.event.action != nil {
			return first.event, first.due
		}
	}
	return nil, 0
}

// advanceTimers makes the timers of owner due earlier by delta, but not before now.
func (q *eventQueue) advanceTimers(owner *boot, delta, now time.Duration) {
	for index := range q.entries {
		if entry := &q.entries[index]; entry.event.isTimer && entry.event.boot == owner {
			entry.due = max(entry.due-delta, now)
			q.siftUp(index)
		}
	}
}

func (q *eventQueue) siftUp(index int) {
	for index > 0 {
		parent := (index - 1) / 2
		if !q.entries[index].isBefore(q.entries[parent]) {
			return
		}
		q.entries[index], q.entries[parent] = q.entries[parent], q.entries[index]
		index = parent
	}
}

func (q *eventQueue) siftDown(index int) {
	for {
		child := 2*index + 1
		if child+1 < len(q.entries) && q.entries[child+1].isBefore(q.entries[child]) {
			child++
		}
		if child >= len(q.entries) || !q.entries[child].isBefore(q.entries[index]) {
			return
		}
		q.entries[index], q.entries[child] = q.entries[child], q.entries[index]
		index = child
	}
}
