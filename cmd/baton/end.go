package main

import (
	"github.com/spf13/cobra"

	"github.com/covey-live/baton/client"
)

func init() { registerCommand(newEndCommand) }

func newEndCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:     "end STREAM",
		Short:   "End a stream, disconnecting its publisher if it has one",
		Example: "  baton end news",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := flags.getConfig()
			if err != nil {
				return err
			}
			return client.EndStream(command.Context(), config, arguments[0])
		},
	}
	flags.register(command)
	return command
}
