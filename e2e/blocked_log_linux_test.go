package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// startWithFullPipe starts command with a standard error that accepts no byte.
func startWithFullPipe(t *testing.T, command *exec.Cmd) {
	t.Helper()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = writer.Write(make([]byte, capacity))
	require.NoError(t, err)
	command.Stderr, command.SysProcAttr = writer, localcluster.NewChildAttributes()
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
		reader.Close()
		writer.Close()
	})
}

func TestBlockedStandardErrorStopsNeitherIngestNorExit(t *testing.T) {
	t.Parallel()
	cluster, clip := startCluster(t, enableDirectIngest), encodeClip(t, 2, h264Options+aacOptions)
	node := cluster.Nodes[0]
	require.NoError(t, node.Kill())
	nodeCommand := exec.Command(node.Command[0], node.Command[1:]...)
	startWithFullPipe(t, nodeCommand)
	waitUntil(t, "the node is ready", func() bool {
		response, err := cluster.HTTPClient.Get(node.URL + "/readyz")
		if err != nil {
			return false
		}
		response.Body.Close()
		return response.StatusCode == http.StatusOK
	})
	startFFmpeg(t, clip, formatDirectURL(node, "rtmp", "direct", cluster.Token)).requireSuccess()
	cluster.waitForCommit(cluster.Nodes[1], "direct", 1)

	publishCommand := exec.Command(testenv.BuildBaton(t), "publish", "piped", "--server", node.URL, "--synthetic", "1Mbps")
	publishCommand.Env = append(os.Environ(), "BATON_TOKEN="+cluster.Token, "XDG_STATE_HOME="+cluster.Directory)
	startWithFullPipe(t, publishCommand)
	cluster.waitForCommit(cluster.Nodes[1], "piped", 1)

	for _, command := range []*exec.Cmd{publishCommand, nodeCommand} {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		waitUntil(t, "the process exits", func() bool {
			var info unix.Siginfo
			return unix.Waitid(unix.P_PID, command.Process.Pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == nil && info.Signo != 0
		})
		require.NoError(t, command.Wait())
	}
}
