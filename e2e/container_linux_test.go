package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestWitnessIsReportedOnlyIfItOutlivesTheContainer(t *testing.T) {
	t.Parallel()
	testenv.RequireNetworkNamespaces(t)
	hostDirectory, err := os.MkdirTemp("/dev/shm", "baton-test-")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(hostDirectory) })
	const mountPrivateShm, useOwnPIDs = "mount -t tmpfs shm /dev/shm", "--pid --kill-child --mount-proc"
	mountPoint, cluster := t.TempDir(), startCluster(t, useThreeNearSites)
	node := cluster.Nodes[0]
	require.NoError(t, node.Kill())
	for name, test := range map[string]struct {
		unshareFlags, setup string
		isPersistent        bool
	}{
		"private /dev/shm":                       {useOwnPIDs, mountPrivateShm, false},
		"private /dev/shm and PID 1 of the host": {"", mountPrivateShm, false},
		"private runtime directory":              {useOwnPIDs, fmt.Sprintf("mount -t tmpfs run %s && export RUNTIME_DIRECTORY=%[1]s", mountPoint), false},
		"directory of the host":                  {useOwnPIDs, fmt.Sprintf("mount --bind %s %s && %s && export RUNTIME_DIRECTORY=%[2]s", hostDirectory, mountPoint, mountPrivateShm), true},
	} {
		script := fmt.Sprintf(`exec unshare --mount %s sh -c '%s && exec "$@"' sh "$@"`, test.unshareFlags, test.setup)
		runContainer(cluster, node, script)
		metrics := runContainer(cluster, node, script)
		require.Equal(t, test.isPersistent, metrics["baton_lease_verified_restarts_total"] > 0, name)
		require.Equal(t, test.isPersistent, metrics["baton_restart_witness"] == 1, name)
	}
}

func TestWitnessIsReportedInTheHostsSharedMemory(t *testing.T) {
	t.Parallel()
	testenv.RequireNetworkNamespaces(t)
	var root unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, "/dev/shm", 0, unix.STATX_BTIME, &root))
	if namespace, _ := os.Readlink("/proc/self/ns/ipc"); namespace != "ipc:[4026531839]" || root.Mask&unix.STATX_BTIME == 0 {
		t.Skip("needs the initial IPC namespace, and creation times on tmpfs (Linux 5.18)")
	}
	cluster := startCluster(t, useThreeNearSites)
	node := cluster.Nodes[0]
	require.NoError(t, node.Kill())
	waitUntil(t, "/dev/shm is older than the rounding of its creation time", func() bool { return time.Now().Unix() > root.Btime.Sec+4 })
	const script = `exec unshare --pid --kill-child --mount-proc "$@"`
	runContainer(cluster, node, script)
	metrics := runContainer(cluster, node, script)
	require.Positive(t, metrics["baton_lease_verified_restarts_total"])
	require.EqualValues(t, 1, metrics["baton_restart_witness"])
}

// runContainer starts node through a shell script, and kills it once it is ready. It returns its last metrics.
func runContainer(c testCluster, node *localcluster.Node, script string) (metrics map[string]float64) {
	container := startProcess(c.t, exec.Command("sh", append([]string{"-c", script, "sh"}, node.Command...)...))
	waitUntil(c.t, "the node is ready", func() bool {
		metrics, _ = node.ReadMetrics(c.t.Context())
		return metrics["baton_ready"] == 1
	})
	container.sendSignal(syscall.SIGKILL)
	container.waitForExit()
	return metrics
}
