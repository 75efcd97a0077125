package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/internal/config/provision"
)

const defaultClusterDirectory = "cluster"

func newInitCommand() *cobra.Command {
	var topologyFile, directory string
	command := &cobra.Command{
		Use:   "init --topology FILE --directory DIR",
		Short: "Create a cluster's map, credentials and configuration files",
		Long: `Create a cluster's CA, signing key and initial map in DIR, and in DIR/nodes/SITE/ID
the files to copy to each machine. The topology file needs at least three sites:

  client_hostnames: [ingest.example.com]  # optional: a name that resolves to many nodes
  nodes:
    - {name: ams/1, region: west, host: 10.0.1.1}
    - {name: mil/1, region: south, host: 10.0.2.1}
    - {name: sto/1, region: north, peer_address: "10.0.3.1:7000", client_url: "https://sto1.example.com"}

"host" stands for peer_address HOST:7000 and client_url https://HOST:7443.

Each node's baton.yaml is built from the shared file DIR/baton.yaml, and from the optional
DIR/overrides/SITE.yaml and DIR/overrides/SITE/ID.yaml.

Run it again to apply changes to those files or to the signing keys, and to renew every
certificate. It never replaces the CA, the signing keys, the initial map or a file that you edited.`,
		Example: "  baton init --topology topology.yaml --directory cluster",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			layout, configurations, err := loadUniformCluster(topologyFile, directory)
			if err != nil {
				return err
			}
			added, omitted, err := provision.CompareInitialMap(directory, layout)
			if err != nil {
				return err
			}
			err = errors.Join(provision.WriteCluster(directory, layout), provision.CreateSharedFile(directory))
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			for _, node := range layout.ListNodes() {
				fmt.Fprintf(output, "%s  region=%s  peer=%s  client=%s\n", provision.GetNodeDirectory(directory, node.ID), node.Region, node.PeerAddress, node.ClientURL)
			}
			fmt.Fprintln(output, "Copy each directory to /etc/baton on its machine, and run 'baton node' there.")
			if len(added) > 0 {
				command.PrintErrf("warning: %v are not in the initial map, and join only through 'baton cluster add'\n", added)
			}
			if len(omitted) > 0 {
				fmt.Fprintf(output, "The initial map also has %v, which leave only through 'baton cluster remove' or 'declare-lost'.\n", omitted)
			}
			reportEditedFiles(command, directory, configurations)
			return nil
		},
	}
	command.Flags().StringVar(&topologyFile, "topology", "", "YAML `file` that lists the nodes")
	command.Flags().StringVar(&directory, "directory", defaultClusterDirectory, "the cluster `directory` to create or update")
	cobra.CheckErr(command.MarkFlagRequired("topology"))
	return command
}
