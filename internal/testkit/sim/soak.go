package sim

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
)

// PathCount says how often a counted path was reached.
type PathCount struct {
	// Total is the sum over all seeds, and SeedCount the number of seeds that reached the path.
	Total, SeedCount int
}

// SoakResult summarizes the runs of a range of seeds.
type SoakResult struct {
	PassedCount int
	FailedSeeds []uint64
	// Paths covers the seeds that passed.
	Paths map[string]PathCount
}

// Soak runs seedCount seeds from firstSeed on all cores, or fewer if ctx ends. It calls onResult
// with the outcome of each, one call at a time.
func Soak(ctx context.Context, firstSeed, seedCount uint64, onResult func(error)) SoakResult {
	result := SoakResult{Paths: map[string]PathCount{}}
	var (
		startedCount atomic.Uint64
		mutex        sync.Mutex // guards result and onResult
		workers      sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= seedCount && ctx.Err() == nil; number = startedCount.Add(1) {
				counters, err := Run(firstSeed+number-1, nil)
				mutex.Lock()
				result.addRun(firstSeed+number-1, counters, err)
				onResult(err)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return result
}

func (r *SoakResult) addRun(seed uint64, counters map[string]int, err error) {
	if err != nil {
		r.FailedSeeds = append(r.FailedSeeds, seed)
		return
	}
	r.PassedCount++
	for name, count := range counters {
		path := r.Paths[name]
		r.Paths[name] = PathCount{Total: path.Total + count, SeedCount: path.SeedCount + min(count, 1)}
	}
}
