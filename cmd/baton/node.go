package main

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/node"
)

func newNodeCommand() *cobra.Command {
	var configFile string
	command := &cobra.Command{
		Use:   "node",
		Short: "Run one node of a cluster",
		Long: `Run one node from the files that 'baton init' created for it.

SIGTERM or SIGINT moves the node's publishers and open segments to other nodes, and then stops it;
a second signal stops it at once. SIGHUP reloads its keys and certificates, and logs any setting
that is invalid or needs a restart.`,
		Example: "  baton node --config cluster/nodes/ams/1/baton.yaml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			surviveClosedPipes()
			reloads := make(chan os.Signal, 1)
			signal.Notify(reloads, syscall.SIGHUP)
			settings, err := config.LoadNode(configFile)
			if err != nil {
				return err
			}
			logger := newNodeLogger(command.ErrOrStderr(), settings.LogLevel)
			logger.Info("node starting", "version", describeVersion(), "config_file", configFile)
			return node.Run(command.Context(), configFile, settings, logger, reloads)
		},
	}
	command.Flags().StringVar(&configFile, "config", defaultConfigFile, "configuration `file`")
	return command
}
