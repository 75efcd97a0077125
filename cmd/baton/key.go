package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/protocol"
)

func newKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "key",
		Short: "Get or reset the key with which an encoder publishes a stream",
		Long: `A stream key takes the place of a publish token. It is short, and valid until it is reset or its
stream is deleted. --token must allow the action keys on the stream.`,
		Example: `  ffmpeg -re -i input.mp4 -c copy -f flv "rtmp://HOST/live/news?token=$(baton key get news)"
  baton key reset news`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		bindKeyAction(client.GetStreamKey, &cobra.Command{Use: "get STREAM", Short: "Print the key of a stream, creating it if there is none"}),
		bindKeyAction(client.ResetStreamKey, &cobra.Command{Use: "reset STREAM", Short: "Revoke the key of a stream, disconnect its publisher, and print the new key"}),
	)
	return command
}

func bindKeyAction(requestKey func(context.Context, client.Config, string) (protocol.StreamKey, error), command *cobra.Command) *cobra.Command {
	return bindStreamAction(func(ctx context.Context, config client.Config, stream string) error {
		key, err := requestKey(ctx, config, stream)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), key.Key)
		}
		return err
	}, command)
}
