package main

import (
	"cmp"
	"context"
	"os/exec"
	"sync"

	"github.com/covey-live/baton/promisecheck/cluster"
	"github.com/covey-live/baton/promisecheck/history"
	"github.com/covey-live/baton/promisecheck/load"
)

// recordRun installs a cluster in directory, and records one run.
func recordRun(o options, directory string) (*history.History, error) {
	record := history.New()
	// The first release has no stream keys, events or times.
	record.StartsOnFirstRelease = o.oldExecutable != "" && exec.Command(o.oldExecutable, "key", "--help").Run() != nil
	nodes, err := cluster.Install(directory, cmp.Or(o.oldExecutable, o.executable), cluster.Topologies[o.seed%uint64(len(cluster.Topologies))], record)
	if err != nil {
		return nil, err
	}
	defer nodes.Close()
	clients := &load.Load{
		Cluster: nodes, History: record, Directory: directory, AgentExecutables: []string{o.executable},
		StreamCount: o.streamCount, Seed: o.seed, UsesKeys: !record.StartsOnFirstRelease, Transport: cmp.Or(o.transport, load.TransportMixed),
	}
	var extraSettings string
	if o.oldExecutable != "" {
		clients.AgentExecutables = append(clients.AgentExecutables, o.oldExecutable)
		clients.Transport = load.TransportTCP // The older nodes may lack QUIC. The agents still try it.
	}
	if !record.StartsOnFirstRelease {
		record.HasWebhook, extraSettings = true, load.WebhookSettings
		defer clients.StartWebhook()()
	}
	if err := nodes.Start(extraSettings); err != nil {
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
	if !record.StartsOnFirstRelease {
		clients.ReadClips()
	}
	schedule.RunWithoutSite(clients.AuditStreams)
	clients.WaitForEvents()
	clients.ListAllBroadcasts()
	return record, nil
}

func runSchedule(o options, schedule *cluster.Schedule) {
	ctx, cancel := context.WithTimeout(context.Background(), o.duration)
	defer cancel()
	switch {
	case o.rollsBack:
		schedule.UpgradeNodes(o.executable, o.duration/2, o.injectsFaults)
		schedule.UpgradeNodes(o.oldExecutable, o.duration/2, o.injectsFaults)
	case o.oldExecutable != "":
		schedule.UpgradeNodes(o.executable, o.duration, o.injectsFaults)
	case o.injectsFaults:
		schedule.InjectFaults(ctx)
	default:
		<-ctx.Done()
	}
}
