package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestBenchThrottlesOnlyTheTargetOfASlowCPUFaultUntilItEnds(t *testing.T) {
	t.Parallel()
	// The node executable records the process ID beside the node's configuration, which is its third argument.
	directory := t.TempDir()
	nodeExecutable := filepath.Join(directory, "node.sh")
	script := fmt.Sprintf("#!/bin/sh\necho $$ >\"$3.pid\"\nexec %q \"$@\"\n", testenv.BuildBaton(t))
	require.NoError(t, exec.Command("sh", "-c", `printf %s "$1" >"$0" && chmod +x "$0"`, nodeExecutable, script).Run()) // os.WriteFile risks ETXTBSY.
	command := exec.Command(testenv.BuildBaton(t), "bench", "--one-line", "--node-executable", nodeExecutable, "--workload", writeWorkload(t, `
duration_s: 12
broadcasters: [{name: all, count: 6, bitrate_kbps: 200, start_s: 0}]
readers: [{count: 2}]
faults:
  - {at_s: 1, type: slow_cpu, target: b, slowdown_factor: 20, duration_s: 4}
  - {at_s: 2, type: slow_disk, target: b, disk_latency_ms: 1, duration_s: 1}`))
	command.Env = append(os.Environ(), "TMPDIR="+directory)
	bench := startProcess(t, command)
	hasPrinted := func(text string) bool { return strings.Contains(string(bench.stderr.getBytes()), text) }
	waitUntil(t, "the workload runs", func() bool { return hasPrinted("running the workload") })
	paths, err := filepath.Glob(filepath.Join(directory, "baton-bench-*", "nodes", "*", "*", "*.pid"))
	require.NoError(t, err)
	require.Len(t, paths, 3)

	waitUntil(t, "node b/1 is stopped", func() bool {
		require.False(t, isProcessStopped(t, paths[0]) || isProcessStopped(t, paths[2]))
		return isProcessStopped(t, paths[1])
	})
	waitUntil(t, "the fault has ended", func() bool { return hasPrinted(" 8 s ") })
	waitUntil(t, "2 s more have passed", func() bool {
		require.False(t, isProcessStopped(t, paths[1]))
		return hasPrinted(" 10 s ")
	})
	<-bench.exited
	require.Regexp(t, `^valid=\w+ violations=0 missing=0 exits=0 harness_lag=\d+ ack:all=[1-9]\d* read=[1-9]\d* steady_streams_per_core=\d+ handoffs=\d+ rolls=\d+ dials=[1-9]\d* cpu_s=\d+\n$`,
		string(bench.stdout.getBytes()))
}

func isProcessStopped(t *testing.T, pidPath string) bool {
	pid, err := strconv.Atoi(strings.TrimSpace(string(readFile(t, pidPath))))
	require.NoError(t, err)
	process, err := procfs.NewProc(pid)
	require.NoError(t, err)
	stat, err := process.Stat()
	require.NoError(t, err)
	return stat.State == "T"
}
