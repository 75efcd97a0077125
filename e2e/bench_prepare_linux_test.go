package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestPreparedScriptsRunAWorkload(t *testing.T) {
	t.Parallel()
	ports, err := localcluster.ReservePorts("")
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	directory, outputDirectory, hostsPath := filepath.Join(t.TempDir(), "a run"), t.TempDir(), filepath.Join(t.TempDir(), "hosts.yaml")
	require.NoError(t, os.WriteFile(hostsPath, fmt.Appendf(nil, `
first_port: %d
servers: {west: [127.0.0.1], "l'est": [127.0.0.2]}
load: {west: [127.0.0.1, 127.0.0.2], "l'est": [127.0.0.2]}`, ports.GetPort(1)), 0o600))
	startBaton(t, "bench", "prepare", "--hosts", hostsPath, "--directory", directory, "--node-config", "{max_cpu_count: 3, drain_timeout: 0s}", "--workload", writeWorkload(t, faultSuiteClients+`
duration_s: 4
sites: [{name: a, region: west}, {name: b, region: west}, {name: "l'est"}]`)).requireSuccess()

	runtimeDirectory, err := os.MkdirTemp("/dev/shm", "baton-test-") // The witnesses outlive their nodes.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(runtimeDirectory)) })
	startScripts := func(name string, arguments ...string) (scripts []*process) {
		for _, host := range []string{"127.0.0.1", "127.0.0.2"} {
			// A script stops its children on SIGTERM, but startProcess ends a failed test with SIGKILL.
			command := exec.Command("sh", append([]string{"-c", `setpriv --pdeathsig TERM "$@" & trap 'kill $!; wait' TERM; wait $!`, "sh", filepath.Join(directory, "hosts", host, name)}, arguments...)...)
			command.Env = append(os.Environ(), "BATON="+testenv.BuildBaton(t), "RUNTIME_DIRECTORY="+runtimeDirectory)
			scripts = append(scripts, startProcess(t, command))
		}
		return scripts
	}
	servers := startScripts("run-nodes.sh", t.TempDir(), outputDirectory)
	for _, host := range []string{"127.0.0.1", "127.0.0.2"} {
		waitUntil(t, "the first node of "+host+" is ready", func() bool {
			status := startBaton(t, "status", "--json", "--server", fmt.Sprintf("https://%s:%d", host, ports.GetPort(2)),
				"--token-file", filepath.Join(directory, "hosts", host, "token"), "--ca-file", filepath.Join(directory, "hosts", host, "ca.crt"))
			return status.waitForExit() == 0 && strings.Contains(string(status.stdout.getBytes()), `"ready": true`)
		})
	}
	for _, script := range startScripts("run-load.sh", fmt.Sprint(time.Now().Unix()+8), outputDirectory) {
		script.requireSuccess()
	}
	paths, err := filepath.Glob(filepath.Join(outputDirectory, "*.samples"))
	require.NoError(t, err)
	require.Len(t, paths, 3)
	require.EqualValues(t, 24, requirePromises(t, append([]string{"merge"}, paths...)...).getNumber("max_ack_delay_ms", "count"))
	for _, server := range servers {
		server.sendSignal(syscall.SIGTERM)
		server.waitForExit()
	}
}
