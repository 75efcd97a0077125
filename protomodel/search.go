package main

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// Step labels one transition. Format has one %d verb for each argument in use.
type Step struct {
	Format               string
	First, Second, Third int
}

// Model is a finite transition system over states of type S.
type Model[S comparable] interface {
	CreateInitialState() S
	EmitSuccessors(state *S, emit func(Step, S))
	// CheckState updates the history variables of state and returns the violated invariant, or "".
	CheckState(state *S) string
	// Canonicalize returns a state that is symmetric to state. BFS hashes the result.
	Canonicalize(state S) S
}

// Result summarizes one search. Count is in states for BFS and in runs for random search.
type Result struct {
	Violation string
	Trace     []Step
	Count     int64
	Depth     int
	Exhausted bool
}

func (step Step) String() string {
	arguments := []any{step.First, step.Second, step.Third}
	return fmt.Sprintf(step.Format, arguments[:strings.Count(step.Format, "%")]...)
}

// hashTable maps a 64-bit state hash to its parent's hash, with lock-free linear probing.
type hashTable []struct {
	hash   atomic.Uint64
	parent uint64
}

func (table hashTable) insertHash(hash, parent uint64) bool {
	for index := hash % uint64(len(table)); ; index = (index + 1) % uint64(len(table)) {
		entry := &table[index]
		isInserted := entry.hash.Load() == 0 && entry.hash.CompareAndSwap(0, hash)
		if isInserted {
			entry.parent = parent
			return true
		}
		if entry.hash.Load() == hash {
			return false
		}
	}
}

func (table hashTable) getParent(hash uint64) uint64 {
	index := hash % uint64(len(table))
	for table[index].hash.Load() != hash {
		index = (index + 1) % uint64(len(table))
	}
	return table[index].parent
}

// searchBreadthFirst returns a shortest violating trace, or stops after about maxStates states.
func searchBreadthFirst[S comparable](model Model[S], maxStates int64, workerCount int) Result {
	const batchSize = 512
	seed := maphash.MakeSeed()
	computeHash := func(state *S) uint64 { return max(1, maphash.Comparable(seed, model.Canonicalize(*state))) }
	visited := make(hashTable, maxStates*3/2+1<<20)
	initial := model.CreateInitialState()
	model.CheckState(&initial)
	visited.insertHash(computeHash(&initial), 0)
	frontier, result := [][]S{{initial}}, Result{}
	var stateCount atomic.Int64
	var violationHash atomic.Uint64
	stateCount.Store(1)
	isStopped := func() bool { return violationHash.Load() != 0 || stateCount.Load() >= maxStates }
	for ; len(frontier) > 0 && !isStopped(); result.Depth++ {
		var nextBatch atomic.Int64
		outputs := make([][][]S, workerCount)
		runWorkers(workerCount, func(worker int) {
			var successor S
			var parent uint64
			var batch []S
			visitState := func(_ Step, state S) {
				successor = state
				violation := model.CheckState(&successor)
				hash := computeHash(&successor)
				isNew := visited.insertHash(hash, parent)
				if !isNew {
					return
				}
				stateCount.Add(1)
				isFirstViolation := violation != "" && violationHash.CompareAndSwap(0, hash)
				if isFirstViolation {
					result.Violation = violation
				}
				if len(batch) == cap(batch) {
					outputs[worker], batch = append(outputs[worker], batch), make([]S, 0, batchSize)
				}
				batch = append(batch, successor)
			}
			for index := nextBatch.Add(1) - 1; index < int64(len(frontier)) && !isStopped(); index = nextBatch.Add(1) - 1 {
				for position := range frontier[index] {
					parent = computeHash(&frontier[index][position])
					model.EmitSuccessors(&frontier[index][position], visitState)
				}
				frontier[index] = nil
			}
			outputs[worker] = append(outputs[worker], batch)
		})
		frontier = slices.DeleteFunc(slices.Concat(outputs...), func(batch []S) bool { return len(batch) == 0 })
	}
	result.Count, result.Exhausted = stateCount.Load(), !isStopped()

	var path []uint64
	for hash := violationHash.Load(); hash != 0; hash = visited.getParent(hash) {
		path = append(path, hash)
	}
	current := initial
	for index := len(path) - 2; index >= 0; index-- {
		source, found := current, false
		model.EmitSuccessors(&source, func(step Step, state S) {
			model.CheckState(&state)
			if !found && computeHash(&state) == path[index] {
				current, found, result.Trace = state, true, append(result.Trace, step)
			}
		})
	}
	return result
}

// searchRandomly executes seeds 1..runCount. Each run draws weights per step format, per actor and per
// message. The last two are redrawn at random times, which produces long pauses and message delays.
func searchRandomly[S comparable](model Model[S], runCount int64, workerCount int) Result {
	const maxDepth = 200
	var result Result
	var mutex sync.Mutex
	var nextSeed atomic.Int64
	var failingSeed atomic.Int64
	failingSeed.Store(runCount + 1)
	runWorkers(workerCount, func(int) {
		for seed := nextSeed.Add(1); seed < failingSeed.Load(); seed = nextSeed.Add(1) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			formatSalt, argumentSalt := random.Uint64(), random.Uint64()
			restartWeight, redrawInterval := 1/float64(int(1)<<random.IntN(14)), 2<<random.IntN(4)
			state := model.CreateInitialState()
			model.CheckState(&state)
			var trace []Step
			var selected S
			var selectedStep Step
			var totalWeight float64
			sampleState := func(step Step, successor S) {
				format := uint64(len(step.Format))<<16 | uint64(step.Format[len(step.Format)/2])<<8 | uint64(step.Format[0])
				arguments := format<<24 | uint64(step.First<<16|step.Second<<8|step.Third)
				actor := uint64(step.Format[0])<<8 | uint64(step.First)
				weight := float64(uint64(1) << (mixBits(format^formatSalt)%4 + mixBits(arguments^argumentSalt)%3*3 + mixBits(actor^argumentSalt)%3*6))
				if strings.HasPrefix(step.Format, "restart") {
					weight *= restartWeight
				}
				totalWeight += weight
				if random.Float64()*totalWeight < weight {
					selected, selectedStep = successor, step
				}
			}
			for len(trace) < maxDepth {
				if random.IntN(redrawInterval) == 0 {
					argumentSalt = random.Uint64()
				}
				totalWeight = 0
				model.EmitSuccessors(&state, sampleState)
				if totalWeight == 0 {
					break
				}
				state, trace = selected, append(trace, selectedStep)
				if violation := model.CheckState(&state); violation != "" {
					mutex.Lock()
					if seed < failingSeed.Load() {
						failingSeed.Store(seed)
						result.Violation, result.Trace = violation, trace
					}
					mutex.Unlock()
					break
				}
			}
		}
	})
	result.Count = min(runCount, failingSeed.Load())
	return result
}

// mixBits is the SplitMix64 finalizer.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func runWorkers(workerCount int, runWorker func(worker int)) {
	var group sync.WaitGroup
	for worker := range workerCount {
		group.Go(func() { runWorker(worker) })
	}
	group.Wait()
}
