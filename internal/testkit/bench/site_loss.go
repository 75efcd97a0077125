package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/internal/testkit/bench/load"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/workload"
)

const (
	readinessTimeout = time.Minute
	repairTimeout    = 5 * time.Minute
)

// auditSiteLosses checks that every acked byte can be read without the nodes and disks of any one site.
func (r *localRun) auditSiteLosses(ctx context.Context, monitor *monitor) error {
	if len(r.plan.NodeFaults.ListBoundaries(func(f workload.Fault) bool { return f.Disk != workload.DiskSame })) > 0 {
		// Until repair restores the lost copies, the loss of another site would be the second one.
		r.waitForRepair(ctx, monitor)
	}
	for _, site := range r.plan.Sites {
		running := slices.DeleteFunc(slices.Clone(r.cluster.Nodes), func(node *localcluster.Node) bool { return node.GetPID() == 0 })
		err := waitUntilReady(ctx, running)
		if err != nil {
			return err
		}
		r.OnStage("auditing every stream without site " + site.Name)
		lost := slices.DeleteFunc(running, func(node *localcluster.Node) bool { return node.Site != site.Name })
		err = errors.Join(
			applyToNodes(lost, (*localcluster.Node).Kill),
			r.runAudit(load.AuditRequest{LostSite: site.Name}),
			applyToNodes(lost, (*localcluster.Node).Start),
		)
		if err != nil {
			return err
		}
	}
	return nil
}

// waitForRepair returns once no segment has been under-replicated for as long as nodes may
// take to notice one, or after repairTimeout.
func (r *localRun) waitForRepair(ctx context.Context, monitor *monitor) {
	r.OnStage("waiting for repair")
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	lastBacklogTime, detectionTime := r.clock.Now(), 4*r.settings.Repair.AuditDelay+3*time.Second
	for r.clock.Now() < lastBacklogTime+detectionTime && r.clock.SleepUntil(ctx, r.clock.Now()+time.Second) == nil {
		if monitor.sampleResources(ctx).UnderReplicatedSegmentCount > 0 {
			lastBacklogTime = r.clock.Now()
		}
	}
}

func waitUntilReady(ctx context.Context, nodes []*localcluster.Node) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	return applyToNodes(nodes, func(node *localcluster.Node) error { return node.WaitUntilReady(ctx) })
}

// applyToNodes calls action for all nodes in parallel, and returns the first error.
func applyToNodes[Node any](nodes []Node, action func(Node) error) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return action(node) })
	}
	return group.Wait()
}
