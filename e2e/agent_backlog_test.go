//go:build unix

package e2e

import (
	"bytes"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestDefaultAgentThatIsKilledDuringAnOutageStoresEveryFrame(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	const options = h264Options + constantBitrateOptions + aacOptions + "-preset ultrafast"
	clips := []string{encodeClip(t, 4, options), encodeClip(t, 3, options), encodeClip(t, 2, options)}
	agent, url := cluster.startAgent(cluster.Nodes, "news", "rtmp")
	encoder := startFFmpeg(t, clips[0], url)
	cluster.waitForCommit(cluster.Nodes[3], "news", 1)
	cluster.isolateEveryNode()
	for _, clip := range clips[1:] {
		encoder.requireSuccess()
		waitForDiagnostic(agent, "disconnected\n")
		agent.sendSignal(os.Kill)
		agent.waitForExit()
		agent, url = cluster.startAgent(cluster.Nodes, "news", "rtmp")
		encoder = startFFmpeg(t, clip, url)
	}
	cluster.isolateNodes()
	encoder.requireSuccess()
	stopAgent(agent)
	cluster.requireEqualFrames("news", clips...)
	entries, err := os.ReadDir(filepath.Join(cluster.Directory, "baton", "spools"))
	require.NoError(t, err)
	require.Empty(t, entries)
}

// startBacklog returns a publisher of data that has read all of it, and cannot commit its second half.
func (c testCluster) startBacklog(data []byte) *process {
	publisher := c.startClient(c.Nodes, "publish", "news")
	publisher.writeInput(data[:len(data)/2])
	c.waitForCommit(c.Nodes[0], "news", len(data)/2)
	c.isolateEveryNode()
	publisher.writeInput(data[len(data)/2:])
	publisher.stdin.Close()
	waitForDiagnostic(publisher, "disconnected")
	return publisher
}

func TestSecondInterruptMovesTheBacklogToAFile(t *testing.T) {
	t.Parallel()
	cluster, data := startCluster(t), generateRandomBytes(1_000_000)
	publisher := cluster.startBacklog(data)
	publisher.sendSignal(os.Interrupt)
	waitForDiagnostic(publisher, "a second interrupt moves them to a file")
	publisher.sendSignal(os.Interrupt)
	publisher.requireFailure("unacked bytes")
	path := string(regexp.MustCompile(`/\S+\.bin`).Find(publisher.stderr.getBytes()))
	exported := readFile(t, path)
	require.GreaterOrEqual(t, len(exported), len(data)/2)
	require.True(t, bytes.HasSuffix(data, exported))

	cluster.isolateNodes()
	next := cluster.startClient(cluster.Nodes, "publish", "other")
	next.requireSuccess()
	require.Contains(t, string(next.stderr.getBytes()), path)
}

func TestClosedTerminalDeliversTheBacklog(t *testing.T) {
	t.Parallel()
	// Under nohup the command would inherit an ignored SIGHUP, and keep ignoring it. A handled signal is not inherited.
	_, restoreSignal := signal.NotifyContext(t.Context(), syscall.SIGHUP)
	defer restoreSignal()
	cluster, data := startCluster(t), generateRandomBytes(1_000_000)
	publisher := cluster.startBacklog(data)
	publisher.sendSignal(syscall.SIGHUP)
	waitForDiagnostic(publisher, "stopping once")
	publisher.sendSignal(syscall.SIGHUP)
	cluster.isolateNodes()
	publisher.requireSuccess()
	requireEqualBytes(t, data, cluster.readStream(cluster.Nodes, "news"))
}

func TestPublisherWithoutInputLeavesTheBroadcastLive(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	live := cluster.startClient(cluster.Nodes, "publish", "news")
	live.writeInput([]byte("a"))
	epoch := cluster.waitForCommit(cluster.Nodes[0], "news", 1).Epoch
	empty := cluster.startClient(cluster.Nodes, "publish", "news")
	empty.requireSuccess()
	require.Contains(t, string(empty.stderr.getBytes()), "there was no input")
	agent, _ := cluster.startAgent(cluster.Nodes, "news", "rtmp")
	stopAgent(agent)
	live.writeInput([]byte("b"))
	status := cluster.waitForCommit(cluster.Nodes[0], "news", 2)
	require.Equal(t, protocol.StreamLive, status.State)
	require.Equal(t, epoch, status.Epoch)
	live.requireSuccess()
}
