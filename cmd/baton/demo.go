package main

import (
	"github.com/spf13/cobra"

	"github.com/covey-live/baton/internal/testkit/demo"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Move a live stream between cities on a temporary local cluster",
		Long: `Starts five nodes, streams at 6 Mbps, and moves the broadcaster between cities through a
dropped link, a killed server and a zombie owner. It takes about 35 s, deletes its data, and
exits with 0 only if every promise held.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return demo.Run(command.Context(), command.OutOrStdout())
		},
	}
}
