package budget

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/covey-live/baton/protocol"
)

// FairSlots admits tasks whose duration their clients decide. One tenant may use every slot that no other needs.
// At the capacity, a task preempts the newest one of a tenant with at least two more slots. It is safe for concurrent use.
type FairSlots struct {
	capacity            int
	queueTimeout        time.Duration
	fullErr, preemptErr error

	mutex sync.Mutex
	// usedCount includes the preempted tasks that have not released their slots. running does not, and is oldest first.
	usedCount int
	running   map[string][]*slotTask
	waiters   []*slotTask
}

type slotTask struct {
	tenant   string
	cancel   context.CancelCauseFunc
	admitted chan struct{}
}

// NewFairSlots returns capacity slots for work, a plural noun. A task that can preempt no other waits for queueTimeout.
func NewFairSlots(work string, capacity int, queueTimeout time.Duration) *FairSlots {
	return &FairSlots{
		capacity: capacity, queueTimeout: queueTimeout, running: map[string][]*slotTask{},
		fullErr:    protocol.Errorf(protocol.CodeOverloaded, "the node has %d %s, which is its limit", capacity, work),
		preemptErr: protocol.Errorf(protocol.CodeOverloaded, "the node has %d %s, which is its limit, and a token with fewer needs this one", capacity, work),
	}
}

// AcquireSlot returns a context that ends with protocol.CodeOverloaded if the task is preempted. The task must then call release soon.
func (s *FairSlots) AcquireSlot(ctx context.Context, tenant string) (taskCtx context.Context, release func(), err error) {
	task := &slotTask{tenant: tenant, admitted: make(chan struct{})}
	taskCtx, task.cancel = context.WithCancelCause(ctx)
	release = sync.OnceFunc(func() { s.removeTask(task) })
	timeout, isAdmitted := s.addTask(task)
	if isAdmitted {
		return taskCtx, release, nil
	}
	select {
	case <-task.admitted:
		return taskCtx, release, nil
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	release()
	return nil, nil, cmp.Or(context.Cause(ctx), s.fullErr)
}

func (s *FairSlots) addTask(task *slotTask) (timeout time.Duration, isAdmitted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waiters = append(s.waiters, task)
	if s.usedCount < s.capacity {
		s.admitWaiter()
		return 0, true
	}
	demand := len(s.running[task.tenant])
	for _, waiting := range s.waiters {
		if waiting.tenant == task.tenant {
			demand++
		}
	}
	var largest []*slotTask
	for _, tasks := range s.running {
		if len(tasks) > len(largest) {
			largest = tasks
		}
	}
	if len(largest) <= demand {
		return s.queueTimeout, false
	}
	preempted := largest[len(largest)-1]
	preempted.cancel(s.preemptErr)
	s.removeRunning(preempted)
	return QueueTimeout, false
}

func (s *FairSlots) removeTask(task *slotTask) {
	task.cancel(nil)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(s.waiters, task); index >= 0 {
		s.waiters = slices.Delete(s.waiters, index, index+1)
		return
	}
	s.removeRunning(task)
	s.usedCount--
	if len(s.waiters) > 0 {
		s.admitWaiter()
	}
}

// admitWaiter selects the first waiter of a tenant with the fewest slots. It requires the mutex.
func (s *FairSlots) admitWaiter() {
	task := slices.MinFunc(s.waiters, func(a, b *slotTask) int { return len(s.running[a.tenant]) - len(s.running[b.tenant]) })
	s.waiters = slices.DeleteFunc(s.waiters, func(other *slotTask) bool { return other == task })
	s.running[task.tenant] = append(s.running[task.tenant], task)
	s.usedCount++
	close(task.admitted)
}

// removeRunning requires the mutex.
func (s *FairSlots) removeRunning(task *slotTask) {
	s.running[task.tenant] = slices.DeleteFunc(s.running[task.tenant], func(other *slotTask) bool { return other == task })
	if len(s.running[task.tenant]) == 0 {
		delete(s.running, task.tenant)
	}
}
