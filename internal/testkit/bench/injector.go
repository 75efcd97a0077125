package bench

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/bench/report"
	"github.com/covey-live/baton/internal/testkit/faults"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/workload"
)

// injector applies the node faults of a plan. Whenever a fault starts or ends, it brings each node
// to the state that all faults at that time require, so faults may overlap. No step runs early,
// and a slow step delays only later steps of its own kind on its own node.
type injector struct {
	plan    *workload.Plan
	clock   workload.Clock
	monitor *monitor

	mutex  sync.Mutex
	result report.Measurements
	// conditionTimes maps the planned time of a change of conditions to when the last node applied it.
	conditionTimes map[time.Duration]time.Duration
}

func newInjector(plan *workload.Plan, clock workload.Clock, monitor *monitor) *injector {
	return &injector{
		plan: plan, clock: clock, monitor: monitor, conditionTimes: map[time.Duration]time.Duration{},
		result: report.Measurements{FaultCounts: map[workload.FaultType]int{}},
	}
}

// applyFaults applies the faults of the plan, and those from unplanned, until ctx ends.
func (i *injector) applyFaults(ctx context.Context, unplanned <-chan workload.Fault) {
	conditionTimes := i.plan.NodeFaults.ListBoundaries(func(f workload.Fault) bool {
		return f.Type == workload.FaultPartition || f.Type == workload.FaultSlowDisk || f.Type == workload.FaultSharedDisk || f.Type == workload.FaultSlowLink
	})
	var group sync.WaitGroup
	for _, node := range i.monitor.nodes {
		controller := newProcessController(node, i.plan.NodeFaults)
		group.Go(func() { i.runSteps(ctx, controller.listStepTimes(), controller.applyStep) })
		group.Go(func() { i.runSteps(ctx, conditionTimes, i.newConditionStep(node.process)) })
		group.Go(func() { i.applyCPUFaults(ctx, node.process) })
	}
	for ctx.Err() == nil {
		select {
		case fault := <-unplanned:
			i.startUnplannedFault(ctx, &group, fault)
		case <-ctx.Done():
		}
	}
	group.Wait()
}

func (i *injector) startUnplannedFault(ctx context.Context, group *sync.WaitGroup, fault workload.Fault) {
	interval := workload.Interval{Start: fault.At.Duration, End: fault.At.Duration + fault.Duration.Duration}
	for _, node := range i.monitor.nodes {
		if fault.Target.Matches(node.process.Node) {
			i.result.FaultCounts[fault.Type]++
			controller := newProcessController(node, workload.Schedule{node.process.ID: {{Fault: fault, Interval: interval}}})
			group.Go(func() { i.runSteps(ctx, controller.listStepTimes(), controller.applyStep) })
		}
	}
}

// runSteps calls step at each of times. Once ctx ends, only overdue steps run.
func (i *injector) runSteps(ctx context.Context, times []time.Duration, step func(ctx context.Context, at time.Duration) error) {
	for _, at := range times {
		err := i.clock.SleepUntil(ctx, at)
		if err != nil && at > i.clock.Now() {
			return
		}
		err = step(ctx, at)
		if err != nil {
			i.mutex.Lock()
			i.result.InvalidReasons = append(i.result.InvalidReasons, fmt.Sprintf("the fault step at %v was not applied: %v", at, err))
			i.mutex.Unlock()
		}
	}
}

func (i *injector) newConditionStep(node *localcluster.Node) func(context.Context, time.Duration) error {
	var current faults.Conditions
	return func(_ context.Context, at time.Duration) error {
		required := getConditions(i.plan, node.Node, at)
		if reflect.DeepEqual(required, current) {
			return nil
		}
		current = required
		err := node.SetConditions(required)
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.conditionTimes[at] = i.clock.Now()
		return err
	}
}

// getConditions omits the network faults of a run on packets, which packetLinks applies.
func getConditions(plan *workload.Plan, node topology.Node, at time.Duration) (conditions faults.Conditions) {
	for _, sender := range plan.Nodes {
		if !plan.Packets.IsEnabled && plan.NodeFaults.IsBlocked(sender, node, at) {
			conditions.BlockedFrom = append(conditions.BlockedFrom, sender.ID)
		}
	}
	for _, fault := range plan.NodeFaults[node.ID] {
		if fault.Type == workload.FaultSlowDisk && fault.Contains(at) {
			conditions.SyncDelay += fault.DiskLatency.Duration
			conditions.DiskBitsPerSecond = cmp.Or(1000*fault.BandwidthKbps, conditions.DiskBitsPerSecond)
		}
		if fault.Type == workload.FaultSharedDisk && fault.Contains(at) {
			conditions.SharedDiskBitsPerSecond = 1000 * fault.BandwidthKbps
		}
		if !plan.Packets.IsEnabled && fault.Type == workload.FaultSlowLink && fault.Contains(at) {
			conditions.LinkBitsPerSecond = 1000 * fault.BandwidthKbps
		}
	}
	return conditions
}

// findIsolations returns the planned isolations, each starting when it was fully applied.
func (i *injector) findIsolations() map[string]workload.Intervals {
	isolations := i.plan.NodeFaults.FindIsolations(i.plan.Nodes)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, intervals := range isolations {
		for index, interval := range intervals {
			intervals[index].Start = max(interval.Start, i.conditionTimes[interval.Start])
		}
	}
	return isolations
}

// getMeasurements counts the faults, after applyFaults has returned.
func (i *injector) getMeasurements() *report.Measurements {
	lateCount := 0
	countFault := func(faultType workload.FaultType, start time.Duration) {
		if start <= i.plan.GetDrainEnd() {
			i.result.FaultCounts[faultType]++
		} else {
			lateCount++
		}
	}
	for _, nodeFaults := range i.plan.NodeFaults {
		for _, fault := range nodeFaults {
			countFault(fault.Type, fault.Start)
		}
	}
	for _, start := range i.plan.DisconnectTimes {
		countFault(workload.FaultDisconnect, start)
	}
	if lateCount > 0 {
		i.result.InvalidReasons = append(i.result.InvalidReasons, fmt.Sprintf("%d faults were not applied, because they start after the drain", lateCount))
	}
	return &i.result
}
