package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/testkit/workload"
)

// finalScrapeTimeout bounds how long reading a node's counters postpones its kill or pause.
const finalScrapeTimeout = 250 * time.Millisecond

// processController stops, pauses and restarts one node. One goroutine calls its methods.
type processController struct {
	*nodeMonitor
	// faults has only this node's.
	faults    workload.Schedule
	isStopped bool
}

func newProcessController(node *nodeMonitor, faults workload.Schedule) *processController {
	id := node.process.ID
	_, joinsLater := faults.FindJoinTime(id)
	return &processController{nodeMonitor: node, faults: workload.Schedule{id: faults[id]}, isStopped: joinsLater}
}

func (c *processController) listStepTimes() []time.Duration {
	times := c.faults.ListBoundaries(func(f workload.Fault) bool {
		return f.StopsProcess() || f.Type == workload.FaultPause || f.Type == workload.FaultAdd
	})
	for _, fault := range c.faults[c.process.ID] {
		if fault.StopsProcess() && fault.Disk == workload.DiskOld {
			times = append(times, fault.GetSnapshotTime())
		}
	}
	slices.Sort(times)
	return slices.Compact(times)
}

func (c *processController) applyStep(ctx context.Context, at time.Duration) error {
	var errs []error
	for index, fault := range c.faults[c.process.ID] {
		snapshotDirectory := fmt.Sprintf("%s.snapshot%d", c.process.DataDirectory, index)
		if fault.StopsProcess() && fault.Disk == workload.DiskOld && fault.GetSnapshotTime() == at {
			errs = append(errs, c.takeSnapshot(snapshotDirectory))
		}
		if fault.StopsProcess() && fault.Start == at {
			errs = append(errs, c.stopProcess(ctx, fault.Type), c.replaceDisk(fault.Disk, snapshotDirectory))
		}
	}
	joinTime, joinsLater := c.faults.FindJoinTime(c.process.ID)
	if c.isStopped && (!joinsLater || at >= joinTime) && !c.faults.HasFault(c.process.ID, at, workload.Fault.StopsProcess) {
		c.isStopped = false
		errs = append(errs, c.process.Start())
	}
	if !c.isStopped {
		errs = append(errs, c.setPaused(ctx, c.faults.HasFault(c.process.ID, at, workload.FaultPause.Matches)))
	}
	return errors.Join(errs...)
}

func (c *processController) stopProcess(ctx context.Context, faultType workload.FaultType) error {
	if c.isStopped {
		return nil
	}
	c.isStopped = true
	c.scrapeMetrics(ctx, finalScrapeTimeout)
	if faultType == workload.FaultKill {
		c.isPaused.Store(false)
		return c.process.Kill()
	}
	return errors.Join(c.setPaused(ctx, false), c.process.Terminate())
}

func (c *processController) setPaused(ctx context.Context, isPaused bool) error {
	if c.isPaused.Load() == isPaused {
		return nil
	}
	if isPaused {
		c.scrapeMetrics(ctx, finalScrapeTimeout)
		c.isPaused.Store(true)
		return c.process.Pause()
	}
	c.wasPaused.Store(true)
	c.isPaused.Store(false)
	defer c.scrapeMetrics(ctx, finalScrapeTimeout)
	return c.process.Resume()
}

func (c *processController) replaceDisk(disk workload.Disk, snapshotDirectory string) error {
	if disk == workload.DiskSame {
		return nil
	}
	err := os.RemoveAll(c.process.DataDirectory)
	if err != nil || disk == workload.DiskEmpty {
		return err
	}
	return os.Rename(snapshotDirectory, c.process.DataDirectory)
}

// takeSnapshot makes a crash-consistent copy of the data directory. Two passes copy almost
// everything while the node runs, so that the pause for the last pass is short.
func (c *processController) takeSnapshot(directory string) error {
	snapshot := &snapshot{source: c.process.DataDirectory, destination: directory}
	err := snapshot.copyChanges()
	if err != nil || c.isStopped || c.isPaused.Load() {
		return err
	}
	return errors.Join(snapshot.copyChanges(), c.process.Pause(), snapshot.copyChanges(), c.process.Resume())
}
