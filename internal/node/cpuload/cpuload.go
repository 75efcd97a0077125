// Package cpuload measures how busy the CPUs of this process are. It samples on demand, so an idle
// node never does. Every result is 0 before EnableSampling, and on a system without /proc.
package cpuload

import (
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

const (
	sampleInterval = 200 * time.Millisecond
	// processGain smooths the process's figure over about 1 s, which spans a garbage collection.
	processGain = 0.25
	// guaranteedShare is the part of its CPU limit that a process gets however busy its host is.
	guaranteedShare = 0.25
)

var (
	latest     atomic.Pointer[sample]
	isSampling atomic.Bool
)

// cpuTimes are cumulative. The first two cover the CPUs on which the process may run.
type cpuTimes struct{ busySeconds, idleSeconds, processSeconds float64 }

type sample struct {
	cpuTimes
	takenAt                             time.Time
	hostUtilization, processUtilization float64
	// instantUtilization is processUtilization without smoothing.
	instantUtilization float64
}

// EnableSampling takes the first sample.
func EnableSampling() {
	if times, err := readCPUTimes(); err == nil {
		latest.Store(&sample{cpuTimes: times, takenAt: time.Now()})
	}
}

// GetHostUtilization returns the busy fraction of the CPUs on which the process may run. It never blocks.
func GetHostUtilization(now time.Time) float64 { return getSample(now).hostUtilization }

// GetProcessUtilization returns the fraction that the process uses of the CPU time that it could get,
// within GOMAXPROCS, which follows a container's quota. It never blocks.
func GetProcessUtilization() float64 { return getSample(time.Now()).processUtilization }

// GetInstantUtilization is like GetProcessUtilization, but covers only the last sample.
func GetInstantUtilization() float64 { return getSample(time.Now()).instantUtilization }

func getSample(now time.Time) sample {
	previous := latest.Load()
	if previous == nil {
		return sample{}
	}
	if now.Sub(previous.takenAt) >= sampleInterval && isSampling.CompareAndSwap(false, true) {
		go func() {
			defer isSampling.Store(false)
			if times, err := readCPUTimes(); err == nil {
				latest.Store(previous.computeNext(times, time.Now(), min(runtime.GOMAXPROCS(0), runtime.NumCPU())))
			}
		}()
	}
	return *previous
}

func (s *sample) computeNext(times cpuTimes, now time.Time, cpuLimit int) *sample {
	next := &sample{cpuTimes: times, takenAt: now}
	busySeconds, idleSeconds, processSeconds := times.busySeconds-s.busySeconds, max(0, times.idleSeconds-s.idleSeconds), times.processSeconds-s.processSeconds
	if busySeconds > 0 {
		next.hostUtilization = busySeconds / (busySeconds + idleSeconds)
	}
	limitSeconds := float64(cpuLimit) * now.Sub(s.takenAt).Seconds()
	availableSeconds := min(limitSeconds, max(processSeconds+idleSeconds, guaranteedShare*limitSeconds))
	next.instantUtilization = processSeconds / availableSeconds
	next.processUtilization = s.processUtilization + processGain*(next.instantUtilization-s.processUtilization)
	return next
}

func readCPUTimes() (times cpuTimes, err error) {
	filesystem, filesystemErr := procfs.NewDefaultFS()
	process, err := procfs.Self()
	if err := errors.Join(filesystemErr, err); err != nil {
		return times, err
	}
	hostStat, hostErr := filesystem.Stat()
	status, statusErr := process.NewStatus()
	processStat, processErr := process.Stat()
	for _, index := range status.CpusAllowedList {
		cpu := hostStat.CPU[int64(index)]
		times.busySeconds += cpu.User + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
		times.idleSeconds += cpu.Idle + cpu.Iowait + cpu.Nice
	}
	times.processSeconds = processStat.CPUTime()
	return times, errors.Join(hostErr, statusErr, processErr)
}
