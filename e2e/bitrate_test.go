package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// BenchmarkFallingUplink has a 6 Mbit/s encoder follow the recommended bitrate every second, while its
// uplink falls from 20 to 4 Mbit/s. A frame's delay runs from its write to its read in another city.
func BenchmarkFallingUplink(b *testing.B) {
	const maxBitrate, frameRate, keyframeWeight, fallSecond, endSecond = 6_000_000, 25, 8, 10, 90
	network, spec := startUplinkNetwork(b, modem{megabitsPerSecond: 20, roundTrip: 60 * time.Millisecond}), localcluster.DefaultSpec(b.TempDir())
	spec.Executable = testenv.BuildBaton(b)
	network.configureCluster(&spec)
	cluster, err := localcluster.Start(b.Context(), spec)
	require.NoError(b, err)
	defer cluster.Close()
	config := client.Config{Servers: localcluster.ListURLs(cluster.Nodes...), Token: cluster.Token, TLS: cluster.TLS, Dial: network.encoder.DialContext}
	publisher, err := client.NewPublisher(config, "news", client.PublisherOptions{})
	require.NoError(b, err)
	defer publisher.Close()
	require.NoError(b, publisher.WriteChunk(b.Context(), []byte{0}, 0, 0))
	require.NoError(b, publisher.Flush(b.Context()))

	var hostDelay time.Duration // How late the encoder's own timer has been.
	startedAt, ended := time.Now(), make(chan error, 1)
	go func() {
		var bitrate int64
		for index := range endSecond * frameRate {
			timestamp, weight := time.Duration(index)*time.Second/frameRate, int64(1)
			time.Sleep(time.Until(startedAt.Add(timestamp)))
			hostDelay = max(hostDelay, time.Since(startedAt)-timestamp)
			if index == fallSecond*frameRate {
				network.bottlenecks[0].SetRate(4e6)
			}
			if index%frameRate == 0 {
				bitrate = min(cmp.Or(publisher.GetStatus().RecommendedBitsPerSecond, maxBitrate), maxBitrate)
			}
			if index%(2*frameRate) == 0 {
				weight = keyframeWeight
			}
			_ = publisher.WriteChunk(b.Context(), make([]byte, 2*bitrate/8*weight/(2*frameRate-1+keyframeWeight)), timestamp, 0) // End returns the error.
		}
		ended <- publisher.End(context.Background())
	}()

	config.Servers, config.Dial = config.Servers[2:], network.server.DialContext
	reader, err := client.NewReader(config, "news", client.ReaderOptions{Follow: true})
	require.NoError(b, err)
	defer reader.Close()
	var peakDelay, lateUntil time.Duration
	var laterDelays []time.Duration
	var laterBytes int
	for chunk, err := reader.ReadChunk(b.Context()); err == nil; chunk, err = reader.ReadChunk(b.Context()) {
		delay, sinceFall := time.Since(startedAt)-chunk.Timestamp, time.Since(startedAt)-fallSecond*time.Second
		peakDelay = max(peakDelay, delay)
		if delay >= 2*time.Second {
			lateUntil = sinceFall
		}
		if sinceFall >= 20*time.Second {
			laterDelays, laterBytes = append(laterDelays, delay), laterBytes+len(chunk.Payload)
		}
	}
	require.NoError(b, <-ended)
	b.ReportMetric(hostDelay.Seconds(), "host-delay-s")
	b.ReportMetric(peakDelay.Seconds(), "peak-delay-s")
	b.ReportMetric(lateUntil.Seconds(), "late-until-s")
	b.ReportMetric(slices.Max(laterDelays).Seconds(), "later-max-delay-s")
	b.ReportMetric(8e-6*float64(laterBytes)/float64(len(laterDelays))*frameRate, "later-Mbit/s")
}

func TestSlowUplinkIsReportedByTheAgentTheListAndAMetric(t *testing.T) {
	t.Parallel()
	network := startUplinkNetwork(t, modem{megabitsPerSecond: 2, roundTrip: 40 * time.Millisecond})
	cluster := startCluster(t, network.configureCluster)
	timely := network.newAgentCommand(t, cluster.Cluster)
	timely.Args[slices.Index(timely.Args, "news")] = "timely"
	startProcess(t, timely).writeInput([]byte("data"))
	cluster.waitForCommit(cluster.Nodes[0], "timely", 1)
	command := network.newAgentCommand(t, cluster.Cluster)
	command.Args = append(command.Args, "--synthetic=6Mbps")
	agent := startProcess(t, command)
	waitForDiagnostic(agent, "lower the encoder's total bitrate to")

	listLateStreams := func() (list protocol.StreamList) {
		_, body := cluster.sendRequest(cluster.Nodes[2], "GET", "/v1/streams?min_backlog_ms=3000")
		require.NoError(t, json.Unmarshal(body, &list))
		return list
	}
	waitUntil(t, "only news is listed as late", func() bool {
		late := listLateStreams().Streams
		return len(late) == 1 && late[0].Name == "news" && late[0].BacklogMilliseconds >= 3000
	})
	waitUntil(t, "the metrics show one late stream", func() bool {
		return cluster.sumMetric(cluster.Nodes, "baton_late_streams") == 1 && cluster.sumMetric(cluster.Nodes, "baton_max_backlog_seconds") >= 3
	})
	code, _ := cluster.sendRequest(cluster.Nodes[2], "GET", "/v1/streams?min_backlog_ms=3s")
	require.Equal(t, http.StatusBadRequest, code)

	network.bottlenecks[0].SetRate(30e6)
	waitForDiagnostic(agent, "the backlog has cleared")
	waitUntil(t, "no stream is late", func() bool {
		return len(listLateStreams().Streams) == 0 && cluster.sumMetric(cluster.Nodes, "baton_late_streams") == 0
	})
}

func TestAgentSlowsItsInputDownForMaxBacklog(t *testing.T) {
	t.Parallel()
	network := startUplinkNetwork(t, modem{megabitsPerSecond: 3, roundTrip: 40 * time.Millisecond})
	cluster, clip := startCluster(t, network.configureCluster), encodeClip(t, 10, h264Options+constantBitrateOptions)
	command := network.newAgentCommand(t, cluster.Cluster)
	command.Args = append(command.Args, "--max-backlog=2s")
	agent := startProcess(t, command)
	encoder := newFFmpegCommand("-re", clip, "-")
	encoder.Stdout = agent.stdin
	sent := startProcess(t, encoder).requireSuccess()

	// Without the flag, ffmpeg would end with half of its 7.5 MB unacked.
	status := cluster.waitForCommit(cluster.Nodes[0], "news", 1)
	require.Less(t, len(sent)-int(status.CommittedOffset), 2_000_000)
	agent.requireSuccess()
	require.Contains(t, string(agent.stderr.getBytes()), "slowed down for --max-backlog")
	_, stored := cluster.sendRequest(cluster.Nodes[0], "GET", "/v1/streams/news/data")
	requireEqualBytes(t, sent, stored)
}
