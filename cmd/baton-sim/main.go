// Command baton-sim runs the deterministic simulator. It is a development tool, and not part of
// the shipped binary. See docs/testing.md.
package main

import (
	"context"
	"os"
	"os/signal"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "baton-sim", Short: "Check Baton's protocol in a deterministic simulator", SilenceUsage: true}
	root.AddCommand(newSoakCommand(), newReplayCommand(), newMutateCommand(), newHistoryCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}
