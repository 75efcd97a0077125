package main

import (
	"cmp"
	"context"
	"sync"

	"github.com/covey-live/baton/promisecheck/cluster"
	"github.com/covey-live/baton/promisecheck/history"
	"github.com/covey-live/baton/promisecheck/load"
)

// recordRun installs a cluster in directory, and records one run.
func recordRun(o options, directory string) (*history.History, error) {
	record := history.New()
	topology := cluster.Topologies[o.seed%uint64(len(cluster.Topologies))]
	if o.isLarge {
		topology = cluster.LargeTopology
	}
	nodes, err := cluster.Install(directory, cmp.Or(o.oldExecutable, o.executable), topology, record)
	if err != nil {
		return nil, err
	}
	defer nodes.Close()
	clients := &load.Load{
		Cluster: nodes, History: record, Directory: directory, AgentExecutables: []string{o.executable},
		StreamCount: o.streamCount, Seed: o.seed, ReadsOutputs: o.readsOutputs,
	}
	if o.oldExecutable != "" {
		clients.AgentExecutables = append(clients.AgentExecutables, o.oldExecutable)
	}
	defer clients.StartWebhook()()
	settings := load.WebhookSettings
	if o.readsOutputs {
		settings += "\n" + load.OutputSettings
	}
	err = nodes.Start(settings)
	if err != nil {
		return nil, err
	}

	var group sync.WaitGroup
	loadContext, stopLoad := context.WithCancel(context.Background())
	stallContext, stopStallDetection := context.WithCancel(context.Background())
	group.Go(func() { recordStalls(stallContext, record) })
	group.Go(func() {
		defer stopStallDetection()
		clients.Run(loadContext)
	})
	schedule := nodes.NewSchedule(o.seed)
	runSchedule(o, schedule)
	stopLoad()
	group.Wait()

	clients.AuditStreams(nodes.Nodes)
	clients.ReadClips()
	schedule.RunWithoutSite(func(remaining []*cluster.Node) {
		clients.AuditStreams(remaining)
		clients.ReadRemainders()
		clients.ReadRecordings(remaining)
	})
	clients.WaitForEvents()
	clients.ListAllBroadcasts()
	return record, nil
}

func runSchedule(o options, schedule *cluster.Schedule) {
	ctx, cancel := context.WithTimeout(context.Background(), o.duration)
	defer cancel()
	switch {
	case o.oldExecutable != "":
		schedule.UpgradeNodes(o.executable, o.duration, o.injectsFaults)
	case o.injectsFaults:
		schedule.InjectFaults(ctx)
	default:
		<-ctx.Done()
	}
}
