// Package report holds the measurements of a benchmark run and derives report.json from them.
// docs/workloads.md defines every field.
//
// Measurements keep raw samples, so merging those of several processes or machines gives exactly
// the report of one process that made all the observations.
package report

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/testkit/checker"
	"github.com/covey-live/baton/internal/testkit/workload"
)

// maxEvidenceCount bounds the messages that one process keeps. Counts are never truncated.
const maxEvidenceCount = 100

// Metrics are the figures that appear both overall and for each group of clients.
type Metrics struct {
	Name                string  `json:"name,omitempty"`
	MaxAckDelay         Samples `json:"max_ack_delay_ms"`
	Recovery            Samples `json:"recovery_ms"`
	StartupAckDelay     Samples `json:"startup_ack_delay_ms"`
	EstablishedAckDelay Samples `json:"established_ack_delay_ms"`
	MaxReadDelay        Samples `json:"max_read_delay_ms"`
	Resume              Samples `json:"resume_ms"`
	Start               Samples `json:"start_ms"`
	SteadyAckLatency    Samples `json:"steady_ack_latency_ms"`
	ReadLag             Samples `json:"read_lag_ms"`
	ThirdCopyLag        Samples `json:"third_copy_lag_ms"`
	HarnessLag          Samples `json:"harness_lag_ms"`
	Totals
}

// Totals are the sums over a group of clients or over one second.
type Totals struct {
	GeneratedBytes int64 `json:"generated_bytes"`
	AckedBytes     int64 `json:"acked_bytes"`
	// ReconnectCount counts the connections that broadcasters lost or abandoned.
	ReconnectCount int `json:"reconnect_count"`
	// HandoffCount counts the resumes on another node than the previous one.
	HandoffCount int `json:"handoff_count"`
}

// Second is one element of the time series.
type Second struct {
	Totals
	// AckDelay has a sample per chunk generated, and Resume one per reconnect begun, in this second.
	AckDelay Samples `json:"ack_delay_ms"`
	Resume   Samples `json:"resume_ms"`
}

// Resources is what the nodes use at one time.
type Resources struct {
	TimeSeconds                 float64 `json:"time_s"`
	MaxRSSBytes                 int64   `json:"max_rss_bytes"`
	MaxGoroutineCount           int     `json:"max_goroutine_count"`
	MaxFileDescriptorCount      int     `json:"max_file_descriptor_count"`
	TotalDiskBytes              int64   `json:"total_disk_bytes"`
	TotalCPUSeconds             float64 `json:"total_cpu_s"`
	TotalTrailingBytes          int64   `json:"total_trailing_bytes"`
	TotalRepairedBytes          int64   `json:"total_repaired_bytes"`
	UnderReplicatedSegmentCount int     `json:"under_replicated_segment_count"`
}

// Change is one completed membership change.
type Change struct {
	Description  string  `json:"description"`
	StartSeconds float64 `json:"start_s"`
	EndSeconds   float64 `json:"end_s"`
}

// Measurements are the observations of a run, or of a part of it. The zero value is empty.
type Measurements struct {
	Metrics
	Broadcasters []Metrics            `json:"broadcasters"`
	Readers      []Metrics            `json:"readers"`
	Violations   map[checker.Kind]int `json:"violations"`
	// Evidence describes the first violations, client failures and unexpected exits.
	Evidence       []string `json:"evidence,omitempty"`
	InvalidReasons []string `json:"invalid_reasons,omitempty"`

	// StreamIDs lists the measured streams.
	StreamIDs []uint32 `json:"-"`
	// UnfinishedClientCount counts the clients that did not reach the end of their stream.
	UnfinishedClientCount int `json:"unfinished_client_count"`
	// ConnectionErrors counts the broadcasters' failed connections and rounds of attempts by code.
	ConnectionErrors map[string]int `json:"connection_errors,omitempty"`

	// FaultCounts counts one fault per affected node or client.
	FaultCounts        map[workload.FaultType]int `json:"fault_counts,omitempty"`
	ExternalFaultCount int                        `json:"external_fault_count,omitempty"`
	Changes            []Change                   `json:"membership_changes,omitempty"`

	UnexpectedExitCount int                `json:"unexpected_exit_count"`
	MeasuredNodeCount   int                `json:"measured_node_count"`
	CPUSeconds          float64            `json:"cpu_s"`
	PeakRSSBytes        int64              `json:"peak_rss_bytes"`
	NodeCounters        map[string]float64 `json:"node_counters"`

	Resources []Resources `json:"resources"`
	// Seconds is indexed by the time since the start.
	Seconds []Second `json:"seconds"`
	Traces  []Trace  `json:"traces"`
}

// GetSecond returns the element of the time series for at. It is valid until the next call.
func (m *Measurements) GetSecond(at time.Duration) *Second {
	return GetElement(&m.Seconds, int(at/time.Second))
}

// GetElement returns the element at index, after extending the slice to include it.
func GetElement[T any](elements *[]T, index int) *T {
	*elements = append(*elements, make([]T, max(0, index+1-len(*elements)))...)
	return &(*elements)[index]
}

// AddEvidence keeps message, unless the limit is reached.
func (m *Measurements) AddEvidence(message string) {
	if len(m.Evidence) < maxEvidenceCount {
		m.Evidence = append(m.Evidence, message)
	}
}

// AddViolations counts the violations of one stream, and keeps the first of each kind as evidence.
func (m *Measurements) AddViolations(subject string, violations []checker.Violation) {
	var described []checker.Kind
	for _, violation := range violations {
		addCount(&m.Violations, violation.Kind, 1)
		if !slices.Contains(described, violation.Kind) {
			described = append(described, violation.Kind)
			m.AddEvidence(subject + ": " + string(violation.Kind) + ": " + violation.Evidence)
		}
	}
}

// Merge adds other, which covers other streams or nodes of the same run.
func (m *Measurements) Merge(other *Measurements) {
	m.Metrics.Merge(other.Metrics)
	mergeElements(&m.Broadcasters, other.Broadcasters, (*Metrics).Merge)
	mergeElements(&m.Readers, other.Readers, (*Metrics).Merge)
	mergeElements(&m.Resources, other.Resources, (*Resources).Merge)
	mergeElements(&m.Seconds, other.Seconds, (*Second).merge)
	mergeCounts(&m.Violations, other.Violations)
	mergeCounts(&m.ConnectionErrors, other.ConnectionErrors)
	mergeCounts(&m.FaultCounts, other.FaultCounts)
	mergeCounts(&m.NodeCounters, other.NodeCounters)
	if len(other.Violations) > 0 { // The summary prints only the first messages.
		m.Evidence = slices.Concat(other.Evidence, m.Evidence)
	} else {
		m.Evidence = append(m.Evidence, other.Evidence...)
	}
	m.InvalidReasons = append(m.InvalidReasons, other.InvalidReasons...)
	m.Changes = append(m.Changes, other.Changes...)
	m.Traces = append(m.Traces, other.Traces...)
	m.StreamIDs = append(m.StreamIDs, other.StreamIDs...)
	m.UnfinishedClientCount += other.UnfinishedClientCount
	m.ExternalFaultCount += other.ExternalFaultCount
	m.UnexpectedExitCount += other.UnexpectedExitCount
	m.MeasuredNodeCount += other.MeasuredNodeCount
	m.CPUSeconds += other.CPUSeconds
	m.PeakRSSBytes = max(m.PeakRSSBytes, other.PeakRSSBytes)
}

func mergeElements[T any](elements *[]T, others []T, merge func(*T, T)) {
	for index, other := range others {
		merge(GetElement(elements, index), other)
	}
}

type namedSamples struct {
	name string
	*Samples
}

func (m *Metrics) listSamples() []namedSamples {
	return []namedSamples{
		{"max_ack_delay_ms", &m.MaxAckDelay}, {"startup_ack_delay_ms", &m.StartupAckDelay}, {"established_ack_delay_ms", &m.EstablishedAckDelay},
		{"recovery_ms", &m.Recovery},
		{"resume_ms", &m.Resume}, {"steady_ack_latency_ms", &m.SteadyAckLatency},
		{"max_read_delay_ms", &m.MaxReadDelay}, {"read_lag_ms", &m.ReadLag}, {"start_ms", &m.Start},
		{"third_copy_lag_ms", &m.ThirdCopyLag}, {"harness_lag_ms", &m.HarnessLag},
	}
}

// Merge adds the metrics of other clients.
func (m *Metrics) Merge(other Metrics) {
	m.addTotals(other.Totals)
	others := other.listSamples()
	for index, samples := range m.listSamples() {
		samples.Merge(*others[index].Samples)
	}
}

func (t *Totals) addTotals(other Totals) {
	t.GeneratedBytes += other.GeneratedBytes
	t.AckedBytes += other.AckedBytes
	t.ReconnectCount += other.ReconnectCount
	t.HandoffCount += other.HandoffCount
}

func (s *Second) merge(other Second) {
	s.addTotals(other.Totals)
	s.AckDelay.Merge(other.AckDelay)
	s.Resume.Merge(other.Resume)
}

// Merge adds what other nodes use at the same time.
func (r *Resources) Merge(other Resources) {
	r.TimeSeconds = max(r.TimeSeconds, other.TimeSeconds)
	r.MaxRSSBytes = max(r.MaxRSSBytes, other.MaxRSSBytes)
	r.MaxGoroutineCount = max(r.MaxGoroutineCount, other.MaxGoroutineCount)
	r.MaxFileDescriptorCount = max(r.MaxFileDescriptorCount, other.MaxFileDescriptorCount)
	r.TotalTrailingBytes += other.TotalTrailingBytes
	r.TotalRepairedBytes += other.TotalRepairedBytes
	r.UnderReplicatedSegmentCount += other.UnderReplicatedSegmentCount
	r.TotalDiskBytes += other.TotalDiskBytes
	r.TotalCPUSeconds += other.TotalCPUSeconds
}
