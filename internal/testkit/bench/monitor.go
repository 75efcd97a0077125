package bench

import (
	"context"
	"io/fs"
	"maps"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/internal/testkit/bench/report"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/workload"
)

const (
	// Sampling costs the nodes CPU time, which counts against them, so it is infrequent.
	minSampleInterval = 5 * time.Second
	maxSampleCount    = 120
	scrapeTimeout     = 3 * time.Second
	scrapeConcurrency = 8

	latenessBucketPrefix = `baton_injected_delay_lateness_seconds_bucket{le="`
	copyLagBucketPrefix  = `baton_third_copy_lag_seconds_bucket{le="`
	// overflowSeconds stands for the upper bound of the +Inf bucket.
	overflowSeconds = 100
)

// nodeMonitor accumulates the counters of one node across its restarts.
type nodeMonitor struct {
	httpClient *http.Client
	url, token string
	// process is nil for a remote node.
	process *localcluster.Node
	// isPaused suppresses scrapes that could only time out.
	isPaused atomic.Bool
	// wasPaused excludes the lateness up to the next scrape, which the fault caused and not the harness.
	wasPaused atomic.Bool

	mutex sync.Mutex
	// latest is the last successful scrape, which began at latestTime.
	latest     map[string]float64
	latestTime time.Time
	// increases has the growth of every series. It is meaningful for counters only.
	increases map[string]float64
}

// scrapeMetrics returns nil if the node does not answer.
func (n *nodeMonitor) scrapeMetrics(ctx context.Context, timeout time.Duration) map[string]float64 {
	if n.isPaused.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	startTime := time.Now()
	samples, err := localcluster.FetchMetrics(ctx, n.httpClient, n.url, n.token)
	if err == nil {
		n.addSamples(samples, startTime)
	}
	return samples
}

func (n *nodeMonitor) addSamples(samples map[string]float64, scrapeTime time.Time) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if scrapeTime.Before(n.latestTime) {
		return
	}
	if n.increases == nil {
		n.increases = map[string]float64{}
	}
	if samples["process_start_time_seconds"] != n.latest["process_start_time_seconds"] {
		n.latest = nil
	}
	wasPaused := n.wasPaused.Swap(false)
	for name, value := range samples {
		if !wasPaused || !strings.HasPrefix(name, latenessBucketPrefix) {
			n.increases[name] += value - n.latest[name]
		}
	}
	n.latest, n.latestTime = samples, scrapeTime
}

// countUnderReplicated returns 1 for a node that is still counting, so that no sum is a false 0.
func countUnderReplicated(samples map[string]float64) int {
	if count := samples["baton_under_replicated_segments"]; !math.IsNaN(count) {
		return int(count)
	}
	return 1
}

func (n *nodeMonitor) sampleResources(ctx context.Context) report.Resources {
	samples := n.scrapeMetrics(ctx, scrapeTimeout)
	increases := n.getIncreases()
	resources := report.Resources{
		TotalCPUSeconds:             increases["process_cpu_seconds_total"],
		TotalRepairedBytes:          int64(increases["baton_repaired_bytes_total"]),
		UnderReplicatedSegmentCount: countUnderReplicated(samples),
		TotalTrailingBytes:          int64(samples["baton_trailing_bytes"]),
		MaxRSSBytes:                 int64(samples["process_resident_memory_bytes"]),
		MaxGoroutineCount:           int(samples["go_goroutines"]),
		MaxFileDescriptorCount:      int(samples["process_open_fds"]),
	}
	if n.process != nil {
		resources.TotalDiskBytes, resources.TotalCPUSeconds = measureDirectory(n.process.DataDirectory), n.process.GetUsage().CPUTime.Seconds()
	}
	return resources
}

func (n *nodeMonitor) getIncreases() map[string]float64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return maps.Clone(n.increases)
}

// measureDirectory returns the allocated size of a directory tree, without files that vanish meanwhile.
func measureDirectory(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			byteCount += getAllocatedBytes(info)
		}
		return nil
	})
	return byteCount
}

// monitor measures the nodes of a run. Its methods are called one at a time.
type monitor struct {
	nodes  []*nodeMonitor
	result report.Measurements
}

func newLocalMonitor(cluster *localcluster.Cluster) *monitor {
	m := &monitor{}
	for _, node := range cluster.Nodes {
		m.nodes = append(m.nodes, &nodeMonitor{httpClient: cluster.HTTPClient, url: node.URL, token: cluster.Token, process: node})
	}
	return m
}

func (m *monitor) startSampling(ctx context.Context, clock workload.Clock, duration time.Duration) (stop func()) {
	interval := max(minSampleInterval, duration/maxSampleCount)
	return startPeriodicTask(ctx, clock, interval, func(ctx context.Context, at time.Duration) {
		if resources := m.sampleResources(ctx); ctx.Err() == nil {
			resources.TimeSeconds = at.Seconds()
			m.result.Resources = append(m.result.Resources, resources)
		}
	})
}

func (m *monitor) sampleResources(ctx context.Context) (total report.Resources) {
	samples := make([]report.Resources, len(m.nodes))
	var group errgroup.Group
	group.SetLimit(scrapeConcurrency)
	for index, node := range m.nodes {
		group.Go(func() error {
			samples[index] = node.sampleResources(ctx)
			return nil
		})
	}
	_ = group.Wait()
	for _, sample := range samples {
		total.Merge(sample)
	}
	m.result.PeakRSSBytes = max(m.result.PeakRSSBytes, total.MaxRSSBytes)
	return total
}

// discardHistory excludes what the nodes did before now.
func (m *monitor) discardHistory(ctx context.Context) {
	m.sampleResources(ctx)
	for _, node := range m.nodes {
		node.increases = nil
	}
}

// getMeasurements returns the nodes' figures up to now. It is called once.
func (m *monitor) getMeasurements(ctx context.Context) *report.Measurements {
	cpuSeconds := m.sampleResources(ctx).TotalCPUSeconds
	m.result.CPUSeconds, m.result.MeasuredNodeCount, m.result.NodeCounters = cpuSeconds, len(m.nodes), map[string]float64{}
	for _, node := range m.nodes {
		increases := node.getIncreases()
		m.result.HarnessLag.Merge(getHistogramSamples(increases, latenessBucketPrefix))
		m.result.ThirdCopyLag.Merge(getHistogramSamples(increases, copyLagBucketPrefix))
		for name, increase := range increases {
			if strings.HasPrefix(name, "baton_") && strings.HasSuffix(name, "_total") {
				m.result.NodeCounters[name] += increase
			}
		}
	}
	return &m.result
}

// getHistogramSamples gives each sample the upper bound of its bucket.
func getHistogramSamples(series map[string]float64, bucketPrefix string) (samples report.Samples) {
	cumulativeCounts := map[float64]int{}
	for name, count := range series {
		if label, isBucket := strings.CutPrefix(name, bucketPrefix); isBucket {
			bound, _ := strconv.ParseFloat(strings.TrimSuffix(label, `"}`), 64)
			cumulativeCounts[min(bound, overflowSeconds)] = int(count)
		}
	}
	previousCount := 0
	for _, bound := range slices.Sorted(maps.Keys(cumulativeCounts)) {
		samples.AddRepeated(time.Duration(bound*float64(time.Second)), cumulativeCounts[bound]-previousCount)
		previousCount = cumulativeCounts[bound]
	}
	return samples
}
