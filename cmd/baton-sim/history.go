package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/internal/testkit/history"
	"github.com/covey-live/baton/internal/testkit/localcluster"
)

func newHistoryCommand() *cobra.Command {
	sealedAt := time.Now().Add(-time.Hour)
	small, large := history.Streams{Prefix: "ended-", SealedAt: sealedAt, Interval: time.Hour / 1000}, history.Streams{Prefix: "large-", SegmentBytes: 128 << 20, SealedAt: sealedAt}
	var benchmark history.Benchmark
	var executable string
	command := &cobra.Command{
		Use:     "history",
		Short:   "Measure listings, restarts and repair on five real nodes with many ended streams, in TMPDIR",
		Example: "  baton-sim history --baton ./baton --streams 1000000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := os.MkdirTemp("", "baton-history")
			if err != nil {
				return err
			}
			defer os.RemoveAll(directory)
			spec := localcluster.DefaultSpec(directory)
			spec.Executable = executable
			benchmark.Cluster, err = localcluster.Start(command.Context(), spec)
			if err != nil {
				return err
			}
			defer benchmark.Cluster.Close()
			benchmark.Streams, benchmark.Output = []history.Streams{small, large}, command.OutOrStdout()
			return benchmark.Run(command.Context())
		},
	}
	flags := command.Flags()
	flags.StringVar(&executable, "baton", "baton", "the `executable` to measure")
	flags.IntVar(&small.Count, "streams", 100_000, "number of ended streams")
	flags.IntVar(&small.SegmentBytes, "stream-bytes", 1000, "size of each")
	flags.BoolVar(&small.IsOnlyInArchive, "archived", false, "give them no local copies")
	flags.BoolVar(&small.IsUnconfirmed, "unconfirmed", false, "leave their descriptors as they are before the first audit")
	flags.IntVar(&large.Count, "large-streams", 0, "number of further streams of 128 MiB")
	flags.IntVar(&benchmark.ListingCount, "listings", 0, "number of times to list the broadcasts of one hour")
	flags.DurationVar(&benchmark.Window, "window", 20*time.Second, "time over which the cost of a restart is summed; 0 skips the restarts")
	flags.DurationVar(&benchmark.RepairTimeout, "repair-timeout", 10*time.Minute, "limit of the wait for a wiped node; 0 skips the wipe")
	flags.Float64Var(&benchmark.LinkBitsPerSecond, "link", 0, "bits per second that the wiped node can receive (default: no limit)")
	return command
}
