package e2e

import (
	"context"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/synthetic"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// The outages of BenchmarkLiveFirst end at four phases of the keyframe interval.
const (
	liveOutageCount                                       = 4
	firstLiveOutage, liveOutagePeriod, liveOutageDuration = 15 * time.Second, 12500 * time.Millisecond, 4 * time.Second
	liveBenchmarkDuration                                 = firstLiveOutage + liveOutageCount*liveOutagePeriod
)

// delaySample is the time from the write of a chunk to its read in another city.
type delaySample struct{ readAt, delay time.Duration }

// BenchmarkLiveFirst interrupts the uplink of a 6 Mbit/s stream, on links with delay and loss.
func BenchmarkLiveFirst(b *testing.B) {
	for _, link := range []modem{
		{megabitsPerSecond: 7.5, roundTrip: 60 * time.Millisecond},
		{megabitsPerSecond: 9, roundTrip: 150 * time.Millisecond},
		{megabitsPerSecond: 10, roundTrip: 60 * time.Millisecond, lossPercent: 1},
		{megabitsPerSecond: 10, roundTrip: 100 * time.Millisecond, lossPercent: 3},
	} {
		for _, isLiveFirst := range []bool{true, false} {
			b.Run(fmt.Sprintf("%vMbps_%v_%v%%/live_first=%t", link.megabitsPerSecond, link.roundTrip, link.lossPercent, isLiveFirst), func(b *testing.B) {
				reportLiveDelays(b, measureLiveDelays(b, link, isLiveFirst))
			})
		}
	}
}

func measureLiveDelays(b *testing.B, link modem, isLiveFirst bool) (samples []delaySample) {
	network, spec := startUplinkNetwork(b, link), localcluster.DefaultSpec(b.TempDir())
	spec.Executable = testenv.BuildBaton(b)
	network.configureCluster(&spec)
	cluster, err := localcluster.Start(b.Context(), spec)
	require.NoError(b, err)
	defer cluster.Close()
	config := client.Config{Servers: localcluster.ListURLs(cluster.Nodes...), Token: cluster.Token, TLS: cluster.TLS, Dial: network.encoder.DialContext}
	config.DialUDP = func(ctx context.Context, address string) (net.Conn, error) {
		return network.encoder.DialContext(ctx, "udp", address)
	}
	publisher, err := client.NewPublisher(config, "news", client.PublisherOptions{LiveFirst: isLiveFirst, StateDirectory: b.TempDir()})
	require.NoError(b, err)
	defer publisher.Close()
	profile, err := synthetic.ParseProfile("6Mbps")
	require.NoError(b, err)

	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(b.Context(), liveBenchmarkDuration)
	defer cancel()
	go func() { // A failure shows in the delays.
		_ = synthetic.Encoder{Profile: profile}.Run(ctx, startedAt, profile.CountChunks(liveBenchmarkDuration), publisher.WriteChunk)
	}()
	for index := range time.Duration(liveOutageCount) {
		time.AfterFunc(firstLiveOutage+index*liveOutagePeriod, func() { network.isDown[0].Store(true) })
		time.AfterFunc(firstLiveOutage+index*liveOutagePeriod+liveOutageDuration, func() { network.isDown[0].Store(false) })
	}
	config.Servers, config.Dial, config.DialUDP = config.Servers[2:], network.server.DialContext, nil
	reader, err := client.NewReader(config, "news", client.ReaderOptions{Follow: true, UsesLiveLog: true})
	require.NoError(b, err)
	defer reader.Close()
	for chunk, err := reader.ReadChunk(ctx); err == nil; chunk, err = reader.ReadChunk(ctx) {
		samples = append(samples, delaySample{time.Since(startedAt), time.Since(startedAt) - chunk.Timestamp})
	}
	return samples
}

// reportLiveDelays gives the time after each outage from which the delay stays within 1 s of the usual one.
func reportLiveDelays(b *testing.B, samples []delaySample) {
	var steady []time.Duration
	for _, sample := range samples {
		if sample.readAt > firstLiveOutage/3 && sample.readAt < firstLiveOutage {
			steady = append(steady, sample.delay)
		}
	}
	require.NotEmpty(b, steady)
	slices.Sort(steady)
	usual := steady[len(steady)/2]
	b.ReportMetric(usual.Seconds(), "usual-s")
	b.ReportMetric(steady[len(steady)*99/100].Seconds(), "steady-p99-s")
	for index := range time.Duration(liveOutageCount) {
		returnedAt := firstLiveOutage + index*liveOutagePeriod + liveOutageDuration
		liveAt := returnedAt
		for sampleIndex, sample := range samples[:len(samples)-1] {
			isLate := sample.delay+samples[sampleIndex+1].readAt-sample.readAt > usual+time.Second
			if isLate && sample.readAt < returnedAt+liveOutagePeriod-liveOutageDuration-time.Second {
				liveAt = max(liveAt, samples[sampleIndex+1].readAt)
			}
		}
		b.ReportMetric((liveAt - returnedAt).Seconds(), fmt.Sprintf("live-after-outage-%d-s", index+1))
	}
}
