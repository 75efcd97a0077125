// Package cpuload measures how busy the CPUs of this process are. It samples on demand, so an idle
// node never does. Every result is 0 before EnableSampling, and on a system other than Linux.
package cpuload

import (
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	sampleInterval = 200 * time.Millisecond
	// guaranteedShare is the part of its CPU limit that a process gets however busy its host is.
	guaranteedShare = 0.25
)

var (
	latest     atomic.Pointer[sample]
	isSampling atomic.Bool
	// cgroupFiles is read for every sample, because a quota can change at run time.
	cgroupFiles = os.DirFS("/sys/fs/cgroup")
)

// cpuTimes are cumulative. The first two cover the CPUs on which the process may run.
type cpuTimes struct {
	busySeconds, idleSeconds, processSeconds float64
	// cpuCount is the number of those CPUs, which runtime.NumCPU knows only for the start of the process.
	cpuCount int
}

type sample struct {
	cpuTimes
	takenAt                             time.Time
	hostUtilization, processUtilization float64
}

// EnableSampling takes the first sample.
func EnableSampling() {
	times, err := readCPUTimes()
	if err == nil {
		latest.Store(&sample{cpuTimes: times, takenAt: time.Now()})
	}
}

// GetHostUtilization returns the busy fraction of the CPUs on which the process may run, or the used
// fraction of its quota if that is higher. It never blocks.
func GetHostUtilization(now time.Time) float64 { return getSample(now).hostUtilization }

// GetInstantUtilization returns the fraction that the process used, in the last sample, of the CPU time
// that it could get within GOMAXPROCS and its quota. It never blocks.
func GetInstantUtilization() float64 { return getSample(time.Now()).processUtilization }

func getSample(now time.Time) sample {
	previous := latest.Load()
	if previous == nil {
		return sample{}
	}
	shouldSample := now.Sub(previous.takenAt) >= sampleInterval && isSampling.CompareAndSwap(false, true)
	if shouldSample {
		go func() {
			defer isSampling.Store(false)
			times, err := readCPUTimes()
			if err == nil {
				latest.Store(previous.computeNext(times, time.Now(), min(runtime.GOMAXPROCS(0), times.cpuCount), readOwnQuota()))
			}
		}()
	}
	return *previous
}

// computeNext applies the quota itself, because the runtime rounds it up to at least two threads.
func (s *sample) computeNext(times cpuTimes, now time.Time, cpuLimit int, quota float64) *sample {
	next := &sample{cpuTimes: times, takenAt: now}
	busySeconds, idleSeconds, processSeconds := times.busySeconds-s.busySeconds, max(0, times.idleSeconds-s.idleSeconds), times.processSeconds-s.processSeconds
	elapsedSeconds := now.Sub(s.takenAt).Seconds()
	next.hostUtilization = processSeconds / elapsedSeconds / quota
	if busySeconds > 0 {
		next.hostUtilization = max(next.hostUtilization, busySeconds/(busySeconds+idleSeconds))
	}
	next.hostUtilization = min(1, next.hostUtilization) // A sample can span part of a further quota period.
	limitSeconds := min(float64(cpuLimit), quota) * elapsedSeconds
	availableSeconds := min(limitSeconds, max(processSeconds+idleSeconds, guaranteedShare*limitSeconds))
	next.processUtilization = processSeconds / availableSeconds
	return next
}
