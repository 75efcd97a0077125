package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/internal/bench/load"
	"github.com/covey-live/baton/internal/localcluster"
)

const readinessTimeout = time.Minute

// auditSiteLosses checks that every acked byte can be read without the nodes and disks of any one site.
func (r *localRun) auditSiteLosses(ctx context.Context) error {
	for _, site := range r.plan.Sites {
		running := slices.DeleteFunc(slices.Clone(r.cluster.Nodes), func(node *localcluster.Node) bool { return node.GetPID() == 0 })
		if err := waitUntilReady(ctx, running); err != nil {
			return err
		}
		r.OnStage("auditing every stream without site " + site.Name)
		lost := slices.DeleteFunc(running, func(node *localcluster.Node) bool { return node.Site != site.Name })
		if err := errors.Join(
			applyToNodes(lost, (*localcluster.Node).Kill),
			r.runAudit(load.AuditRequest{LostSite: site.Name}),
			applyToNodes(lost, (*localcluster.Node).Start),
		); err != nil {
			return err
		}
	}
	return nil
}

func waitUntilReady(ctx context.Context, nodes []*localcluster.Node) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	return applyToNodes(nodes, func(node *localcluster.Node) error { return node.WaitUntilReady(ctx) })
}

// applyToNodes calls action for all nodes in parallel, and returns the first error.
func applyToNodes(nodes []*localcluster.Node, action func(*localcluster.Node) error) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return action(node) })
	}
	return group.Wait()
}
