package bench

import (
	"context"
	"time"

	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/workload"
)

// applyCPUFaults applies the slow_cpu faults of node. The node is not throttled when it returns, after ctx has ended.
func (i *injector) applyCPUFaults(ctx context.Context, node *localcluster.Node) {
	nodeFaults := i.plan.NodeFaults[node.ID]
	times := workload.Schedule{node.ID: nodeFaults}.ListBoundaries(workload.FaultSlowCPU.Matches)
	stopThrottle := func() {}
	i.runSteps(ctx, times, func(ctx context.Context, at time.Duration) error {
		stopThrottle()
		if factor := getSlowdownFactor(nodeFaults, at); factor > 1 {
			stopThrottle = startTask(ctx, func(ctx context.Context) { node.Throttle(ctx, factor) })
		}
		return nil
	})
	<-ctx.Done()
	stopThrottle()
}

// getSlowdownFactor returns the highest factor at the given time, or 1.
func getSlowdownFactor(nodeFaults []workload.NodeFault, at time.Duration) float64 {
	factor := 1.0
	for _, fault := range nodeFaults {
		if fault.Type == workload.FaultSlowCPU && fault.Contains(at) {
			factor = max(factor, fault.SlowdownFactor)
		}
	}
	return factor
}
