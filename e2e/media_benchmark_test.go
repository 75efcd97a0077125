package e2e

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// BenchmarkEncoderIngest sends 6 Mbps from ffmpeg through agents, and directly to one node. It
// reports percent of a core per stream: of the agent, of the node that owns the streams, and of all
// five nodes. Run it with -benchtime 1x.
func BenchmarkEncoderIngest(b *testing.B) {
	const streamCount, secondCount = 20, 12
	clip := encodeClip(b, secondCount, h264Options+aacOptions+constantBitrateOptions)
	for _, route := range []struct{ receiver, scheme string }{{"agent", "rtmp"}, {"agent", "srt"}, {"node", "rtmp"}, {"node", "srt"}} {
		b.Run(route.receiver+"/"+route.scheme, func(b *testing.B) {
			spec := localcluster.DefaultSpec(b.TempDir())
			spec.Executable, spec.DirectIngest = testenv.BuildBaton(b), true
			cluster, err := localcluster.Start(b.Context(), spec)
			require.NoError(b, err)
			defer cluster.Close()
			owner := cluster.Nodes[0]
			initialOwnerTime, initialClusterTime := owner.GetUsage().CPUTime, sumCPUTime(cluster)
			var encoders errgroup.Group
			var agentStops []func() time.Duration
			for index := range streamCount {
				url := formatDirectURL(owner, route.scheme, fmt.Sprint("s", index), cluster.Token)
				if route.receiver == "agent" {
					agentURL, stop := startMeasuredAgent(b, cluster, fmt.Sprint("s", index), route.scheme)
					url, agentStops = agentURL, append(agentStops, stop)
				}
				encoders.Go(newFFmpegCommand("-re", clip, url).Run)
			}
			require.NoError(b, encoders.Wait())
			var agentTime time.Duration
			for _, stop := range agentStops {
				agentTime += stop()
			}
			for index := range streamCount {
				require.Eventually(b, func() bool {
					status, err := client.GetStreamStatus(b.Context(), client.Config{Servers: []string{owner.URL}, Token: cluster.Token}, fmt.Sprint("s", index))
					return err == nil && status.CommittedOffset >= secondCount*6_000_000/8
				}, waitTimeout, time.Millisecond)
			}
			for unit, cpuTime := range map[string]time.Duration{"agent-%core": agentTime, "owner-%core": owner.GetUsage().CPUTime - initialOwnerTime, "cluster-%core": sumCPUTime(cluster) - initialClusterTime} {
				b.ReportMetric(100*cpuTime.Seconds()/(streamCount*secondCount), unit)
			}
		})
	}
}

// startMeasuredAgent returns the URL for an encoder, and a function that stops the agent and
// returns its CPU time.
func startMeasuredAgent(b *testing.B, cluster *localcluster.Cluster, stream, scheme string) (url string, stop func() time.Duration) {
	agent := exec.CommandContext(b.Context(), testenv.BuildBaton(b), "publish", stream, "--listen", scheme+"://127.0.0.1:0", "--server", cluster.Nodes[0].URL, "--token", cluster.Token)
	diagnostics, err := agent.StderrPipe()
	require.NoError(b, err)
	require.NoError(b, agent.Start())
	firstLine, err := bufio.NewReader(diagnostics).ReadBytes('\n')
	require.NoError(b, err)
	return parseAgentURL(scheme, firstLine), func() time.Duration {
		require.NoError(b, agent.Process.Signal(os.Interrupt))
		output, _ := io.ReadAll(diagnostics)
		require.NoError(b, agent.Wait(), "%s", output)
		return agent.ProcessState.UserTime() + agent.ProcessState.SystemTime()
	}
}
