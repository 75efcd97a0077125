package cpuload

import (
	"math"
	"testing"
	"testing/fstest"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestUtilizationIsRelativeToTheAvailableTime(t *testing.T) {
	noQuota := math.Inf(1)
	for name, test := range map[string]struct {
		times                                cpuTimes
		threadCount                          int
		quota, expectedHost, expectedProcess float64
	}{
		"thread limit on an idle host": {cpuTimes{2, 30, 2, 32}, 2, noQuota, 1.0 / 16, 1},
		"quota of one CPU":             {cpuTimes{1, 31, 1, 32}, 2, 1, 1, 1},
		"a third of one shared CPU":    {cpuTimes{0.9, 0.1, 0.3, 1}, 1, noQuota, 0.9, 0.75},
		"small process on a busy host": {cpuTimes{32, 0, 0.2, 32}, 8, noQuota, 1, 0.1},
	} {
		next := new(sample).computeNext(test.times, time.Time{}.Add(time.Second), test.threadCount, test.quota)
		require.InDelta(t, test.expectedHost, next.hostUtilization, 1e-9, name)
		require.InDelta(t, test.expectedProcess, next.processUtilization, 1e-9, name)
	}
}

func TestQuotaIsTheLeastOfAllAncestors(t *testing.T) {
	root := fstest.MapFS{
		"pods/cpu.max":          {Data: []byte("150000 100000\n")},
		"pods/node/cpu.max":     {Data: []byte("max 100000\n")},
		"cpu/cpu.cfs_quota_us":  {Data: []byte("50000\n")},
		"cpu/cpu.cfs_period_us": {Data: []byte("100000\n")},
	}
	for expected, group := range map[float64]procfs.Cgroup{
		1.5:         {Path: "/pods/node"},
		0.5:         {HierarchyID: 3, Controllers: []string{"cpu", "cpuacct"}, Path: "/docker/container"},
		math.Inf(1): {HierarchyID: 4, Controllers: []string{"memory"}, Path: "/"},
	} {
		require.Equal(t, expected, readQuota(root, []procfs.Cgroup{group}), "group=%v", group)
	}
}
