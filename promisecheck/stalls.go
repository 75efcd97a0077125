package main

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/covey-live/baton/promisecheck/history"
)

// The machine is too busy for a verdict on timing if, within one sampleInterval, a timer is late or
// a thread waits for a CPU for longer than maxSchedulingDelay. Nodes have this process's priority.
const (
	sampleInterval     = 100 * time.Millisecond
	maxSchedulingDelay = 50 * time.Millisecond
)

func recordStalls(ctx context.Context, record *history.History) {
	waitTimes := map[int]uint64{}
	for previous := record.Now(); ctx.Err() == nil; {
		time.Sleep(sampleInterval)
		now := record.Now()
		delay := now - previous - sampleInterval
		threads, _ := procfs.AllThreads(os.Getpid())
		for _, thread := range threads {
			statistics, err := thread.Schedstat()
			if err == nil { // The thread may have exited.
				delay = max(delay, time.Duration(statistics.WaitingNanoseconds-waitTimes[thread.PID]))
				waitTimes[thread.PID] = statistics.WaitingNanoseconds
			}
		}
		if delay > maxSchedulingDelay {
			history.Append(record, &record.Stalls, history.Interval{Start: previous, End: now})
		}
		previous = now
	}
}
