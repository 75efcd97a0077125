package localcluster

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestDutyCycleKeepsItsRatioDespiteLateTimers(t *testing.T) {
	const duration = 20 * time.Second
	for _, factor := range []float64{1.5, 10, 50} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			var runDuration, longestStop time.Duration
			lastSignal, signaledAt, signalCount := os.Signal(resumeSignal), time.Now(), 0
			runDutyCycle(ctx, factor, func(signal os.Signal) {
				signalCount++
				if signal == pauseSignal && signalCount%100 == 2 {
					time.Sleep(20 * time.Millisecond)
				}
				if lastSignal == resumeSignal {
					runDuration += time.Since(signaledAt)
				} else {
					longestStop = max(longestStop, time.Since(signaledAt))
				}
				lastSignal, signaledAt = signal, time.Now()
			})
			require.InEpsilon(t, factor, duration.Seconds()/runDuration.Seconds(), 0.03)
			require.LessOrEqual(t, longestStop, maxStopDuration)
			require.Equal(t, os.Signal(resumeSignal), lastSignal)
		})
	}
}

func startBusyNode(t *testing.T) *Node {
	node := &Node{Command: []string{"sh", "-c", "while :; do :; done"}, LogFile: filepath.Join(t.TempDir(), "node.log")}
	require.NoError(t, node.Start())
	t.Cleanup(func() { require.NoError(t, node.Kill()) })
	return node
}

func startThrottle(t *testing.T, node *Node, factor float64) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { node.Throttle(ctx, factor) })
	return func() {
		cancel()
		group.Wait()
	}
}

func isStopped(t *testing.T, node *Node) bool {
	process, err := procfs.NewProc(node.GetPID())
	require.NoError(t, err)
	stat, err := process.Stat()
	require.NoError(t, err)
	return stat.State == "T"
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

// Other load on the machine only lowers the CPU time, so the test has no lower limit.
func TestThrottleLimitsCPUTimeAcrossARestartUntilItEnds(t *testing.T) {
	const factor, cpuTime = 5, 200 * time.Millisecond
	node := startBusyNode(t)
	stop := startThrottle(t, node, factor)
	require.NoError(t, node.Kill())
	initialCPUTime, start := node.GetUsage().CPUTime, time.Now()
	require.NoError(t, node.Start())
	waitUntil(t, "the process has used its CPU time", func() bool { return node.GetUsage().CPUTime >= initialCPUTime+cpuTime })
	require.Greater(t, time.Since(start), factor*cpuTime*3/4)

	waitUntil(t, "the process is stopped", func() bool { return isStopped(t, node) })
	stop()
	initialCPUTime = node.GetUsage().CPUTime
	waitUntil(t, "the process has used its CPU time again", func() bool {
		require.False(t, isStopped(t, node))
		return node.GetUsage().CPUTime >= initialCPUTime+cpuTime
	})
}

func TestThrottleDoesNotEndAPause(t *testing.T) {
	node := startBusyNode(t)
	stop := startThrottle(t, node, 2)
	require.NoError(t, node.Pause())
	waitUntil(t, "the process is stopped", func() bool { return isStopped(t, node) })
	stop()
	require.True(t, isStopped(t, node))

	require.NoError(t, node.Resume())
	require.False(t, isStopped(t, node))
	defer startThrottle(t, node, 2)()
	waitUntil(t, "the process is throttled again", func() bool { return isStopped(t, node) })
}
