package storage

import (
	"sync"
	"time"

	"github.com/covey-live/baton/internal/node/stack"
)

// taskGroup owns every goroutine of a store. Goroutines start on demand and end when they run out
// of work, so an idle store has almost none.
type taskGroup struct {
	mutex   sync.Mutex // orders start against stopAndWait
	running sync.WaitGroup
	stopped chan struct{}
}

// start runs task in a new goroutine, unless the group is stopped.
func (g *taskGroup) start(task func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isStopped() {
		g.running.Go(func() {
			stack.Grow()
			task()
		})
	}
}

// run is like start, but runs task on the calling goroutine.
func (g *taskGroup) run(task func()) {
	g.mutex.Lock()
	if g.isStopped() {
		g.mutex.Unlock()
		return
	}
	g.running.Add(1)
	g.mutex.Unlock()
	defer g.running.Done()
	task()
}

func (g *taskGroup) isStopped() bool {
	select {
	case <-g.stopped:
		return true
	default:
		return false
	}
}

// sleep waits for duration. It returns false as soon as the group is stopped.
func (g *taskGroup) sleep(duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-g.stopped:
		case <-time.After(duration):
		}
	}
	return !g.isStopped()
}

func (g *taskGroup) stopAndWait() {
	g.mutex.Lock()
	close(g.stopped)
	g.mutex.Unlock()
	g.running.Wait()
}

// workerPool runs jobs in submission order on at most maxWorkers goroutines.
type workerPool struct {
	tasks               *taskGroup
	maxWorkers, maxJobs int

	mutex       sync.Mutex
	jobs        []func()
	workerCount int
}

// submit queues job. It returns false if maxJobs are already waiting.
func (p *workerPool) submit(job func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.jobs) >= p.maxJobs {
		return false
	}
	p.jobs = append(p.jobs, job)
	if p.workerCount < p.maxWorkers {
		p.workerCount++
		p.tasks.start(p.runJobs)
	}
	return true
}

func (p *workerPool) runJobs() {
	for job := p.takeJob(); job != nil; job = p.takeJob() {
		job()
	}
}

func (p *workerPool) takeJob() (job func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.jobs) == 0 || p.tasks.isStopped() {
		p.workerCount--
		return nil
	}
	job, p.jobs[0] = p.jobs[0], nil
	p.jobs = p.jobs[1:]
	return job
}
