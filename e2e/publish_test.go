package e2e

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/auth"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

func waitForDiagnostic(p *process, expected string) {
	p.t.Helper()
	waitUntil(p.t, "standard error has "+expected, func() bool { return bytes.Contains(p.stderr.getBytes(), []byte(expected)) })
}

func countSessions(t *testing.T, cluster testCluster, stream string) (sessionCount int) {
	reader, err := client.NewReader(client.Config{Servers: localcluster.ListURLs(cluster.Nodes...), Token: cluster.Token}, stream, client.ReaderOptions{Timeout: waitTimeout})
	require.NoError(t, err)
	defer reader.Close()
	for {
		chunk, err := reader.ReadChunk(t.Context())
		if err != nil {
			require.ErrorIs(t, err, io.EOF)
			return sessionCount
		}
		if chunk.Flags&protocol.FlagDiscontinuity != 0 {
			sessionCount++
		}
	}
}

func TestSpoolSurvivesAnOutageAndAKill(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	data, spoolDirectory := generateRandomBytes(7_000_000), t.TempDir()
	killed := cluster.startClient(cluster.Nodes[:1], "publish", "news", "--spool-directory", spoolDirectory, "--buffer-size", "5MB")
	killed.writeInput(data[:1_000_000])
	cluster.waitForCommit(cluster.Nodes[1], "news", 1_000_000)
	cluster.isolateEveryNode()
	killed.writeInput(data[1_000_000:6_000_000])
	waitForDiagnostic(killed, "buffer full")
	cluster.startClient(cluster.Nodes, "publish", "news", "--spool-directory", spoolDirectory).requireFailure("only one publisher")
	killed.sendSignal(os.Kill)
	killed.waitForExit()

	cluster.isolateNodes(cluster.Nodes[0])
	restarted := cluster.startClient(cluster.Nodes[2:], "publish", "news", "--spool-directory", spoolDirectory)
	restarted.writeInput(data[6_000_000:])
	restarted.requireSuccess()
	cluster.isolateNodes()
	requireEqualBytes(t, data, cluster.readStream(cluster.Nodes, "news"))
	require.Equal(t, 1, countSessions(t, cluster, "news"))
}

func TestPublisherWaitsForARefreshedTokenFile(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	data, tokenFile := generateRandomBytes(2000), filepath.Join(t.TempDir(), "token.txt")
	saveToken := func(token string) { require.NoError(t, os.WriteFile(tokenFile, []byte("\ufeff"+token+"\r\n"), 0o600)) }
	saveToken(cluster.Token)
	publisher := cluster.startClient(cluster.Nodes, "publish", "news", "--token-file", tokenFile)
	publisher.writeInput(data[:1000])
	cluster.waitForCommit(cluster.Nodes[0], "news", 1000)

	saveToken(issueStreamToken(t, cluster.Keyring, "news", auth.ActionPublish, 3*time.Second))
	waitForDiagnostic(publisher, "token_expired")
	publisher.writeInput(data[1000:])
	saveToken(cluster.Token)
	publisher.requireSuccess()
	requireEqualBytes(t, data, cluster.readStream(cluster.Nodes, "news"))
	require.Equal(t, 1, countSessions(t, cluster, "news"))
}

func limitNodesToOneStream(spec *localcluster.Spec) {
	spec.Configure = func(node *config.Node) { node.MaxStreams = 1 }
}

func TestFullNodeNamesAnotherOne(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, limitNodesToOneStream)
	first := cluster.startClient(cluster.Nodes[:1], "publish", "first", "--synthetic", "1Mbps")
	cluster.waitForCommit(cluster.Nodes[0], "first", 1)
	cluster.publishBytes(cluster.Nodes[:1], "second", []byte("abc"))
	require.NotEqualValues(t, cluster.Nodes[0].ID, cluster.waitForCommit(cluster.Nodes[0], "second", 3).Owner)
	first.sendSignal(os.Interrupt)
	first.requireSuccess()
}

func TestInterruptAppendEndAndStatus(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startClient(cluster.Nodes, "read", "news").requireFailure("not_found")
	follower := cluster.startClient(cluster.Nodes[3:], "read", "news", "--follow", "--offset", "1")

	interrupted := cluster.startClient(cluster.Nodes, "publish", "news")
	interrupted.writeInput([]byte("abc"))
	follower.waitForOutput(2)
	interrupted.sendSignal(os.Interrupt)
	interrupted.requireFailure("interrupted before the end of the input")

	appending := cluster.startClient(cluster.Nodes[1:], "publish", "news")
	appending.writeInput([]byte("def"))
	follower.waitForOutput(5)
	cluster.startClient(cluster.Nodes[2:], "end", "news").requireSuccess()
	appending.requireFailure("stream_ended")
	require.Equal(t, "bcdef", string(follower.requireSuccess()))

	var status protocol.StreamStatus
	require.NoError(t, json.Unmarshal(cluster.startClient(cluster.Nodes, "status", "news", "--json").requireSuccess(), &status))
	require.Equal(t, protocol.StreamEnded, status.State)
	require.Contains(t, string(cluster.startClient(cluster.Nodes, "status", "news").requireSuccess()), "0 to 6")
	require.Contains(t, string(cluster.startClient(cluster.Nodes, "status").requireSuccess()), cluster.Nodes[4].URL)
}

func TestReadOfATimeWithoutMediaSaysSo(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.publishBytes(cluster.Nodes, "news", []byte("abc"))
	arguments := []string{"read", "news", "--start-time", "2h", "--end-time", "1h"}
	raw := cluster.startClient(cluster.Nodes, arguments...)
	raw.requireSuccess()
	require.Contains(t, string(raw.stderr.getBytes()), "has no bytes in this range")
	cluster.startClient(cluster.Nodes, append(arguments, "--format", "mp4")...).requireFailure("the range has no bytes")
}
