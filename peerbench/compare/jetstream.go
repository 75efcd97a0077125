package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"
)

const (
	setupTimeout       = 90 * time.Second
	setupRetryInterval = 500 * time.Millisecond
	requestTimeout     = 3 * time.Second
)

// runJetStream runs j on a new cluster with its data under directory. Setup is not measured.
func runJetStream(ctx context.Context, executable, directory, syncInterval string, j job) (result, error) {
	var cluster natsCluster
	defer cluster.stop()
	ctx, err := cluster.start(ctx, executable, directory, syncInterval)
	if err != nil {
		return result{}, err
	}
	publishers, err := createPublishers(ctx, &cluster, j)
	if err != nil {
		return result{}, err
	}
	setupCPUSeconds, setupErr := cluster.readCPUSeconds()
	if j.killAfter > 0 {
		defer time.AfterFunc(j.killAfter, func() { cluster.killServer(killedSite) }).Stop()
	}
	measured := runPublishers(ctx, publishers, j)
	totalCPUSeconds, totalErr := cluster.readCPUSeconds()
	measured.StreamsPerCore = float64(measured.AckedBytes) / streamBytesPerSecond / (totalCPUSeconds - setupCPUSeconds)
	return measured, errors.Join(context.Cause(ctx), setupErr, totalErr)
}

// createPublishers creates each publisher and its stream.
func createPublishers(ctx context.Context, cluster *natsCluster, j job) ([]*publisher, error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	publishers := make([]*publisher, j.streamCount)
	var group errgroup.Group
	for index := range publishers {
		home := index % siteCount
		p := &publisher{
			stream: fmt.Sprint("broadcast", index), home: home, addresses: cluster.clientAddresses[home],
			payload: make([]byte, j.getChunkBytes()), chunkInterval: j.chunkInterval,
		}
		rand.Read(p.payload)
		publishers[index] = p
		group.Go(func() error {
			for {
				err := createStream(ctx, p.addresses[home], p.stream, siteNames[home])
				if err == nil {
					return nil
				}
				if ctx.Err() != nil {
					return fmt.Errorf("create stream %s within %s: %w", p.stream, setupTimeout, errors.Join(context.Cause(ctx), err))
				}
				time.Sleep(setupRetryInterval)
			}
		})
	}
	return publishers, group.Wait()
}

// createStream is idempotent. It fails, after requesting a transfer, unless expectedLeader leads the stream.
func createStream(ctx context.Context, address, name, expectedLeader string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	connection, err := nats.Connect(address, nats.NoReconnect())
	if err != nil {
		return err
	}
	defer connection.Close()
	client, err := jetstream.New(connection)
	if err != nil {
		return err
	}
	stream, err := client.CreateStream(ctx, jetstream.StreamConfig{Name: name, Replicas: siteCount, Storage: jetstream.FileStorage})
	if err != nil {
		return err
	}
	info, err := stream.Info(ctx)
	if err != nil || info.Cluster.Leader == expectedLeader {
		return err
	}
	_, err = connection.RequestWithContext(ctx, "$JS.API.STREAM.LEADER.STEPDOWN."+name, fmt.Appendf(nil, `{"placement":{"preferred":%q}}`, expectedLeader))
	return errors.Join(fmt.Errorf("leader=%q, expected %q", info.Cluster.Leader, expectedLeader), err)
}

func runPublishers(ctx context.Context, publishers []*publisher, j job) (measured result) {
	ctx, cancel := context.WithTimeout(ctx, j.duration+drainTimeout)
	defer cancel()
	startTime := time.Now()
	var group sync.WaitGroup
	for index, p := range publishers {
		startDelay := j.rampDuration * time.Duration(index) / time.Duration(len(publishers))
		group.Go(func() { p.publishChunks(ctx, startTime.Add(startDelay), startTime.Add(j.duration)) })
	}
	group.Wait()

	var resumeSamples, ackSamples []float64
	for _, p := range publishers {
		measured.GeneratedBytes += len(p.ackSamples) * len(p.payload)
		measured.AckedBytes += p.ackedCount * len(p.payload)
		resumeSamples = append(resumeSamples, p.resumeSamples...)
		firstSteadyIndex := min(int(steadyAfter/j.chunkInterval), len(p.ackSamples))
		ackSamples = append(ackSamples, p.ackSamples[firstSteadyIndex:]...)
	}
	measured.Resume, measured.AckLatency = summarizeSamples(resumeSamples), summarizeSamples(ackSamples)
	return measured
}
