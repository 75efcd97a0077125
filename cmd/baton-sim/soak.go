package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/covey-live/baton/internal/testkit/sim"
)

// soakGCPercent trades memory for speed: each run has a few megabytes of live data, so the default
// would start a collection every few milliseconds.
const soakGCPercent = 1000

type soakOptions struct {
	firstSeed, seedCount uint64
	maxFailureCount      int
}

func newSoakCommand() *cobra.Command {
	var options soakOptions
	command := &cobra.Command{
		Use:     "soak",
		Short:   "Run a range of seeds on all cores and count the paths reached",
		Example: "  baton-sim soak --seeds 1000000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("first-seed") {
				options.firstSeed = rand.Uint64N(1e12)
			}
			return runSoak(command.Context(), options, command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	command.Flags().Uint64Var(&options.firstSeed, "first-seed", 0, "first seed of the range (default: random)")
	command.Flags().Uint64Var(&options.seedCount, "seeds", 10_000, "number of seeds")
	command.Flags().IntVar(&options.maxFailureCount, "max-failures", 10, "stop after this many failed seeds")
	return command
}

func runSoak(ctx context.Context, options soakOptions, output, progress io.Writer) error {
	debug.SetGCPercent(soakGCPercent)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startedAt, finishedCount, failureCount := time.Now(), 0, 0
	progressLimiter := rate.Sometimes{Interval: 10 * time.Second}
	result := sim.Soak(ctx, options.firstSeed, options.seedCount, func(err error) {
		finishedCount++
		if err != nil {
			fmt.Fprintln(output, err)
			failureCount++
			if failureCount >= options.maxFailureCount {
				cancel()
			}
		}
		progressLimiter.Do(func() {
			fmt.Fprintf(progress, "%d of %d seeds, %d failed\n", finishedCount, options.seedCount, failureCount)
		})
	})

	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PATH\tTOTAL\tSEEDS")
	for _, name := range slices.Sorted(maps.Keys(result.Paths)) {
		fmt.Fprintf(table, "%s\t%d\t%d\n", name, result.Paths[name].Total, result.Paths[name].SeedCount)
	}
	fmt.Fprintf(table, "\n%d passed, %d failed, first_seed=%d, elapsed=%v\n", result.PassedCount, result.FailedCount, options.firstSeed, time.Since(startedAt).Round(time.Second))
	err := table.Flush()
	if err != nil {
		return err
	}
	if result.FailedCount > 0 {
		return fmt.Errorf("%d seeds failed", result.FailedCount)
	}
	return ctx.Err()
}
