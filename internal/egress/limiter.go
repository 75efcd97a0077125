package egress

// limiter runs a bounded number of tasks at once, in order. maxPendingRequests bounds its queue.
type limiter struct {
	freeSlots int
	queue     []func(release func())
}

func (l *limiter) runTask(task func(release func())) {
	if l.freeSlots == 0 {
		l.queue = append(l.queue, task)
		return
	}
	l.freeSlots--
	task(l.releaseSlot)
}

func (l *limiter) releaseSlot() {
	l.freeSlots++
	if len(l.queue) > 0 {
		task := l.queue[0]
		l.queue[0] = nil
		l.queue = l.queue[1:]
		l.runTask(task)
	}
}
