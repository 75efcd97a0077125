package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/covey-live/baton/internal/testkit/checker"
	"github.com/covey-live/baton/internal/testkit/workload"
)

const (
	// streamBytesPerSecond is the rate of one 6 Mbps stream.
	streamBytesPerSecond = 750_000
	maxHarnessLagMs      = 50
	// startupDuration covers a stream's takeover and backlog.
	startupDuration = 2 * time.Second
)

// Report is the content of report.json.
type Report struct {
	IsValid        bool    `json:"valid"`
	StreamsPerCore float64 `json:"streams_per_core"`
	// SteadyStreamsPerCore excludes the starts of nodes and streams. It is 0 for a run that is too short.
	SteadyStreamsPerCore float64 `json:"steady_streams_per_core"`
	InterSiteByteRatio   float64 `json:"inter_site_byte_ratio"`
	DiskByteRatio        float64 `json:"disk_byte_ratio"`
	Measurements
}

// New merges the parts of a run of plan. Their overall Metrics hold only what is in no group.
func New(plan *workload.Plan, parts ...*Measurements) *Report {
	r := &Report{Measurements: Measurements{Broadcasters: []Metrics{}, Readers: []Metrics{}}}
	for _, group := range plan.Broadcasters {
		r.Broadcasters = append(r.Broadcasters, Metrics{Name: group.Name})
	}
	for _, group := range plan.Readers {
		r.Readers = append(r.Readers, Metrics{Name: group.Name})
	}
	for _, kind := range checker.Kinds {
		addCount(&r.Violations, kind, 0)
	}
	for _, part := range parts {
		r.Merge(part)
	}
	for _, group := range slices.Concat(r.Broadcasters, r.Readers) {
		r.Metrics.Merge(group)
	}
	ackedBytes := float64(r.AckedBytes)
	r.StreamsPerCore = computeRatio(ackedBytes/streamBytesPerSecond, r.CPUSeconds)
	r.SteadyStreamsPerCore = r.computeSteadyStreamsPerCore(plan)
	r.InterSiteByteRatio = computeRatio(r.NodeCounters["baton_inter_site_sent_bytes_total"], ackedBytes)
	r.DiskByteRatio = computeRatio(r.NodeCounters["baton_disk_written_bytes_total"], ackedBytes)
	r.checkValidity(plan)
	return r
}

// computeSteadyStreamsPerCore covers the resource samples from startupDuration after the last stream's start until the encoders stop.
func (r *Report) computeSteadyStreamsPerCore(plan *workload.Plan) float64 {
	var steadyFrom time.Duration
	for _, stream := range plan.Streams {
		steadyFrom = max(steadyFrom, stream.Start+startupDuration)
	}
	samples := slices.DeleteFunc(slices.Clone(r.Resources), func(sample Resources) bool {
		return sample.TimeSeconds < steadyFrom.Seconds() || sample.TimeSeconds > min(plan.Duration.Seconds(), float64(len(r.Seconds)))
	})
	if len(samples) < 2 {
		return 0
	}
	first, last := samples[0], samples[len(samples)-1]
	var ackedBytes float64
	for index, second := range r.Seconds {
		overlapSeconds := min(float64(index+1), last.TimeSeconds) - max(float64(index), first.TimeSeconds)
		ackedBytes += max(0, overlapSeconds) * float64(second.AckedBytes)
	}
	return computeRatio(ackedBytes/streamBytesPerSecond, last.TotalCPUSeconds-first.TotalCPUSeconds)
}

// computeRatio returns 0 for a denominator of 0, because JSON has no infinity.
func computeRatio(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}

func (r *Report) checkValidity(plan *workload.Plan) {
	if lag := r.HarnessLag.GetDistribution().P99; lag > maxHarnessLagMs {
		r.InvalidReasons = append(r.InvalidReasons, fmt.Sprintf("harness_lag_ms.p99 is %g, above %d: the machine is overloaded", lag, maxHarnessLagMs))
	}
	slices.Sort(r.StreamIDs)
	if distinctCount := len(slices.Compact(slices.Clone(r.StreamIDs))); distinctCount != len(plan.Streams) || distinctCount != len(r.StreamIDs) || r.MeasuredNodeCount != len(plan.Nodes) {
		r.InvalidReasons = append(r.InvalidReasons, fmt.Sprintf("the shards measured %d streams (%d distinct) and %d nodes, expected %d streams and %d nodes",
			len(r.StreamIDs), distinctCount, r.MeasuredNodeCount, len(plan.Streams), len(plan.Nodes)))
	}
	r.IsValid = len(r.InvalidReasons) == 0
}

// GetFailure returns nil only if the run is valid, with no violation, missing sample or unexpected exit.
func (r *Report) GetFailure() error {
	var failures []error
	for _, reason := range r.InvalidReasons {
		failures = append(failures, fmt.Errorf("the run is invalid: %s", reason))
	}
	requireZero := func(field string, count int) {
		if count > 0 {
			failures = append(failures, fmt.Errorf("%s is %d, expected 0", field, count))
		}
	}
	for _, kind := range checker.Kinds {
		requireZero("violations."+string(kind), r.Violations[kind])
	}
	for _, samples := range r.listSamples() {
		requireZero(samples.name+".missing_count", samples.Counts[Missing])
	}
	requireZero("unexpected_exit_count", r.UnexpectedExitCount)
	return errors.Join(failures...)
}

// WriteFile writes the report as JSON.
func (r *Report) WriteFile(path string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o666)
}
