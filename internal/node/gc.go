package node

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// gcInterval is the intended time between collections.
	gcInterval = 2 * time.Second
	// rateTimeConstant spreads a burst of allocation: the upload of one 128 MiB segment adds 9 MB
	// of headroom, instead of raising the heap to its budget.
	rateTimeConstant = 30 * time.Second
	// heapBudgetBytes leaves half of a 512 MiB node for code, fragmentation and bursts.
	heapBudgetBytes = 256 << 20
	// minGCPercent applies once the live heap nears the budget. Unlike a memory limit, it keeps the
	// collector's share of CPU bounded on a node that carries more than the budget was set for.
	minGCPercent     = 50
	defaultGCPercent = 100
	// minHeapBytes is the heap size that the runtime multiplies by GOGC if the live heap is smaller.
	minHeapBytes = 4 << 20
)

// tuneGarbageCollector adjusts GOGC after each collection until ctx ends, unless GOGC is set.
// Payloads are allocated fast and live briefly, so a fixed GOGC either collects many times a
// second under load or lets an idle node grow. See journal/garbage-collection.md.
func tuneGarbageCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	var lastAllocatedBytes uint64
	var rate allocationRate
	configuredLimit := debug.SetMemoryLimit(-1)
	currentPercent, lastTime := defaultGCPercent, time.Now()
	for waitForCollection(ctx) {
		metrics.Read(samples)
		allocatedBytes := samples[0].Value.Uint64()
		rate.addSample(allocatedBytes-lastAllocatedBytes, time.Since(lastTime))
		percent := computeGCPercent(int64(samples[1].Value.Uint64()+samples[2].Value.Uint64()), rate.estimateBytes(gcInterval))
		lastAllocatedBytes, lastTime = allocatedBytes, time.Now()
		// SetGCPercent stops the world, so changes below 20% are skipped.
		if max(percent, currentPercent)*5 > min(percent, currentPercent)*6 {
			// A high percent multiplies a live heap that has grown until this loop runs again. The limit
			// caps that overshoot, and is removed before the live heap nears it.
			if percent > defaultGCPercent {
				debug.SetMemoryLimit(min(configuredLimit, heapBudgetBytes*3/2))
			} else {
				debug.SetMemoryLimit(configuredLimit)
			}
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
	}
}

// allocationRate is an exponentially weighted average since the start of the process.
type allocationRate struct{ byteCount, seconds float64 }

func (r *allocationRate) addSample(byteCount uint64, elapsed time.Duration) {
	weight := math.Exp(-elapsed.Seconds() / rateTimeConstant.Seconds())
	r.byteCount, r.seconds = weight*r.byteCount+float64(byteCount), weight*r.seconds+elapsed.Seconds()
}

// estimateBytes returns the allocation in duration. It does not extrapolate from a shorter time.
func (r *allocationRate) estimateBytes(duration time.Duration) int64 {
	return int64(r.byteCount * duration.Seconds() / max(r.seconds, duration.Seconds()))
}

// waitForCollection returns true after the next collection, or after twice gcInterval, so that a
// GOGC chosen during a burst does not outlast it. It returns false if ctx ends first.
func waitForCollection(ctx context.Context) bool {
	collected := make(chan struct{})
	// The object holds a pointer, so the allocator does not batch it with longer-lived ones.
	runtime.AddCleanup(new(*byte), func(collected chan struct{}) { close(collected) }, collected)
	select {
	case <-collected:
		return true
	case <-time.After(2 * gcInterval):
		return true
	case <-ctx.Done():
		return false
	}
}

// computeGCPercent returns the GOGC that makes room for intervalBytes of allocation between
// collections, within the heap budget.
func computeGCPercent(liveBytes, intervalBytes int64) int {
	liveBytes = max(liveBytes, minHeapBytes)
	headroomBytes := min(max(intervalBytes, liveBytes), heapBudgetBytes-liveBytes)
	return int(max(minGCPercent, 100*headroomBytes/liveBytes))
}
