package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// runBaton runs j through `baton bench`, with its files under directory.
func runBaton(ctx context.Context, executable, directory string, j job) (result, error) {
	workloadPath, reportPath := filepath.Join(directory, "workload.yaml"), filepath.Join(directory, "report.json")
	err := os.WriteFile(workloadPath, formatWorkload(j), 0o600)
	if err != nil {
		return result{}, err
	}
	command := exec.CommandContext(ctx, executable, "bench", "--workload", workloadPath, "--report", reportPath)
	command.Env = append(os.Environ(), "TMPDIR="+directory)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	var measured result
	output, err := command.CombinedOutput()
	if err != nil {
		measured.failure = fmt.Errorf("baton bench: %w\n%s", err, output)
	}
	report, err := os.ReadFile(reportPath)
	if err != nil {
		return result{}, errors.Join(measured.failure, err)
	}
	err = json.Unmarshal(report, &measured)
	return measured, err
}

func formatWorkload(j job) []byte {
	var text bytes.Buffer
	fmt.Fprintf(&text, "duration_s: %g\nsites:\n", j.duration.Seconds())
	for _, name := range siteNames {
		fmt.Fprintf(&text, "  - {name: %s}\n", name)
	}
	text.WriteString("rtt_ms:\n")
	for site := range siteCount {
		for peer := range site {
			fmt.Fprintf(&text, "  - [%s, %s, %d]\n", siteNames[peer], siteNames[site], roundTripMilliseconds[peer][site])
		}
	}
	fmt.Fprintf(&text, "broadcasters: [{count: %d, bitrate_kbps: %d, chunk_interval_ms: %d, start_s: [0, %g]}]\n",
		j.streamCount, j.bitrateKbps, j.chunkInterval.Milliseconds(), j.rampDuration.Seconds())
	if j.killAfter > 0 {
		fmt.Fprintf(&text, "faults: [{type: kill, target: %s, at_s: %g}]\n", siteNames[killedSite], j.killAfter.Seconds())
	}
	return text.Bytes()
}
