package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/client"
)

func newEndCommand() *cobra.Command {
	return bindStreamAction(client.EndStream, &cobra.Command{
		Use:     "end STREAM",
		Short:   "End a stream, disconnecting its publisher if it has one",
		Example: "  baton end news",
	})
}

// bindStreamAction makes command run action on the stream that its only argument names.
func bindStreamAction(action func(context.Context, client.Config, string) error, command *cobra.Command) *cobra.Command {
	var flags clientFlags
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		config, err := flags.getConfig()
		if err != nil {
			return err
		}
		return action(command.Context(), config, arguments[0])
	}
	flags.registerFlags(command)
	return command
}
