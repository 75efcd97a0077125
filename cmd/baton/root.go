package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

var commandConstructors []func() *cobra.Command

// registerCommand adds a subcommand. Each subcommand's file calls it from init.
func registerCommand(newCommand func() *cobra.Command) {
	commandConstructors = append(commandConstructors, newCommand)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "baton",
		Short: "Live video ingest that resumes on any server, with no gap, duplicate or loss",
		Example: `  baton demo
  baton dev --directory /tmp/baton
  ffmpeg -re -i input.mp4 -c copy -f mpegts - | baton publish news
  baton read news --follow | ffplay -`,
		Version:       describeVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see '%s --help')", err, command.CommandPath())
	})
	for _, newCommand := range commandConstructors {
		root.AddCommand(newCommand())
	}
	return root
}
