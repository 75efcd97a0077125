package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/bench/prepare"
)

func newBenchPrepareCommand() *cobra.Command {
	options := prepare.Options{Hosts: prepare.Hosts{FirstPort: prepare.DefaultFirstPort}}
	var workloadPath, hostsPath string
	command := &cobra.Command{
		Use:   "prepare --workload FILE --hosts FILE --directory DIR",
		Short: "Write each machine's files for a run on separate machines",
		Long: `Writes credentials, configurations and start scripts to DIR/hosts/HOST, and contacts no machine.
The hosts file assigns machines to the workload's nodes, sites or regions, or to "*":

  servers: {west: [10.0.1.1, 10.0.1.2], east: [10.0.2.1, 10.0.2.2]}
  load: {west: [10.0.1.9], east: [10.0.2.9]}`,
		Example: "  baton bench prepare --workload storm.yaml --hosts hosts.yaml --directory run",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.WorkloadText, err = os.ReadFile(workloadPath)
			err = errors.Join(err, config.LoadFile(hostsPath, &options.Hosts))
			if err != nil {
				return err
			}
			err = prepare.WriteFiles(options)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), `Copy %s/hosts/HOST to each machine, with baton in $PATH or named by $BATON, and run:
  on each server:     run-nodes.sh DATA_DIRECTORY LOG_DIRECTORY
  on each load host:  run-load.sh START_TIME OUTPUT_DIRECTORY
Then give all .samples files to 'baton bench merge'.
`, options.Directory)
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&workloadPath, "workload", "", "workload `file`")
	flags.StringVar(&hostsPath, "hosts", "", "YAML `file` that lists the machines")
	flags.StringVar(&options.Directory, "directory", "", "the `directory` to create")
	flags.StringVar(&options.NodeConfig, "node-config", "", "`YAML` whose keys replace those of each node's configuration")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("workload"), command.MarkFlagRequired("hosts"), command.MarkFlagRequired("directory")))
	return command
}
