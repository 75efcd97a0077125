package main

import (
	"math"
	"slices"
	"time"
)

const (
	siteCount  = 3
	killedSite = 0

	// These equal the definitions of `baton bench`; see docs/workloads.md.
	drainTimeout         = 20 * time.Second
	steadyAfter          = 3 * time.Second
	streamBytesPerSecond = 750_000
	missingMilliseconds  = 1e9
)

var (
	siteNames             = [siteCount]string{"a", "b", "c"}
	roundTripMilliseconds = [siteCount][siteCount]int{{0, 40, 80}, {40, 0, 120}, {80, 120, 0}}
)

// job is the workload of one run. Streams are split evenly over the sites.
type job struct {
	streamCount   int
	bitrateKbps   int
	chunkInterval time.Duration
	// rampDuration is the interval over which the streams start.
	rampDuration time.Duration
	// duration is when chunk generation stops. A drain of at most drainTimeout follows.
	duration time.Duration
	// killAfter is when the server of killedSite gets SIGKILL. 0 is never.
	killAfter time.Duration
}

func (j job) getChunkBytes() int {
	return int(math.Round(float64(j.bitrateKbps) * 1000 / 8 * j.chunkInterval.Seconds()))
}

// result holds the measurements of one run, as the report of `baton bench` defines them.
type result struct {
	Resume         distribution `json:"resume_ms"`
	AckLatency     distribution `json:"steady_ack_latency_ms"`
	GeneratedBytes int          `json:"generated_bytes"`
	AckedBytes     int          `json:"acked_bytes"`
	StreamsPerCore float64      `json:"streams_per_core"`
	// failure is set if the run finished, but did not pass its own checks.
	failure error
}

// distribution summarizes samples in milliseconds by nearest rank.
type distribution struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
}

func summarizeSamples(samples []float64) distribution {
	if len(samples) == 0 {
		return distribution{}
	}
	slices.Sort(samples)
	getPercentile := func(percent int) float64 { return samples[(len(samples)*percent+99)/100-1] }
	return distribution{Count: len(samples), P50: getPercentile(50), P99: getPercentile(99)}
}
