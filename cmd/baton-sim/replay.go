package main

import (
	"bufio"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/internal/testkit/sim"
)

func newReplayCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "replay SEED",
		Short:   "Run one seed and print its trace",
		Example: "  baton-sim replay 42 | grep -E 'fault:|oracle:|encoder:'",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			seed, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return fmt.Errorf("parse SEED: %w", err)
			}
			trace := bufio.NewWriter(command.OutOrStdout())
			_, err = sim.Run(seed, trace)
			return errors.Join(err, trace.Flush())
		},
	}
}
