package e2e

import (
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/protocol"
)

func startDev(t *testing.T, directory string) (dev *process, manifest localcluster.Manifest) {
	dev = startBaton(t, "dev", "--directory", directory)
	dev.waitForOutput(1)
	data, err := os.ReadFile(filepath.Join(directory, "dev.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &manifest))
	return dev, manifest
}

func killProcess(t *testing.T, pid int) {
	process, err := os.FindProcess(pid)
	require.NoError(t, err)
	require.NoError(t, process.Kill())
	waitUntil(t, "the process has released its ports and locks", func() bool { return process.Signal(syscall.Signal(0)) != nil })
}

func waitForListener(t *testing.T, node localcluster.ManifestNode, isExpected bool) {
	waitUntil(t, "the listener of "+string(node.Name)+" changes", func() bool {
		connection, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
		if err == nil {
			connection.Close()
		}
		return (err == nil) == isExpected
	})
}

func TestDevClusterRestartsWithItsData(t *testing.T) {
	t.Parallel()
	directory, data := filepath.Join(t.TempDir(), "with space"), generateRandomBytes(100_000)
	dev, manifest := startDev(t, directory)
	runClient := func(input []byte, arguments ...string) []byte {
		client := startBaton(t, append(arguments, "--server", manifest.Nodes[0].URL, "--token", manifest.Token)...)
		client.writeInput(input)
		return client.requireSuccess()
	}
	runClient(data, "publish", "news")
	startBaton(t, "dev", "--directory", directory).requireFailure("another local cluster")

	wiped := manifest.Nodes[0]
	killProcess(t, wiped.PID)
	waitForListener(t, wiped, false)
	require.NoError(t, os.RemoveAll(wiped.DataDirectory))
	restarted := startProcess(t, exec.Command(wiped.Command[0], wiped.Command[1:]...))
	waitForListener(t, wiped, true)
	waitUntil(t, "the restarted node is ready and measures its injected round trip to ist/1", func() bool {
		var status protocol.ClusterStatus
		require.NoError(t, json.Unmarshal(runClient(nil, "status", "--json"), &status))
		return status.IsReady && status.Nodes[1].RoundTripMilliseconds >= 80
	})
	requireEqualBytes(t, data, runClient(nil, "read", "news"))
	for _, running := range []*process{restarted, dev} {
		running.sendSignal(os.Interrupt)
		running.requireSuccess()
	}
	require.NoFileExists(t, filepath.Join(directory, "dev.json"))

	workloadFile := filepath.Join(t.TempDir(), "workload.yaml")
	require.NoError(t, os.WriteFile(workloadFile, []byte("sites: [{name: a}, {name: b}, {name: c}]"), 0o600))
	startBaton(t, "dev", "--directory", directory, "--workload", workloadFile).requireFailure("use the same sites")

	dev, manifest = startDev(t, directory)
	requireEqualBytes(t, data, runClient(nil, "read", "news"))
	if runtime.GOOS == "linux" {
		dev.sendSignal(os.Kill)
	} else {
		dev.sendSignal(os.Interrupt)
	}
	for _, node := range manifest.Nodes {
		waitForListener(t, node, false)
	}
}
