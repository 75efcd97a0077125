package report

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/checker"
	"github.com/covey-live/baton/internal/testkit/workload"
)

const testWorkload = "broadcasters: [{count: 2}]"

// createParts returns the two shards of a passing run of testWorkload.
func createParts() []*Measurements {
	parts := []*Measurements{{StreamIDs: []uint32{1}, MeasuredNodeCount: 2}, {StreamIDs: []uint32{2}, MeasuredNodeCount: 1}}
	for index, part := range parts {
		part.CPUSeconds, part.NodeCounters = 2, map[string]float64{"baton_disk_written_bytes_total": 45e6, "baton_inter_site_sent_bytes_total": 30e6}
		part.Broadcasters = []Metrics{{Totals: Totals{AckedBytes: 15e6}}}
		for value := 1; value <= 100; value++ {
			part.Broadcasters[0].Resume.Add(time.Duration(100*index+value) * time.Millisecond)
		}
	}
	return parts
}

func createReport(t *testing.T, parts []*Measurements) *Report {
	parsed, err := workload.Parse([]byte(testWorkload))
	require.NoError(t, err)
	return New(workload.NewPlan(parsed), parts...)
}

func TestDistributionUsesNearestRank(t *testing.T) {
	var samples Samples
	require.Zero(t, samples.GetDistribution())
	for _, value := range []time.Duration{-time.Second, 1001 * time.Microsecond, time.Second, Missing} {
		samples.Add(value)
	}
	encoded, err := json.Marshal(samples)
	require.NoError(t, err)
	require.JSONEq(t, `{"count": 4, "missing_count": 1, "p50": 1.01, "p99": 1e9, "max": 1e9}`, string(encoded))
}

func TestShardFilesMergeExactly(t *testing.T) {
	start := time.Unix(1000, 0)
	var paths []string
	for _, part := range createParts() {
		paths = append(paths, filepath.Join(t.TempDir(), "samples"))
		require.NoError(t, WriteShardFile(paths[len(paths)-1], []byte(testWorkload), start, part))
	}
	merged, err := MergeShardFiles(paths)
	require.NoError(t, err)
	require.NoError(t, merged.GetFailure())
	require.Equal(t, Distribution{Count: 200, P50: 100, P99: 198, Max: 200}, merged.Resume.GetDistribution())
	require.Equal(t, []float64{10, 2, 3}, []float64{merged.StreamsPerCore, merged.InterSiteByteRatio, merged.DiskByteRatio})

	require.NoError(t, WriteShardFile(paths[1], []byte(testWorkload), start.Add(time.Hour), createParts()[1]))
	_, err = MergeShardFiles(paths)
	require.ErrorContains(t, err, "differ in workload or start time")
}

func TestSteadyStreamsPerCoreExcludesTheStartupAndTheDrain(t *testing.T) {
	measured := &Measurements{}
	for second := range 25 {
		measured.GetSecond(time.Duration(second) * time.Second).AckedBytes = int64(second) * streamBytesPerSecond
	}
	for index, cpuSeconds := range []float64{100, 200, 202, 205, 300} {
		measured.Resources = append(measured.Resources, Resources{TimeSeconds: float64(5 * (index + 1)), TotalCPUSeconds: cpuSeconds})
	}
	// The seconds from 10 to 19 have 145 seconds of streams, and take 5 of CPU time.
	for duration, expected := range map[int]float64{21: 145.0 / 5, 14: 0} {
		parsed, err := workload.Parse(fmt.Appendf(nil, "{duration_s: %d, broadcasters: [{start_s: 4}]}", duration))
		require.NoError(t, err)
		require.Equal(t, expected, New(workload.NewPlan(parsed), measured).SteadyStreamsPerCore)
	}
}

func TestFailures(t *testing.T) {
	for expected, change := range map[string]func(*Measurements){
		"violations.stale_write is 1": func(m *Measurements) { m.AddViolations("stream", []checker.Violation{{Kind: checker.StaleWrite}}) },
		"start_ms.missing_count is 1": func(m *Measurements) { m.Broadcasters[0].Start.Add(Missing) },
		"unexpected_exit_count is 1":  func(m *Measurements) { m.UnexpectedExitCount++ },
		"harness_lag_ms.p99 is 51":    func(m *Measurements) { m.Broadcasters[0].HarnessLag.Add(51 * time.Millisecond) },
		"2 streams (1 distinct)":      func(m *Measurements) { m.StreamIDs[0] = 2 },
		"and 2 nodes, expected":       func(m *Measurements) { m.MeasuredNodeCount-- },
	} {
		parts := createParts()
		change(parts[0])
		require.ErrorContains(t, createReport(t, parts).GetFailure(), expected)
	}
}
