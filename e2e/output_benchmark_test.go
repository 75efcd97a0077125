package e2e

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// byteCounter is an io.Writer that discards its input.
type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

// BenchmarkOutputFanOut has one node serve the viewers of one stream that it owns. It reports that node's CPU,
// the rate that each viewer receives, and the ack latency of another publisher on it. Run it with -benchtime 1x.
func BenchmarkOutputFanOut(b *testing.B) {
	const warmUpDuration, measuredDuration = 12 * time.Second, 15 * time.Second
	viewers := map[string]func(context.Context, testCluster, io.Writer) error{"none": nil, "hls": watchLiveHLS, "srt": watchSRT}
	for _, megabits := range []int{1, 6} {
		chunks := encodeFrameChunks(b, fmt.Sprintf("-t 40 -b:v %[1]dM -minrate %[1]dM -maxrate %[1]dM -bufsize 500k -nal-hrd cbr", megabits))
		for name, viewerCount := range map[string]int{"none": 0, "hls": 1000, "srt": 200} {
			b.Run(fmt.Sprintf("%s=%d/mbps=%d", name, viewerCount, megabits), func(b *testing.B) {
				spec := localcluster.DefaultSpec(b.TempDir())
				spec.Executable, spec.DirectIngest = testenv.BuildBaton(b), true
				started, err := localcluster.Start(b.Context(), spec)
				require.NoError(b, err)
				defer started.Close()
				cluster, node, received := testCluster{Cluster: started}, started.Nodes[0], new(byteCounter)
				ctx, cancel := context.WithCancel(b.Context())
				defer cancel()
				group, ctx := errgroup.WithContext(ctx)
				group.Go(func() error { return cluster.publishFrames(ctx, cluster.Nodes[:1], "news", chunks, 0) })
				for index := range viewerCount {
					group.Go(func() error {
						time.Sleep(3*time.Second + time.Duration(index)*5*time.Second/time.Duration(viewerCount))
						return viewers[name](ctx, cluster, received)
					})
				}
				time.Sleep(warmUpDuration)
				initialCPUTime, initialBytes, startTime := node.GetUsage().CPUTime, received.Load(), time.Now()
				latencies := measureAckLatencies(b, cluster, measuredDuration)
				seconds := time.Since(startTime).Seconds()
				b.ReportMetric((node.GetUsage().CPUTime-initialCPUTime).Seconds()/seconds, "node_cores")
				b.ReportMetric(float64(received.Load()-initialBytes)*8/1e6/seconds/float64(max(viewerCount, 1)), "viewer_mbps")
				b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), "ack_p99_ms")
				require.NoError(b, context.Cause(ctx))
				cancel()
				_ = group.Wait() // The cancellation fails every member.
			})
		}
	}
}

// measureAckLatencies returns, ascending, the times until the first node has acked each of a sequence of chunks.
func measureAckLatencies(b *testing.B, cluster testCluster, duration time.Duration) (latencies []time.Duration) {
	publisher, err := client.NewPublisher(client.Config{Servers: []string{cluster.Nodes[0].URL}, Token: cluster.Token}, "probe", client.PublisherOptions{})
	require.NoError(b, err)
	defer publisher.Close()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		startTime := time.Now()
		require.NoError(b, publisher.WriteChunk(b.Context(), make([]byte, 25_000), 0, 0))
		require.NoError(b, publisher.Flush(b.Context()))
		latencies = append(latencies, time.Since(startTime))
	}
	return slices.Sorted(slices.Values(latencies[1:])) // The first includes the takeover.
}

// watchLiveHLS makes the requests of hls.js: a blocking reload, and then each new part.
func watchLiveHLS(ctx context.Context, cluster testCluster, output io.Writer) error {
	httpClient, baseURL := &http.Client{Transport: &http.Transport{ReadBufferSize: 64 << 10}}, cluster.Nodes[0].URL+"/v1/streams/news/hls/"
	defer httpClient.CloseIdleConnections()
	var playlist bytes.Buffer
	for nextPart, query := "", ""; ctx.Err() == nil; {
		playlist.Reset()
		err := downloadURL(httpClient, baseURL+"live.m3u8?token="+cluster.Token+query, &playlist)
		if err != nil {
			return err
		}
		text := playlist.String()
		hintIndex := strings.LastIndex(text, "#EXT-X-PRELOAD-HINT")
		if hintIndex < 0 {
			continue
		}
		if index := strings.Index(text, nextPart); nextPart != "" && index >= 0 && index < hintIndex {
			for _, field := range strings.Split(text[index:hintIndex], `"`) {
				if strings.HasPrefix(field, "part-") {
					err := downloadURL(httpClient, baseURL+field, output)
					if err != nil {
						return err
					}
				}
			}
		}
		nextPart, query = parsePreloadHint(text)
	}
	return ctx.Err()
}

func watchSRT(ctx context.Context, cluster testCluster, output io.Writer) error {
	config := gosrt.DefaultConfig()
	config.StreamId = "read:news:" + cluster.Token
	conn, err := gosrt.DialWithContext(ctx, "srt", strings.TrimPrefix(cluster.Nodes[0].SRTURL, "srt://"), config)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	_, err = io.Copy(output, conn)
	return fmt.Errorf("the SRT connection has closed: %w", cmp.Or(err, io.EOF))
}
