// Command protomodel checks bounded models of the protocol in docs/architecture.md.
//
// Usage: protomodel [flags] SCENARIO[:OPTION,OPTION...]...
//
// scenarios.go and options.go define the names. run.sh runs the complete suite.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"time"
)

// Limits bounds one search. A positive RunCount selects random search instead of BFS.
type Limits struct {
	MaxStates, RunCount int64
	WorkerCount         int
	Prefix              []string // steps to execute before the search starts
}

// prefixedModel replaces the initial state of a model.
type prefixedModel[S comparable] struct {
	Model[S]
	initial S
}

func (model prefixedModel[S]) CreateInitialState() S { return model.initial }

func applyPrefix[S comparable](model Model[S], prefix []string) (Model[S], error) {
	current := model.CreateInitialState()
	for index, line := range prefix {
		source, found := current, false
		model.EmitSuccessors(&source, func(step Step, state S) {
			if !found && step.String() == line {
				current, found = state, true
			}
		})
		if !found {
			return nil, fmt.Errorf("prefix step %d %q is not enabled", index+1, line)
		}
		model.CheckState(&current)
	}
	return prefixedModel[S]{model, current}, nil
}

func runSearch[S comparable](model Model[S], limits Limits) (Result, error) {
	model, err := applyPrefix(model, limits.Prefix)
	if err != nil {
		return Result{}, err
	}
	if limits.RunCount > 0 {
		return searchRandomly(model, limits.RunCount, limits.WorkerCount), nil
	}
	return searchBreadthFirst(model, limits.MaxStates, limits.WorkerCount), nil
}

func main() {
	var limits Limits
	flag.Int64Var(&limits.MaxStates, "states", 60_000_000, "maximum number of states in a breadth-first search")
	flag.Int64Var(&limits.RunCount, "runs", 0, "number of seeded random runs; 0 selects breadth-first search")
	flag.IntVar(&limits.WorkerCount, "workers", 6, "number of cores")
	printTrace := flag.Bool("trace", false, "print the steps of each violation")
	flag.Func("prefix", "file with one step per line to execute before the search", func(path string) error {
		content, err := os.ReadFile(path)
		limits.Prefix = strings.Split(strings.TrimSpace(string(content)), "\n")
		return err
	})
	flag.Parse()
	runtime.GOMAXPROCS(limits.WorkerCount)
	debug.SetMemoryLimit(16 << 30)
	for _, argument := range flag.Args() {
		startTime := time.Now()
		result, err := runScenario(argument, limits)
		if err != nil {
			log.Fatal(err)
		}
		coverage, outcome := fmt.Sprintf("%d states", result.Count), "no violation"
		switch {
		case limits.RunCount > 0:
			coverage = fmt.Sprintf("%d runs", result.Count)
		case result.Exhausted:
			outcome += ", exhaustive"
		default:
			outcome += fmt.Sprintf(", TRUNCATED at depth %d", result.Depth)
		}
		if result.Violation != "" {
			outcome = fmt.Sprintf("VIOLATION in %d steps: %s", len(result.Trace), result.Violation)
		}
		fmt.Printf("%-50s %18s %4.0fs  %s\n", argument, coverage, time.Since(startTime).Seconds(), outcome)
		for index := 0; *printTrace && index < len(result.Trace); index++ {
			fmt.Printf("    %2d. %s\n", index+1, result.Trace[index])
		}
		debug.FreeOSMemory()
	}
}
