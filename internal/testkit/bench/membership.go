package bench

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/covey-live/baton/internal/testkit/bench/report"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/workload"
)

// changeTimeout is how long after the drain the membership changes may continue.
const changeTimeout = 5 * time.Minute

// applyChanges runs the membership changes one at a time, and returns after the last one.
func (r *localRun) applyChanges(ctx context.Context, monitor *monitor) *report.Measurements {
	ctx, cancel := context.WithDeadline(ctx, r.clock.Start.Add(r.plan.GetDrainEnd()+changeTimeout))
	defer cancel()
	result := &report.Measurements{}
	for _, change := range r.plan.ListChanges() {
		description := fmt.Sprint(change.Type, " ", change.Nodes)
		start := max(change.At, r.clock.Now())
		err := r.applyChange(ctx, change, monitor)
		if err != nil {
			result.InvalidReasons = append(result.InvalidReasons, fmt.Sprintf("the change %q was not applied: %v", description, err))
			break
		}
		result.Changes = append(result.Changes, report.Change{Description: description, StartSeconds: start.Seconds(), EndSeconds: r.clock.Now().Seconds()})
	}
	return result
}

func (r *localRun) applyChange(ctx context.Context, change workload.Change, monitor *monitor) error {
	err := r.clock.SleepUntil(ctx, change.At)
	if err != nil {
		return err
	}
	arguments := []string{"cluster", string(change.Type)}
	if change.Type == workload.FaultAdd {
		arguments = append(arguments, "--directory", r.cluster.Directory, "--topology", filepath.Join(r.cluster.Directory, localcluster.TopologyFileName))
	}
	var targets []*nodeMonitor
	var members []*localcluster.Node
	for _, node := range monitor.nodes {
		if slices.Contains(change.Nodes, node.process.ID) {
			targets, arguments = append(targets, node), append(arguments, string(node.process.ID))
		} else {
			members = append(members, node.process)
		}
	}
	err = r.runClientCommand(ctx, members, arguments)
	if err != nil || change.Type == workload.FaultAdd {
		return err
	}
	return applyToNodes(targets, func(node *nodeMonitor) error { return eraseNode(ctx, node) })
}

func (r *localRun) runClientCommand(ctx context.Context, servers []*localcluster.Node, arguments []string) error {
	arguments = append([]string{r.Executable}, arguments...)
	if r.links != nil {
		arguments = r.links.clientHost.WrapCommand(arguments...)
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), "BATON_SERVER="+strings.Join(localcluster.ListURLs(servers...), ","),
		"BATON_TOKEN="+r.cluster.Token, "BATON_TOKEN_FILE=", "BATON_CA_FILE="+r.getCAFile())
	output, err := command.CombinedOutput()
	if err != nil {
		lines := strings.Split(strings.TrimSpace(string(output)), "\n")
		return fmt.Errorf("%w: %s", err, lines[len(lines)-1])
	}
	return nil
}

// eraseNode stops a removed node and deletes its data, so that the audit cannot depend on it.
func eraseNode(ctx context.Context, node *nodeMonitor) error {
	if node.process.GetPID() != 0 {
		node.scrapeMetrics(ctx, finalScrapeTimeout)
		err := node.process.Terminate()
		if err != nil {
			return err
		}
	}
	return os.RemoveAll(node.process.DataDirectory)
}
