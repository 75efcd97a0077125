package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// BenchmarkHLS reports the CPU of five nodes that ingest 40 streams of 6 Mbps, with and without HLS
// viewers. The difference is the cost of HLS. Run it with -benchtime 1x.
func BenchmarkHLS(b *testing.B) {
	const streamCount, secondCount = 40, 30
	chunks := encodeFrameChunks(b, fmt.Sprintf("-t %d -muxrate 6M", secondCount))
	for _, load := range []struct{ viewerCount, viewedCount int }{{0, 0}, {streamCount, streamCount}, {400, 1}} {
		b.Run(fmt.Sprintf("viewers=%d/viewed_streams=%d", load.viewerCount, load.viewedCount), func(b *testing.B) {
			spec := localcluster.DefaultSpec(b.TempDir())
			spec.Executable = testenv.BuildBaton(b)
			cluster, err := localcluster.Start(b.Context(), spec)
			require.NoError(b, err)
			defer cluster.Close()
			initialCPUTime := sumCPUTime(cluster)
			group, ctx := errgroup.WithContext(b.Context())
			for index := range streamCount {
				group.Go(func() error {
					time.Sleep(time.Duration(index) * 51 * time.Millisecond)
					return testCluster{Cluster: cluster}.publishFrames(ctx, cluster.Nodes[index%3:], fmt.Sprint("s", index), chunks, 0)
				})
			}
			for index := range load.viewerCount {
				group.Go(func() error {
					time.Sleep(4*time.Second + time.Duration(index)*2*time.Second/time.Duration(load.viewerCount))
					node := cluster.Nodes[index%len(cluster.Nodes)]
					return downloadLiveHLS(ctx, fmt.Sprintf("%s/v1/streams/s%d/hls/", node.URL, index%load.viewedCount), cluster.Token)
				})
			}
			require.NoError(b, group.Wait())
			b.ReportMetric((sumCPUTime(cluster)-initialCPUTime).Seconds()/secondCount, "cores")
		})
	}
}

func sumCPUTime(cluster *localcluster.Cluster) (total time.Duration) {
	for _, node := range cluster.Nodes {
		total += node.GetUsage().CPUTime
	}
	return total
}

// downloadLiveHLS requests the live playlist every 2 s and each segment once, until the stream ends.
func downloadLiveHLS(ctx context.Context, baseURL, token string) error {
	httpClient := &http.Client{Transport: &http.Transport{}, Timeout: waitTimeout}
	defer httpClient.CloseIdleConnections()
	for isDownloaded := map[string]bool{}; ctx.Err() == nil; time.Sleep(2 * time.Second) {
		var playlist bytes.Buffer
		err := downloadURL(httpClient, baseURL+"index.m3u8?token="+token, &playlist)
		if err != nil {
			return err
		}
		for line := range strings.FieldsSeq(playlist.String()) {
			if line == "#EXT-X-ENDLIST" {
				return nil
			}
			if line[0] == '#' || isDownloaded[line] {
				continue
			}
			isDownloaded[line] = true
			err := downloadURL(httpClient, baseURL+line, io.Discard)
			if err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func downloadURL(httpClient *http.Client, url string, output io.Writer) error {
	response, err := httpClient.Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: status %s", response.Request.URL.Path, response.Status)
	}
	_, err = io.Copy(output, response.Body)
	return err
}
