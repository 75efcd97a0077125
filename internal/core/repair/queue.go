package repair

import "cmp"

// maxWaitingJobs bounds each priority of a queue at about 10 MB, which describes 2 TB of full segments.
const maxWaitingJobs = 1 << 14

// workQueue runs a bounded number of jobs at once, by priority and then in order, and one per key.
// A job of priority 0 waits only for the slots of other such jobs, since the rest may be slow.
type workQueue[K comparable] struct {
	// freeSlots is what all running jobs leave, and freeFirstSlots what those that started with priority 0 leave.
	freeSlots, freeFirstSlots int
	jobs                      map[K]jobState
	lastID                    uint64
	waiting                   [lowestPriority + 1][]job[K]
	// mayStart, if not nil, can postpone the first of waitingCount jobs and all after it. It then calls retry later.
	mayStart func(key K, priority, waitingCount int, retry func()) bool
}

type jobState struct {
	// priority is the most urgent one with which the job was added, even after its start.
	priority  int
	isRunning bool
	// id is that of the key's latest job. An entry of workQueue.waiting with another one has been replaced.
	id uint64
}

type job[K comparable] struct {
	key K
	id  uint64
	// weight is the number of slots that the job takes. It starts once one is free.
	weight int
	// run calls release once, in a later event.
	run func(release func())
}

func newWorkQueue[K comparable](slotCount int) workQueue[K] {
	return workQueue[K]{freeSlots: slotCount, freeFirstSlots: slotCount, jobs: map[K]jobState{}}
}

// addJob queues run, unless key has a job that is running or at least as urgent.
// It returns false if the queue is full.
func (q *workQueue[K]) addJob(key K, priority int, run func(release func())) bool {
	return q.addWeightedJob(key, priority, 1, run)
}

func (q *workQueue[K]) addWeightedJob(key K, priority, weight int, run func(release func())) bool {
	priority = clampPriority(priority)
	if existing, found := q.jobs[key]; found && (existing.isRunning || existing.priority <= priority) {
		q.jobs[key] = jobState{min(existing.priority, priority), existing.isRunning, existing.id}
		return true
	}
	if len(q.waiting[priority]) == maxWaitingJobs {
		return false
	}
	q.lastID++
	q.jobs[key] = jobState{priority: priority, id: q.lastID}
	q.waiting[priority] = append(q.waiting[priority], job[K]{key, q.lastID, weight, run})
	q.startJobs()
	return true
}

func clampPriority(priority int) int { return min(max(priority, 0), lowestPriority) }

func (q *workQueue[K]) hasJob(key K) bool {
	_, found := q.jobs[key]
	return found
}

func (q *workQueue[K]) isWaiting(key K) bool { return q.hasJob(key) && !q.jobs[key].isRunning }

// getPriority returns the priority of the job of key, or lowestPriority if there is none.
func (q *workQueue[K]) getPriority(key K) int {
	if state, found := q.jobs[key]; found {
		return state.priority
	}
	return lowestPriority
}

func (q *workQueue[K]) isHalfEmpty(priority int) bool {
	return len(q.waiting[priority]) <= maxWaitingJobs/2
}

func (q *workQueue[K]) countWaitingJobs() (count int) {
	for _, jobs := range q.waiting {
		count += len(jobs)
	}
	return count
}

func (q *workQueue[K]) startJobs() {
	for priority := range q.waiting {
		for (q.freeSlots > 0 || priority == 0 && q.freeFirstSlots > 0) && len(q.waiting[priority]) > 0 {
			next := q.waiting[priority][0]
			isReplaced := q.jobs[next.key].id != next.id
			if !isReplaced && q.mayStart != nil && !q.mayStart(next.key, priority, q.countWaitingJobs(), q.startJobs) {
				return
			}
			q.waiting[priority][0] = job[K]{}
			q.waiting[priority] = q.waiting[priority][1:]
			if isReplaced {
				continue
			}
			q.addFreeSlots(priority, -next.weight)
			q.jobs[next.key] = jobState{priority, true, next.id}
			next.run(func() {
				q.addFreeSlots(priority, next.weight)
				delete(q.jobs, next.key)
				q.startJobs()
			})
		}
	}
}

func (q *workQueue[K]) addFreeSlots(priority, slotCount int) {
	q.freeSlots += slotCount
	if priority == 0 {
		q.freeFirstSlots += slotCount
	}
}

// runConcurrently starts run for every item, and calls done with the first error once all have completed.
func runConcurrently[T any](items []T, run func(item T, done func(error)), done func(error)) {
	pendingCount := len(items) + 1
	var firstErr error
	completeOne := func(err error) {
		firstErr = cmp.Or(firstErr, err)
		pendingCount--
		if pendingCount == 0 {
			done(firstErr)
		}
	}
	for _, item := range items {
		run(item, completeOne)
	}
	completeOne(nil)
}

// continueWith returns a callback that passes an error to fail, and otherwise calls next.
func continueWith(fail func(error), next func()) func(error) {
	return func(err error) {
		if err != nil {
			fail(err)
			return
		}
		next()
	}
}
