package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/client"
)

func newEndCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "end STREAM",
		Short:   "End a stream, disconnecting its publisher if it has one",
		Example: "  baton end news",
	}
	return bindStreamAction(func(ctx context.Context, config client.Config, stream string) error {
		cluster, err := client.New(config)
		if err != nil {
			return err
		}
		defer cluster.Close()
		backlog, err := cluster.EndStreamWithBacklog(ctx, stream)
		if backlog > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "warning: the end cut off a backlog of %.1f s, which is not in the stream; it stays on the publisher's machine, where `baton publish` from 0.5 on moves it to a file\n", backlog.Seconds())
		}
		return err
	}, command)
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
