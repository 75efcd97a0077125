package cpuload

import (
	"cmp"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// ticksPerSecond is USER_HZ.
	ticksPerSecond = 100
	// defaultPriority is what the system call getpriority returns for a nice value of 0. Less is nicer.
	defaultPriority = 20
)

func readCPUTimes() (cpuTimes, error) {
	var allowed unix.CPUSet
	var usage unix.Rusage
	stat, statErr := os.ReadFile("/proc/stat")
	priority, priorityErr := unix.Getpriority(unix.PRIO_PROCESS, 0)
	err := cmp.Or(statErr, priorityErr, unix.SchedGetaffinity(0, &allowed), unix.Getrusage(unix.RUSAGE_SELF, &usage))
	times := sumCPULines(string(stat), allowed.IsSet, priority < defaultPriority)
	times.processSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	times.cpuCount = max(1, allowed.Count())
	return times, err
}

// sumCPULines parses only the lines "cpuN" of /proc/stat; package procfs takes up to 6% of a lightly loaded node's CPU time
// to parse all of it. The time of nice processes counts as idle, unless this one is nice too.
func sumCPULines(stat string, isAllowed func(index int) bool, isNice bool) (times cpuTimes) {
	busy, idle, nice := &times.busySeconds, &times.idleSeconds, &times.idleSeconds
	if isNice {
		nice = busy
	}
	sums := []*float64{busy, nice, busy, idle, idle, busy, busy, busy} // user, nice, system, idle, iowait, irq, softirq, steal
	for line := range strings.Lines(stat) {
		rest, isCPU := strings.CutPrefix(line, "cpu")
		number, rest, _ := strings.Cut(rest, " ")
		index, err := strconv.ParseUint(number, 10, 16)
		if !isCPU || err != nil || !isAllowed(int(index)) {
			continue
		}
		fields := strings.Fields(rest)
		for column, field := range fields[:min(len(fields), len(sums))] {
			tickCount, _ := strconv.ParseUint(field, 10, 64)
			*sums[column] += float64(tickCount) / ticksPerSecond
		}
	}
	return times
}
