package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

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
	root.AddCommand(
		newDemoCommand(), newDevCommand(), newBenchCommand(),
		newPublishCommand(), newSpoolCommand(), newReadCommand(), newForwardCommand(), newListCommand(), newEndCommand(), newDeleteCommand(), newKeyCommand(), newStatusCommand(),
		newInitCommand(), newConfigCommand(), newNodeCommand(), newTokenCommand(), newClusterCommand(), newVersionCommand(),
	)
	addUsageToArgumentErrors(root)
	return root
}

func addUsageToArgumentErrors(command *cobra.Command) {
	if validateArguments := command.Args; validateArguments != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			err := validateArguments(command, arguments)
			if err != nil {
				return fmt.Errorf("%w (usage: %s)", err, command.UseLine())
			}
			return nil
		}
	}
	for _, subcommand := range command.Commands() {
		addUsageToArgumentErrors(subcommand)
	}
}
