package repair

import "cmp"

// maxWaitingJobs bounds each priority of a queue at about 10 MB, which describes 2 TB of full segments.
const maxWaitingJobs = 1 << 14

// workQueue runs a bounded number of jobs at once, by priority and then in order, and one per key.
type workQueue[K comparable] struct {
	freeSlots int
	// priorities has the key of each waiting job, and that of each running job with runningPriority.
	priorities map[K]int
	waiting    [lowestPriority + 1][]job[K]
}

const runningPriority = -1

type job[K comparable] struct {
	key K
	// weight is the number of slots that the job takes. It starts once one is free.
	weight int
	// run calls release once, in a later event.
	run func(release func())
}

func newWorkQueue[K comparable](slotCount int) workQueue[K] {
	return workQueue[K]{freeSlots: slotCount, priorities: map[K]int{}}
}

// addJob queues run, unless key has a job that is running or at least as urgent.
// It returns false if the queue is full.
func (q *workQueue[K]) addJob(key K, priority int, run func(release func())) bool {
	return q.addWeightedJob(key, priority, 1, run)
}

func (q *workQueue[K]) addWeightedJob(key K, priority, weight int, run func(release func())) bool {
	priority = clampPriority(priority)
	if existing, found := q.priorities[key]; found && existing <= priority {
		return true
	}
	if len(q.waiting[priority]) == maxWaitingJobs {
		return false
	}
	q.priorities[key] = priority
	q.waiting[priority] = append(q.waiting[priority], job[K]{key, weight, run})
	q.startJobs()
	return true
}

func clampPriority(priority int) int { return min(max(priority, 0), lowestPriority) }

func (q *workQueue[K]) hasJob(key K) bool {
	_, found := q.priorities[key]
	return found
}

func (q *workQueue[K]) isHalfEmpty(priority int) bool {
	return len(q.waiting[priority]) <= maxWaitingJobs/2
}

func (q *workQueue[K]) startJobs() {
	for priority := range q.waiting {
		for q.freeSlots > 0 && len(q.waiting[priority]) > 0 {
			next := q.waiting[priority][0]
			q.waiting[priority][0] = job[K]{}
			q.waiting[priority] = q.waiting[priority][1:]
			if current, found := q.priorities[next.key]; !found || current != priority {
				continue // A more urgent job replaced it.
			}
			q.freeSlots -= next.weight
			q.priorities[next.key] = runningPriority
			next.run(func() {
				q.freeSlots += next.weight
				delete(q.priorities, next.key)
				q.startJobs()
			})
		}
	}
}

// runConcurrently starts run for every item, and calls done with the first error once all have completed.
func runConcurrently[T any](items []T, run func(item T, done func(error)), done func(error)) {
	pendingCount := len(items) + 1
	var firstErr error
	completeOne := func(err error) {
		firstErr = cmp.Or(firstErr, err)
		if pendingCount--; pendingCount == 0 {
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
