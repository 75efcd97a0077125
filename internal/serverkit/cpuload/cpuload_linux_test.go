package cpuload

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChangedQuotaAppliesWithoutARestart(t *testing.T) {
	directory, originalFiles := t.TempDir(), cgroupFiles
	require.NoError(t, os.Mkdir(filepath.Join(directory, "cpu"), 0o700))
	writeQuota := func(microseconds string) {
		for name, content := range map[string]string{"cpu.max": microseconds + " 1000000", "cpu/cpu.cfs_quota_us": microseconds + "\n", "cpu/cpu.cfs_period_us": "1000000"} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		}
	}
	cgroupFiles = os.DirFS(directory)
	t.Cleanup(func() {
		for isSampling.Load() {
			runtime.Gosched()
		}
		cgroupFiles = originalFiles
	})
	// It spins, so the process uses far more than the low quota of 0.001 CPU, and at most all of its CPUs.
	spinUntil := func(description string, condition func(utilization float64) bool) {
		for deadline := time.Now().Add(time.Minute); !condition(GetInstantUtilization()); runtime.Gosched() {
			require.True(t, time.Now().Before(deadline), "timeout before %s", description)
		}
	}
	writeQuota("1000")
	EnableSampling()
	spinUntil("the quota applies", func(utilization float64) bool { return utilization > 10 })
	writeQuota("max")
	spinUntil("the removal of the quota applies", func(utilization float64) bool { return utilization > 0 && utilization < 5 })
	writeQuota("1000")
	spinUntil("the new quota applies", func(utilization float64) bool { return utilization > 10 })
}
