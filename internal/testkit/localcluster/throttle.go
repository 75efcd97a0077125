package localcluster

import (
	"context"
	"os"
	"sync"
	"time"
)

const (
	// throttlePeriod is the length of a run and a stop together, unless the run would be below minRunDuration.
	throttlePeriod = 20 * time.Millisecond
	// minRunDuration is ten times the latency of waking a process on a virtual machine.
	minRunDuration = 2 * time.Millisecond
	// maxStopDuration spreads the compensation for a late timer over several stops, so that none looks like a pause.
	maxStopDuration = 150 * time.Millisecond
)

// throttleTarget is the process that Throttle signals. It has its own mutex, because a holder of Node.mutex may be
// waiting for a reply of the stopped process.
type throttleTarget struct {
	mutex sync.Mutex
	// process is nil while the node is paused.
	process *os.Process
}

func (t *throttleTarget) setProcess(process *os.Process) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.process = process
}

func (t *throttleTarget) sendSignal(signal os.Signal) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.process != nil {
		_ = t.process.Signal(signal) // On Unix it fails only after the process has exited.
	}
}

// Throttle lets the node run for only 1/factor of the time until ctx ends, by alternating SIGSTOP and SIGCONT.
// It also applies after a restart, and does not end a pause. Calls for one node must not overlap.
func (n *Node) Throttle(ctx context.Context, factor float64) {
	runDutyCycle(ctx, factor, n.throttleTarget.sendSignal)
}

// runDutyCycle derives each stop from the measured times, so that late timers do not change the ratio.
// Its last signal is resumeSignal.
func runDutyCycle(ctx context.Context, factor float64, sendSignal func(os.Signal)) {
	runDuration := max(minRunDuration, time.Duration(float64(throttlePeriod)/factor))
	start := time.Now()
	var totalRunDuration time.Duration
	for ctx.Err() == nil {
		resumedAt := time.Now()
		sendSignal(resumeSignal)
		time.Sleep(runDuration)
		sendSignal(pauseSignal)
		totalRunDuration += time.Since(resumedAt)
		resumeAt := start.Add(time.Duration(factor * float64(totalRunDuration)))
		time.Sleep(min(time.Until(resumeAt), maxStopDuration))
	}
	sendSignal(resumeSignal)
}
