//go:build unix

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
)

// startShellClient runs script, in which "$0" is baton, with the environment of startClient.
func (c testCluster) startShellClient(script string) *process {
	version := c.startClient(c.Nodes, "version")
	version.requireSuccess()
	command := exec.Command("sh", "-c", script, version.command.Path)
	command.Env, command.Dir = version.command.Env, c.Directory
	return startProcess(c.t, command)
}

func TestRepeatedCommandStoresItsFileOnce(t *testing.T) {
	t.Parallel()
	cluster, data := startCluster(t), generateRandomBytes(1_000_000)
	require.NoError(t, os.WriteFile(filepath.Join(cluster.Directory, "input.bin"), data, 0o600))
	const script = `exec "$0" publish news --spool-directory spool < input.bin`
	offline := cluster.startShellClient(script + " --server http://127.0.0.1:1 --buffer-size 300kB")
	waitForDiagnostic(offline, "buffer full")
	offline.sendSignal(os.Kill)
	offline.waitForExit()
	repeated := cluster.startShellClient(script)
	repeated.requireSuccess()
	require.Contains(t, string(repeated.stderr.getBytes()), "skipping the first")
	requireEqualBytes(t, data, cluster.readStream(cluster.Nodes, "news"))
}

func TestPipeThatRestartsOnItsSpoolIsADiscontinuity(t *testing.T) {
	t.Parallel()
	cluster, clip, directory := startCluster(t), readFile(t, encodeClip(t, 2, h264Options)), t.TempDir()
	killed := cluster.startClient(cluster.Nodes, "publish", "news", "--spool-directory", directory)
	killed.writeInput(clip)
	cluster.waitForCommit(cluster.Nodes[0], "news", len(clip))
	killed.sendSignal(os.Kill)
	killed.waitForExit()
	restarted := cluster.startClient(cluster.Nodes, "publish", "news", "--spool-directory", directory)
	restarted.writeInput(clip)
	restarted.requireSuccess()
	require.Contains(t, string(restarted.stderr.getBytes()), "the whole input is appended after")
	require.Equal(t, 2, countSessions(t, cluster, "news"), "chunks with a discontinuity flag")
}

func TestPublisherSurvivesAClosedStandardError(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	// The loop ends once the reader of the pipe has exited.
	publisher := cluster.startShellClient(`exec 3>&1; { (while echo; do :; done) 2>/dev/null; "$0" publish news 2>&1; echo $? >&3; } | true`)
	publisher.writeInput([]byte("abc"))
	require.Equal(t, "0\n", string(publisher.requireSuccess()))
	require.Equal(t, "abc", string(cluster.readStream(cluster.Nodes, "news")))
}

func TestLivePublisherWaitsForATrustedCertificate(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, useProductionConfiguration), t.TempDir()
	startBaton(t, "init", "--topology", "../deploy/topology.yaml", "--directory", directory).requireSuccess()
	caFile := filepath.Join(directory, config.CAFileName)
	cluster.startShellClient(`"$0" publish news --ca-file '` + caFile + `' < ` + config.CAFileName).requireFailure("unknown authority")

	publisher := cluster.startClient(cluster.Nodes, "publish", "news", "--ca-file", caFile)
	publisher.writeInput([]byte("abc"))
	waitForDiagnostic(publisher, "unknown authority")
	require.NoError(t, os.WriteFile(caFile, readFile(t, filepath.Join(cluster.Directory, config.CAFileName)), 0o600))
	publisher.requireSuccess()
	require.Equal(t, "abc", string(cluster.readStream(cluster.Nodes, "news")))
}
