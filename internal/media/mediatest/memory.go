package mediatest

import "runtime"

// CountAllocatedBytes returns what the process allocates during run, which no parallel test may overlap.
func CountAllocatedBytes(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

// MeasureHeap returns the size of the reachable objects.
func MeasureHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}
