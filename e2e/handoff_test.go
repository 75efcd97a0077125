package e2e

import (
	"context"
	"net"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

func TestVideoSurvivesKilledOwnerAndZombie(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, pauseDuration = 750_000, 20 * time.Second
	ffmpeg := testenv.RequireProgram(t, "ffmpeg")
	cluster := startCluster(t)
	readerNode := cluster.Nodes[4]
	publisher := cluster.startClient(cluster.Nodes[:3], "publish", "news")
	command := exec.Command(ffmpeg, strings.Fields("-v error -re -f lavfi -i testsrc2=size=320x180:rate=30 -c:v libx264 -preset ultrafast -tune zerolatency -g 30 -muxrate 6M -f mpegts -")...)
	command.Stdout = publisher.stdin
	encoder := startProcess(t, command)
	reader := cluster.startClient(cluster.Nodes[4:], "read", "news", "--follow")
	waitForLiveOwner := func() *localcluster.Node {
		reader.waitForOutput(len(encoder.stdout.getBytes()) + bytesPerSecond)
		return cluster.FindNode(topology.NodeID(cluster.waitForCommit(readerNode, "news", 1).Owner))
	}

	killed := waitForLiveOwner()
	require.NoError(t, killed.Kill())
	zombie := waitForLiveOwner()
	require.NotEqual(t, killed.ID, zombie.ID)

	require.NoError(t, zombie.Pause())
	pauseEnd := time.After(pauseDuration)
	successor := waitForLiveOwner()
	require.NotEqual(t, zombie.ID, successor.ID)
	<-pauseEnd
	cluster.startNode(killed) // The publisher would return to a node that had been back for 15 s.
	epoch := cluster.waitForCommit(readerNode, "news", 1).Epoch
	require.NoError(t, zombie.Resume())
	waitUntil(t, "the zombie's writes are counted as fenced", func() bool { return cluster.sumMetric(cluster.Nodes, "baton_fenced_writes_total") > 0 })
	require.Equal(t, successor.ID, waitForLiveOwner().ID)
	require.Equal(t, epoch, cluster.waitForCommit(readerNode, "news", 1).Epoch, "the zombie must not disturb the live owner")

	encoder.writeInput([]byte("q"))
	sent := encoder.requireSuccess()
	publisher.requireSuccess()
	requireEqualBytes(t, sent, reader.requireSuccess())
	requireEqualBytes(t, sent, cluster.readStream([]*localcluster.Node{zombie}, "news"))
}

func TestNodeWithoutQuorumRefusesAndCommitsNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	isolated, majority := cluster.Nodes[:1], cluster.Nodes[1:]
	before, after := generateRandomBytes(100_000), generateRandomBytes(100_000)
	// Every dial reaches the isolated node, so this publisher cannot fail over.
	dialIsolated := func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(isolated[0].URL, "http://"))
	}
	config := client.Config{Servers: localcluster.ListURLs(isolated...), Token: cluster.Token, Dial: dialIsolated}
	connected, err := client.NewPublisher(config, "news", client.PublisherOptions{Timeout: 10 * time.Second})
	require.NoError(t, err)
	defer connected.Close()
	_, err = connected.Write(before)
	require.NoError(t, err)
	cluster.waitForCommit(majority[0], "news", len(before))

	cluster.isolateNodes(isolated...)
	_, err = connected.Write([]byte("sent to an owner without quorum"))
	require.NoError(t, err)
	start, refusals := time.Now(), make(chan error, 1)
	publisher, err := client.NewPublisher(config, "other", client.PublisherOptions{
		OnDisconnect: func(err error) {
			select {
			case refusals <- err:
			default:
			}
		},
	})
	require.NoError(t, err)
	_, err = publisher.Write([]byte("sent to a node without quorum"))
	require.NoError(t, err)
	require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(<-refusals))
	require.Less(t, time.Since(start), 2*time.Second, "time until the refusal")
	publisher.Close()
	command := cluster.startClient(isolated, "publish", "other", "--timeout", "5s")
	command.writeInput([]byte("a"))
	command.requireFailure("no_quorum")
	require.ErrorContains(t, connected.Flush(t.Context()), "no_quorum")
	for _, path := range []string{"/readyz", "/v1/streams/news"} {
		code, body := cluster.sendRequest(isolated[0], http.MethodGet, path)
		require.Equal(t, http.StatusServiceUnavailable, code, path)
		require.Contains(t, string(body), "no_quorum")
	}

	cluster.publishBytes(majority, "news", after)
	cluster.isolateNodes()
	cluster.waitUntilReady(isolated[0])
	for server := range slices.Chunk(cluster.Nodes, 1) {
		requireEqualBytes(t, slices.Concat(before, after), cluster.readStream(server, "news"))
		cluster.startClient(server, "read", "other").requireFailure("not_found")
	}
}

func TestNewerEncoderReplacesOlder(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	first, second, third := generateRandomBytes(200_000), generateRandomBytes(300_000), generateRandomBytes(100_000)
	older := cluster.startClient(cluster.Nodes, "publish", "news")
	older.writeInput(first)
	cluster.waitForCommit(cluster.Nodes[2], "news", len(first))

	newer := cluster.startClient(cluster.Nodes[3:], "publish", "news")
	newer.writeInput(second)
	epoch := cluster.waitForCommit(cluster.Nodes[2], "news", len(first)+len(second)).Epoch
	_, _ = older.stdin.Write([]byte("stale")) // It fails if the older encoder has already exited.
	older.requireFailure("session_replaced")

	newer.writeInput(third)
	newer.requireSuccess()
	require.Equal(t, epoch, cluster.waitForCommit(cluster.Nodes[2], "news", 1).Epoch, "the older encoder must not disturb the newer one")
	requireEqualBytes(t, slices.Concat(first, second, third), cluster.readStream(cluster.Nodes[1:], "news"))
}
