package e2e

import (
	"io"
	"net/http"
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// BenchmarkReplayPlaylist logs the cost of replay.m3u8 for long recordings, whose segments have one
// packet each. Run it with -v -benchtime 1x.
func BenchmarkReplayPlaylist(b *testing.B) {
	const segmentDuration, day = 2 * time.Second, 24 * time.Hour
	for _, recording := range []struct {
		name                       string
		sessionCount, requestCount int
		sessionDuration            time.Duration
	}{{"30_hours", 1, 1000, 30 * time.Hour}, {"30_days", 1, 0, 30 * day}, {"5100_sessions", 5100, 0, 2 * segmentDuration}} {
		b.Run(recording.name, func(b *testing.B) {
			spec := localcluster.DefaultSpec(b.TempDir())
			spec.Executable = testenv.BuildBaton(b)
			chunks, packet := make([]protocol.Chunk, recording.sessionDuration/segmentDuration), generateNullPackets(188)
			for index := range chunks {
				chunks[index] = protocol.Chunk{ChunkHeader: protocol.ChunkHeader{Timestamp: time.Duration(index) * segmentDuration, Flags: protocol.FlagKeyframe}, Payload: packet}
			}
			recordSessions(b, spec, recording.sessionCount, chunks)

			cluster, err := localcluster.Start(b.Context(), spec)
			require.NoError(b, err)
			defer cluster.Close()
			for _, node := range cluster.Nodes[2:] {
				connectionCount := startIdlePublisher(b, node, cluster.Token)
				for _, requestCount := range []int{1, 1, recording.requestCount}[:2+min(1, recording.requestCount)] {
					startTime, startCPU := time.Now(), node.GetUsage().CPUTime
					failureCount := requestConcurrently(node.URL+"/v1/streams/news/hls/replay.m3u8?token="+cluster.Token, requestCount)
					b.Logf("node=%s requests=%d failures=%d duration=%v cpu=%v peak_rss_mb=%d publisher_reconnects=%d", node.ID, requestCount, failureCount,
						time.Since(startTime).Round(time.Millisecond), node.GetUsage().CPUTime-startCPU, node.GetUsage().PeakRSSBytes/1e6, connectionCount.Load()-1)
				}
			}
		})
	}
}

// startIdlePublisher returns the number of its connections, which rises if node stalls.
func startIdlePublisher(b *testing.B, node *localcluster.Node, token string) *atomic.Int64 {
	var connectionCount atomic.Int64
	options := client.PublisherOptions{OnResume: func(client.ResumeEvent) { connectionCount.Add(1) }}
	publisher, err := client.NewPublisher(client.Config{Servers: []string{node.URL}, Token: token}, path.Dir(string(node.ID)), options)
	require.NoError(b, err)
	b.Cleanup(func() { _ = publisher.Close() })
	require.NoError(b, publisher.WriteChunk(b.Context(), []byte{0}, 0, 0))
	require.NoError(b, publisher.Flush(b.Context()))
	return &connectionCount
}

// recordSessions runs the cluster without injected latency, and stops it.
func recordSessions(b *testing.B, spec localcluster.Spec, sessionCount int, chunks []protocol.Chunk) {
	spec.GetRoundTrip = nil
	cluster, err := localcluster.Start(b.Context(), spec)
	require.NoError(b, err)
	defer cluster.Close()
	for range sessionCount {
		require.NoError(b, testCluster{Cluster: cluster}.publishFrames(b.Context(), cluster.Nodes[:1], "news", chunks, chunks[len(chunks)-1].Timestamp))
	}
}

func requestConcurrently(url string, requestCount int) int64 {
	httpClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	var failureCount atomic.Int64
	var requests sync.WaitGroup
	for range requestCount {
		requests.Go(func() {
			if downloadURL(httpClient, url, io.Discard) != nil {
				failureCount.Add(1)
			}
		})
	}
	requests.Wait()
	return failureCount.Load()
}
