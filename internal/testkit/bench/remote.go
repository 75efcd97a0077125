package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/bench/load"
	"github.com/covey-live/baton/internal/testkit/bench/report"
	"github.com/covey-live/baton/internal/testkit/workload"
	"github.com/covey-live/baton/protocol"
)

// RemoteOptions configure one machine's part of a run on a cluster that is already running.
type RemoteOptions struct {
	Options
	// Cluster reaches any node. CAFile is the source of its TLS configuration, if any.
	Cluster client.Config
	CAFile  string
	// Start is the same on all machines.
	Start time.Time
	// Home, if not empty, is where this machine is. The shards then divide only the streams and
	// nodes of Home, and the network supplies the delays of rtt_ms.
	Home workload.Selector
	// ShardIndex is from 0 to ShardCount - 1.
	ShardIndex, ShardCount int
}

// RunRemote runs one shard of a workload. Faults that act on nodes are the operator's to apply.
func RunRemote(ctx context.Context, options RemoteOptions) (*report.Measurements, error) {
	r, err := newRun(options.Options, false)
	if err != nil {
		return nil, err
	}
	if r.plan.Packets.IsEnabled {
		return nil, errors.New("packets.enabled emulates links on one machine, and is not available in a remote run")
	}
	job, err := options.createJob(ctx, r.plan)
	if err != nil {
		return nil, err
	}
	err = r.startWorkers(ctx, job)
	if err != nil {
		return nil, err
	}
	defer r.pool.Close()
	r.clock = workload.NewClock(options.Start)
	if r.clock.Now() > 0 {
		return nil, fmt.Errorf("the start time passed %v ago", r.clock.Now().Round(time.Millisecond))
	}
	r.OnStage(fmt.Sprintf("waiting %v for the start, with %d streams", -r.clock.Now().Round(time.Second), len(job.StreamIndexes)))
	err = r.clock.SleepUntil(ctx, -scrapeTimeout)
	if err != nil {
		return nil, err
	}
	monitor := options.newMonitor(r, job.URLs)
	monitor.discardHistory(ctx)
	defer r.startProgressReports(ctx)()
	err = r.runClients(ctx, monitor)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	r.OnStage("auditing every stream")
	return &r.result, r.runAudit(load.AuditRequest{})
}

func (o RemoteOptions) createJob(ctx context.Context, plan *workload.Plan) (load.Job, error) {
	if o.ShardIndex < 0 || o.ShardIndex >= o.ShardCount {
		return load.Job{}, fmt.Errorf("shard index is %d, expected at least 0 and below the shard count of %d", o.ShardIndex, o.ShardCount)
	}
	if !slices.ContainsFunc(plan.Sites, func(site workload.Site) bool { return o.isHome(site.GetLocation()) }) {
		return load.Job{}, fmt.Errorf("home %q names no site or region of the workload", o.Home)
	}
	urls, err := o.fetchURLs(ctx, plan.Nodes)
	return load.Job{
		StreamIndexes: selectShard(o, plan.Streams, func(stream *workload.Stream) bool { return o.isHome(stream.Home.GetLocation()) }),
		StreamPrefix:  fmt.Sprintf("bench-%d-", o.Start.Unix()),
		URLs:          urls,
		Token:         o.Cluster.Token,
		CAFile:        o.CAFile,
		HasRealDelays: o.Home != "",
	}, err
}

func (o RemoteOptions) fetchURLs(ctx context.Context, nodes []topology.Node) (map[topology.NodeID]string, error) {
	var status protocol.ClusterStatus
	err := client.Call(ctx, o.Cluster, http.MethodGet, "/v1/cluster", nil, &status)
	if err != nil {
		return nil, fmt.Errorf("list the nodes of the cluster: %w", err)
	}
	urls := map[topology.NodeID]string{}
	for _, node := range status.Nodes {
		urls[topology.NodeID(node.Name)] = node.URL
	}
	for _, node := range nodes {
		if urls[node.ID] == "" {
			return nil, fmt.Errorf("the workload has node %s, which the cluster lacks", node.ID)
		}
	}
	return urls, nil
}

func (o RemoteOptions) newMonitor(r *run, urls map[topology.NodeID]string) *monitor {
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: o.Cluster.TLS, DisableKeepAlives: true}}
	m := &monitor{}
	for _, index := range selectShard(o, r.plan.Nodes, o.isHome) {
		id := r.plan.Nodes[index].ID
		m.nodes = append(m.nodes, &nodeMonitor{httpClient: httpClient, url: urls[id], token: o.Cluster.Token})
		m.result.ExternalFaultCount += len(r.plan.NodeFaults[id])
	}
	return m
}

func (o RemoteOptions) isHome(node topology.Node) bool { return o.Home == "" || o.Home.Matches(node) }

// selectShard returns the indexes of this shard's part of the eligible elements.
func selectShard[T any](o RemoteOptions, elements []T, isEligible func(T) bool) (indexes []int) {
	rank := 0
	for index, element := range elements {
		if isEligible(element) {
			if rank%o.ShardCount == o.ShardIndex {
				indexes = append(indexes, index)
			}
			rank++
		}
	}
	return indexes
}
