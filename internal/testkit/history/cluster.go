package history

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/witness"
	"github.com/covey-live/baton/internal/node/metrics"
	"github.com/covey-live/baton/internal/node/storage"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// AddToCluster stops a cluster that still has its initial map, adds streams, and starts it again.
func AddToCluster(ctx context.Context, cluster *localcluster.Cluster, streams ...Streams) error {
	clusterMap := buildMap(cluster)
	for _, step := range []func(*localcluster.Node) error{
		(*localcluster.Node).Terminate,
		func(node *localcluster.Node) error { return writeDirectory(node, clusterMap, streams) },
		(*localcluster.Node).Start,
		func(node *localcluster.Node) error { return node.WaitUntilReady(ctx) },
	} {
		var group errgroup.Group
		for _, node := range cluster.Nodes {
			group.Go(func() error { return step(node) })
		}
		err := group.Wait()
		if err != nil {
			return err
		}
	}
	return nil
}

func buildMap(cluster *localcluster.Cluster) *topology.Map {
	var members []topology.Node
	for _, node := range cluster.Nodes {
		members = append(members, node.Node)
	}
	return topology.NewMap(members, topology.DefaultShardCount)
}

func writeDirectory(node *localcluster.Node, clusterMap *topology.Map, streams []Streams) error {
	var mutex sync.Mutex
	runEvent := func(event func()) {
		mutex.Lock()
		defer mutex.Unlock()
		event()
	}
	store, err := storage.Open(storage.Config{Directory: node.DataDirectory, Run: runEvent, BufferedIO: true})
	if err != nil {
		return err
	}
	stores := Stores{
		Env:       &env.Env{Self: node.ID, Topology: topology.NewView(clusterMap), Metrics: metrics.NewExporter(prometheus.NewRegistry()), Logger: slog.Default(), Witness: witness.Open(nil, 0)},
		Chunks:    store.Chunks(),
		Registers: store.Registers(),
		RunWrites: func(writes []func(func(error))) (err error) {
			results := make(chan error, len(writes))
			runEvent(func() {
				for _, write := range writes {
					write(func(err error) { results <- err })
				}
			})
			for range writes {
				err = cmp.Or(err, <-results)
			}
			return err
		},
	}
	for _, group := range streams {
		err = errors.Join(err, group.WriteStores(stores))
	}
	return errors.Join(err, store.Close())
}
