// Package pacing spaces the batches of a group commit.
//
// Most of the cost of replication is per batch. A host that is short of CPU therefore stretches
// the interval between batches: it regains CPU for a little latency, in place of queueing
// takeovers without bound. See journal/storm.md.
package pacing

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// An interval rises from its minimum at lowUtilization to its maximum at highUtilization. With two
	// threads per core, a host has little capacity left above the latter.
	lowUtilization  = 0.5
	highUtilization = 0.8
	sampleInterval  = 200 * time.Millisecond
)

// host is shared by all pacers, since they share the CPUs.
var host utilizationSampler

// EnableStretching makes every Pacer of the process follow the host's load. Until then, each keeps
// its MinInterval.
func EnableStretching() { host.latest.Store(newSample(nil, readCPUTimes(), time.Now())) }

// Pacer times the batches of one writer. It is not safe for concurrent use.
type Pacer struct {
	// MinInterval and MaxInterval bound the least time between the starts of two batches.
	MinInterval, MaxInterval time.Duration

	startedAt time.Time
}

// NewMediaPacer returns a pacer for chunks, whose acks wait for one batch to a peer and one sync.
func NewMediaPacer(commitInterval time.Duration) Pacer {
	return Pacer{MinInterval: commitInterval, MaxInterval: 4 * commitInterval}
}

// NewControlPacer returns a pacer for lease traffic, which a takeover waits for six times.
// It adds no delay on a host with idle CPUs.
func NewControlPacer() Pacer { return Pacer{MaxInterval: 12 * time.Millisecond} }

// GetDelay returns how long to wait before the next batch. It never blocks.
func (p *Pacer) GetDelay(now time.Time) time.Duration {
	return max(0, p.getInterval(host.getUtilization(now))-now.Sub(p.startedAt))
}

// StartBatch records the start of a batch.
func (p *Pacer) StartBatch(now time.Time) { p.startedAt = now }

func (p *Pacer) getInterval(utilization float64) time.Duration {
	pressure := min(max(0, (utilization-lowUtilization)/(highUtilization-lowUtilization)), 1)
	return p.MinInterval + time.Duration(pressure*float64(p.MaxInterval-p.MinInterval))
}

// utilizationSampler reads the CPU times of the host on demand, so an idle node never does.
type utilizationSampler struct {
	latest     atomic.Pointer[cpuSample]
	isSampling atomic.Bool
}

type cpuSample struct {
	takenAt                  time.Time
	busySeconds, idleSeconds float64
	// utilization covers the time since the previous sample.
	utilization float64
}

func (s *utilizationSampler) getUtilization(now time.Time) float64 {
	latest := s.latest.Load()
	if latest == nil {
		return 0
	}
	if now.Sub(latest.takenAt) >= sampleInterval && s.isSampling.CompareAndSwap(false, true) {
		go func() {
			defer s.isSampling.Store(false)
			s.latest.Store(newSample(latest, readCPUTimes(), now))
		}()
	}
	return latest.utilization
}

// readCPUTimes returns zeros on a system without /proc, where intervals then never stretch.
func readCPUTimes() procfs.CPUStat {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}
	}
	stat, _ := proc.Stat()
	return stat.CPUTotal
}

func newSample(previous *cpuSample, times procfs.CPUStat, now time.Time) *cpuSample {
	sample := &cpuSample{takenAt: now, busySeconds: times.User + times.System + times.IRQ + times.SoftIRQ + times.Steal, idleSeconds: times.Idle + times.Iowait + times.Nice}
	if previous != nil && sample.busySeconds > previous.busySeconds {
		busySeconds := sample.busySeconds - previous.busySeconds
		sample.utilization = busySeconds / (busySeconds + max(0, sample.idleSeconds-previous.idleSeconds))
	}
	return sample
}
