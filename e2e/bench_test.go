package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// faultSuiteClients drop in every mode, and keep enough data in flight for a fault to hit it.
const faultSuiteClients = `
broadcasters:
  - &churn {count: 6, bitrate_kbps: 200, start_s: [0, 1], drop_interval_s: 3, drop_duration_s: [0, 0.5], reconnect_to: any}
  - {<<: *churn, drop_mode: blackhole, access_rtt_ms: 30, bandwidth_kbps: 2000}
  - {<<: *churn, drop_mode: delay, keyframe_ratio: 5}
  - {<<: *churn, drop_interval_s: 0, chunk_interval_ms: 30}
readers: [{count: 12, zipf_exponent: 0}, {count: 3, start_position: beginning}]
`

// overloadErrorPattern matches the first line of the error of a run whose harness was short of CPU.
// Every other failure has a line of its own.
const overloadErrorPattern = `(^|\n)baton: the run is invalid: harness_lag_ms\.p99 is [0-9.]+, above 50: the machine is overloaded\n`

// benchReport is report.json as a script sees it.
type benchReport map[string]any

func (r benchReport) getNumber(object, field string) float64 {
	return r[object].(map[string]any)[field].(float64)
}

func writeWorkload(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "workload.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// requirePromises runs baton bench with the arguments. It tolerates harness lag, which depends on
// the machine and affects no safety check.
func requirePromises(t *testing.T, arguments ...string) (report benchReport) {
	t.Helper()
	bench, report := runBenchProcess(t, arguments...)
	for _, kind := range []string{"acked_loss", "offset_regression", "sequence_error", "stale_write", "uncommitted_read", "ack_without_quorum"} {
		require.Zero(t, report.getNumber("violations", kind), kind)
	}
	for _, name := range []string{"max_ack_delay_ms", "max_read_delay_ms", "resume_ms", "start_ms", "read_lag_ms"} {
		require.Positive(t, report.getNumber(name, "count"), name)
		require.Zero(t, report.getNumber(name, "missing_count"), name)
	}
	require.Zero(t, report["unexpected_exit_count"])
	require.Zero(t, report["unfinished_client_count"])
	require.Equal(t, report["generated_bytes"], report["acked_bytes"])
	if report.getNumber("harness_lag_ms", "p99") > 50 {
		require.Equal(t, 1, bench.waitForExit())
		require.Regexp(t, overloadErrorPattern+"$", string(bench.stderr.getBytes()))
	} else {
		bench.requireSuccess()
	}
	return report
}

// runBenchProcess returns the exited process of baton bench, and its report.
func runBenchProcess(t *testing.T, arguments ...string) (bench *process, report benchReport) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "report.json")
	command := exec.Command(testenv.BuildBaton(t), append([]string{"bench"}, append(arguments, "--report", path)...)...)
	command.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	bench = startProcess(t, command)
	<-bench.exited // Every stage of a run has its own timeout.
	t.Log("\n" + string(bench.stdout.getBytes()))
	require.NoError(t, json.Unmarshal(readFile(t, path), &report))
	return bench, report
}

func TestPromisesHoldUnderScriptedFaults(t *testing.T) {
	t.Parallel()
	report := requirePromises(t, "--workload", writeWorkload(t, faultSuiteClients+`
duration_s: 22
site_loss_audit: true
faults:
  - {at_s: 2, type: partition, target: a, duration_s: 2}
  - {at_s: 5, type: partition, target: b, one_way: true, peer: all, duration_s: 2}
  - {at_s: 8, type: pause, target: c, duration_s: 6}
  - {at_s: 10, type: slow_disk, target: a, duration_s: 2}
  - {at_s: 15, type: terminate, target: b, duration_s: 1}
  - {at_s: 19, type: kill, target: "*", duration_s: 0.5}`))
	require.EqualValues(t, 3, report.getNumber("fault_counts", "kill"))
	require.Positive(t, report.getNumber("node_counters", "baton_fenced_writes_total"))
}

func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	t.Parallel()
	report := requirePromises(t, "--client-tls", "--workload", writeWorkload(t, faultSuiteClients+`
duration_s: 22
sites: [{name: a, node_count: 2}, {}, {}, {}, {}]
rtt_ms: [[a, site1, 20], [a, site2, 120]]
random_faults: {concurrency: 2, duration_s: [0.2, 2], gap_s: [0.2, 1], data_loss_site: a}`))
	require.Positive(t, report.getNumber("node_counters", "baton_lease_fetched_registers_total"))
	require.Positive(t, report["handoff_count"])
}

func TestRemoteShardsMergeIntoOneReport(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withSites("abc", ""), func(spec *localcluster.Spec) { spec.ClientTLS = true })
	workloadPath, startTime := writeWorkload(t, faultSuiteClients+"duration_s: 5"), fmt.Sprint(time.Now().Unix()+10)
	var shards []*process
	var paths []string
	for index := range 2 {
		paths = append(paths, filepath.Join(t.TempDir(), "samples"))
		shards = append(shards, c.startClient(c.Nodes[:1], "bench", "remote", "--workload", workloadPath, "--start-time", startTime,
			"--shard-index", fmt.Sprint(index), "--shard-count", "2", "--samples", paths[index]))
	}
	for _, shard := range shards {
		shard.requireSuccess()
	}
	report := requirePromises(t, "merge", paths[0], paths[1])
	require.EqualValues(t, 24, report.getNumber("max_ack_delay_ms", "count"))
	require.Greater(t, report["disk_byte_ratio"], 2.0)
	startBaton(t, "bench", "merge", paths[0]).requireFailure("the shards measured 12 streams")
}

func TestInterruptedBenchDeletesItsData(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	command := exec.Command(testenv.BuildBaton(t), "bench", "--workload", writeWorkload(t, "duration_s: 600\nbroadcasters: [{}]\nfaults: [{type: pause}]"))
	command.Env = append(os.Environ(), "TMPDIR="+directory)
	bench := startProcess(t, command)
	waitUntil(t, "the run prints progress", func() bool { return strings.Contains(string(bench.stderr.getBytes()), "broadcasting") })
	bench.sendSignal(os.Interrupt)
	bench.requireFailure("interrupt")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
