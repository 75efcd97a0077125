package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// startLimitsCluster starts three TLS nodes. Each benchmark of this file is one run: use -benchtime 1x.
func startLimitsCluster(b *testing.B, cpuCount int, executablePrefix string) *localcluster.Cluster {
	spec := localcluster.DefaultSpec(b.TempDir())
	spec.Executable, spec.Sites, spec.ClientTLS = testenv.BuildBaton(b), spec.Sites[:3], true
	spec.Configure = func(settings *config.Node) { settings.MaxCPUCount = cpuCount }
	prefixExecutable(b, &spec, executablePrefix)
	cluster, err := localcluster.Start(b.Context(), spec)
	require.NoError(b, err)
	b.Cleanup(cluster.Close)
	return cluster
}

// liveLoad runs streams in real time, and records the delay from each chunk's due time to its ack.
type liveLoad struct {
	mutex     sync.Mutex
	ackDelays []time.Duration
}

const liveChunksPerSecond = 10

func (l *liveLoad) startStream(b *testing.B, settings client.Config, stream string, bitsPerSecond int, options client.PublisherOptions) {
	payload, startTime, ackedCount := make([]byte, bitsPerSecond/8/liveChunksPerSecond), time.Now(), 0
	getDueTime := func(index int) time.Time {
		return startTime.Add(time.Duration(index) * time.Second / liveChunksPerSecond)
	}
	options.OnAck = func(offset protocol.Offset) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for ; ackedCount < int(offset)/len(payload); ackedCount++ {
			l.ackDelays = append(l.ackDelays, time.Since(getDueTime(ackedCount)))
		}
	}
	publisher, err := client.NewPublisher(settings, stream, options)
	require.NoError(b, err)
	b.Cleanup(func() { _ = publisher.Close() }) // The last chunks are unacked.
	go func() {
		for index, err := 0, error(nil); err == nil && b.Context().Err() == nil; index++ {
			time.Sleep(time.Until(getDueTime(index)))
			_, err = publisher.Write(payload)
		}
	}()
}

// measureAcks returns the number of chunks acked in the next duration, and their p99 delay.
func (l *liveLoad) measureAcks(duration time.Duration) (chunkCount int, p99 time.Duration) {
	l.mutex.Lock()
	l.ackDelays = nil
	l.mutex.Unlock()
	time.Sleep(duration)
	l.mutex.Lock()
	delays := slices.Clone(l.ackDelays)
	l.mutex.Unlock()
	slices.Sort(delays)
	if len(delays) == 0 {
		return 0, 0
	}
	return len(delays), delays[len(delays)*99/100]
}

func newClientConfig(cluster *localcluster.Cluster, nodeIndex int) client.Config {
	nodes := slices.Concat(cluster.Nodes[nodeIndex:], cluster.Nodes[:nodeIndex])
	return client.Config{Servers: localcluster.ListURLs(nodes...), Token: cluster.Token, TLS: cluster.TLS}
}

// BenchmarkLargeChunks has 300 publishers send one chunk of 4 MiB each to one node.
func BenchmarkLargeChunks(b *testing.B) {
	cluster, payload := startLimitsCluster(b, 2, "exec"), make([]byte, protocol.MaxPayloadBytes)
	settings := newClientConfig(cluster, 0)
	settings.Servers = settings.Servers[:1]
	b.ResetTimer()
	var publishers errgroup.Group
	for index := range 300 {
		publishers.Go(func() error {
			publisher, err := client.NewPublisher(settings, fmt.Sprint("large-", index), client.PublisherOptions{})
			if err != nil {
				return err
			}
			err = publisher.WriteChunk(b.Context(), payload, 0, 0)
			return errors.Join(err, publisher.Flush(b.Context()), publisher.Close())
		})
	}
	require.NoError(b, publishers.Wait())
	b.ReportMetric(float64(cluster.Nodes[0].GetUsage().PeakRSSBytes)/1e6, "peak-RSS-MB")
}

// BenchmarkRequestFlood has 500 clients repeat one request to a node that owns 10 streams of 6 Mbps.
func BenchmarkRequestFlood(b *testing.B) {
	cluster, load := startLimitsCluster(b, 2, "exec"), &liveLoad{}
	for index := range 10 {
		load.startStream(b, newClientConfig(cluster, 0), fmt.Sprint("live-", index), 6_000_000, client.PublisherOptions{})
	}
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: cluster.TLS, MaxIdleConnsPerHost: 500}}
	defer httpClient.CloseIdleConnections()
	for _, path := range []string{"none", "/healthz", "/readyz", "/metrics", "/v1/cluster", "/v1/streams", "/v1/streams/live-0"} {
		b.Run(path, func(b *testing.B) {
			time.Sleep(2 * time.Second)
			var clients sync.WaitGroup
			defer clients.Wait()
			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			for range 500 {
				clients.Go(func() {
					for path != "none" && ctx.Err() == nil {
						response, err := httpClient.Get(cluster.Nodes[0].URL + path + "?token=" + cluster.Token)
						if err == nil {
							_, _ = io.Copy(io.Discard, response.Body)
							response.Body.Close()
						}
					}
				})
			}
			chunkCount, p99 := load.measureAcks(4 * time.Second)
			require.NotZero(b, chunkCount)
			b.ReportMetric(float64(p99.Milliseconds()), "ack-p99-ms")
		})
	}
}

// startOneCPULoad returns three nodes that share one CPU, with streamCount established streams of 64 kbps.
func startOneCPULoad(b *testing.B, streamCount int) (*localcluster.Cluster, *liveLoad) {
	prefix := fmt.Sprintf("exec %s -c %d", testenv.RequireProgram(b, "taskset"), runtime.NumCPU()-1)
	cluster, load := startLimitsCluster(b, 1, prefix), &liveLoad{}
	for index := range streamCount {
		load.startStream(b, newClientConfig(cluster, index%3), fmt.Sprint("audio-", index), 64_000, client.PublisherOptions{})
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(5 * time.Second)
	return cluster, load
}

// measureCPUPercent returns the share of one CPU that all nodes use during wait.
func measureCPUPercent(cluster *localcluster.Cluster, wait func()) float64 {
	sumCPUTime := func() (total time.Duration) {
		for _, node := range cluster.Nodes {
			total += node.GetUsage().CPUTime
		}
		return total
	}
	cpuTimeBefore, startedAt := sumCPUTime(), time.Now()
	wait()
	return 100 * (sumCPUTime() - cpuTimeBefore).Seconds() / time.Since(startedAt).Seconds()
}

// BenchmarkPauseRecovery pauses three nodes that share one CPU for 3 s, under streams of 64 kbps.
// A time of 40 s means that the nodes did not recover.
func BenchmarkPauseRecovery(b *testing.B) {
	const observedSeconds = 40
	for _, streamCount := range []int{600, 800} {
		b.Run(fmt.Sprint("streams=", streamCount), func(b *testing.B) {
			cluster, load := startOneCPULoad(b, streamCount)
			var p99 time.Duration
			b.ReportMetric(measureCPUPercent(cluster, func() { _, p99 = load.measureAcks(2 * time.Second) }), "load-%")
			b.ReportMetric(float64(p99.Milliseconds()), "steady-p99-ms")

			for _, node := range cluster.Nodes {
				require.NoError(b, node.Pause())
			}
			time.Sleep(3 * time.Second)
			for _, node := range cluster.Nodes {
				require.NoError(b, node.Resume())
			}
			resumeSeconds, second := observedSeconds, 1
			for ; second < observedSeconds; second++ {
				chunkCount, p99 := load.measureAcks(time.Second)
				if second == 2 {
					b.ReportMetric(float64(100*chunkCount/(liveChunksPerSecond*streamCount)), "%-ack-rate-at-2s")
				}
				if chunkCount >= liveChunksPerSecond*streamCount/2 {
					resumeSeconds = min(resumeSeconds, second)
				}
				if chunkCount >= liveChunksPerSecond*streamCount*99/100 && p99 < time.Second {
					break
				}
			}
			b.ReportMetric(float64(resumeSeconds), "s-to-half-ack-rate")
			b.ReportMetric(float64(second), "s-to-no-backlog")
		})
	}
}
