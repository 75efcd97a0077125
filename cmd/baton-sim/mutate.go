package main

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/internal/testkit/sim"
	"github.com/covey-live/baton/internal/testkit/sim/mutation"
)

func newMutateCommand() *cobra.Command {
	var seedCount uint64
	command := &cobra.Command{
		Use:     "mutate [NAME_PREFIX...]",
		Short:   "Remove each protocol rule in turn, and check that a test fails",
		Long:    "Remove each protocol rule in turn, and check that a test fails. Run it in the module's root.",
		Example: "  baton-sim mutate\n  baton-sim mutate S4 --seeds 5000",
		RunE: func(command *cobra.Command, prefixes []string) error {
			mutants := slices.DeleteFunc(mutation.ListMutants(), func(mutant mutation.Mutant) bool {
				return len(prefixes) > 0 && !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(mutant.Name, prefix) })
			})
			if len(mutants) == 0 {
				return fmt.Errorf("no mutant has a name that starts with any of %q", prefixes)
			}
			return checkMutants(command.Context(), mutants, seedCount, command.OutOrStdout())
		},
	}
	command.Flags().Uint64Var(&seedCount, "seeds", 0, "run up to this many seeds on each mutant instead of its test, to measure the simulator's reach")
	return command
}

func checkMutants(ctx context.Context, mutants []mutation.Mutant, seedCount uint64, output io.Writer) error {
	var (
		workers     errgroup.Group
		mutex       sync.Mutex // guards killedCount and output
		killedCount int
	)
	workers.SetLimit(max(1, runtime.GOMAXPROCS(0)/2)) // Each build uses about two cores.
	for _, mutant := range mutants {
		workers.Go(func() error {
			killer, err := killMutant(ctx, mutant, seedCount)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				fmt.Fprintf(output, "FAILED  %s: %v\n", mutant.Name, err)
				return err
			}
			killedCount++
			fmt.Fprintf(output, "killed  %s: %s\n", mutant.Name, killer)
			return nil
		})
	}
	err := workers.Wait()
	fmt.Fprintf(output, "%d of %d mutants killed\n", killedCount, len(mutants))
	return err
}

func killMutant(ctx context.Context, mutant mutation.Mutant, seedCount uint64) (killer string, err error) {
	if seedCount > 0 {
		return killWithSeeds(ctx, mutant, seedCount)
	}
	err = mutant.Test.CheckPasses(ctx)
	if err != nil {
		return "", err
	}
	err = mutant.RunTest(ctx)
	if err != nil || mutant.SeedCount == 0 {
		return string(mutant.Test), err
	}
	killer, err = killWithSeeds(ctx, mutant, mutant.SeedCount)
	return fmt.Sprintf("%s, and %s", mutant.Test, killer), err
}

// killWithSeeds counts a failed seed only if it passes without the mutant.
func killWithSeeds(ctx context.Context, mutant mutation.Mutant, seedCount uint64) (killer string, err error) {
	seed, failure, err := mutant.RunSeeds(ctx, seedCount)
	if err != nil {
		return "", err
	}
	_, err = sim.Run(seed, nil)
	if err != nil {
		return "", fmt.Errorf("without a mutant: %w", err)
	}
	return failure, nil
}
