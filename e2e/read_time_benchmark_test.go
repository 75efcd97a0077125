//go:build unix

package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// BenchmarkPlatformRequests times a backend's requests on 6 Mbps streams of 10 s and 10 minutes. Each
// read ends at once, so that it measures the lookup.
func BenchmarkPlatformRequests(b *testing.B) {
	spec := localcluster.DefaultSpec(b.TempDir())
	spec.Executable = testenv.BuildBaton(b)
	cluster, err := localcluster.Start(b.Context(), spec)
	require.NoError(b, err)
	defer cluster.Close()
	server := cluster.Nodes[3].URL
	config := client.Config{Servers: []string{server}, Token: cluster.Token}
	for _, duration := range []time.Duration{10 * time.Second, 10 * time.Minute} {
		stream, at, payload := duration.String(), time.Now().Add(duration/3).UTC(), generateRandomBytes(25_000)
		publisher, err := client.NewPublisher(client.Config{Servers: []string{cluster.Nodes[0].URL}, Token: cluster.Token}, stream, client.PublisherOptions{})
		require.NoError(b, err)
		defer publisher.Close()
		for index := range 30 * duration / time.Second {
			var flags protocol.ChunkFlags
			if index%60 == 0 {
				flags = protocol.FlagKeyframe
			}
			require.NoError(b, publisher.WriteChunk(b.Context(), payload, index*time.Second/30, flags))
		}
		require.NoError(b, publisher.Flush(b.Context()))

		measureCall := func(name string, call func() error) {
			b.Run(stream+"/"+name, func(b *testing.B) {
				for b.Loop() {
					require.NoError(b, call())
				}
			})
		}
		measureRequest := func(name, method, path string, arguments ...string) {
			measureCall(name+"/http", func() error {
				request, _ := http.NewRequest(method, fmt.Sprintf("%s/v1/streams/%s%stoken=%s", server, stream, path, cluster.Token), nil)
				response, err := cluster.HTTPClient.Do(request)
				if err != nil {
					return err
				}
				response.Body.Close()
				if response.StatusCode != http.StatusOK {
					return fmt.Errorf("the status is %d", response.StatusCode)
				}
				return nil
			})
			measureCall(name+"/cli", func() error {
				return exec.Command(spec.Executable, append(arguments, stream, "--server", server, "--token", cluster.Token)...).Run()
			})
		}
		measureRequest("status", http.MethodGet, "?", "status")
		measureRequest("keyframe", http.MethodGet, "/data?start=keyframe&end_offset=1&", "read", "--latest-keyframe", "--end-offset=1")
		measureRequest("time", http.MethodGet, "/data?start_time="+at.Format(time.RFC3339)+"&end_offset=1&", "read", "--start-time", at.Format(time.RFC3339), "--end-offset=1")
		measureCall("time/client", func() error {
			reader, err := client.NewReader(config, stream, client.ReaderOptions{Range: client.ReadRange{StartTime: at, EndOffset: 1}})
			if err == nil {
				defer reader.Close()
				_, err = io.ReadAll(reader)
			}
			return err
		})
		measureRequest("key", http.MethodPost, "/key?", "key", "get")
		measureCall("reset/client", func() error {
			_, err := client.ResetStreamKey(b.Context(), config, stream)
			return err
		})
	}
}
