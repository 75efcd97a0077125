package read

// limiter runs a bounded number of tasks at once, in order. maxPendingRequests bounds its queue.
type limiter struct {
	// slotCount may change while a task runs.
	slotCount    int
	runningCount int
	queue        []func(release func())
}

func (l *limiter) hasFreeSlot() bool { return l.runningCount < l.slotCount }

func (l *limiter) runTask(task func(release func())) {
	l.queue = append(l.queue, task)
	l.startTasks()
}

func (l *limiter) releaseSlot() {
	l.runningCount--
	l.startTasks()
}

func (l *limiter) startTasks() {
	for len(l.queue) > 0 && l.hasFreeSlot() {
		task := l.queue[0]
		l.queue[0] = nil
		l.queue = l.queue[1:]
		l.runningCount++
		task(l.releaseSlot)
	}
}
