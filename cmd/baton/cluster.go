package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/config/provision"
	"github.com/covey-live/baton/internal/core/cluster/membership"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/node/api"
)

func newClusterCommand() *cobra.Command {
	flags := &clientFlags{}
	command := &cobra.Command{
		Use:   "cluster",
		Short: "Add, drain and remove nodes and sites",
		Long: `Change the nodes of a running cluster. A TARGET is a node (ams/1) or a whole site (ams).

Each command records the change and then shows its progress. The cluster completes a recorded
change by itself; if a command is interrupted, run it again.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	flags.registerFlags(command)
	command.AddCommand(
		newAddCommand(flags),
		newChangeCommand(flags, "drain", "Move all shards and segments to other nodes", runDrain),
		newChangeCommand(flags, "undrain", "Make draining nodes active again, and cancel their removal", runUndrain),
		newChangeCommand(flags, "remove", "Drain nodes, then remove them permanently", runRemove),
		newDeclareLostCommand(flags),
		newProgressCommand(flags),
		newCanEraseCommand(flags),
	)
	return command
}

func newChangeCommand(flags *clientFlags, action, summary string, run func(*clusterChange) error) *cobra.Command {
	change := &clusterChange{}
	command := &cobra.Command{
		Use:     action + " TARGET...",
		Short:   summary,
		Example: fmt.Sprintf("  baton cluster %[1]s ams/2\n  baton cluster %[1]s ams", action),
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, targets []string) (err error) {
			change.config, err = flags.getConfig()
			if err != nil {
				return err
			}
			change.command, change.body.Targets = command, targets
			return run(change)
		},
	}
	command.Flags().BoolVar(&change.skipsWait, "no-wait", false, "exit once the change is recorded")
	return command
}

func runDrain(change *clusterChange) error {
	err := change.postAction("drain")
	if err != nil {
		return err
	}
	return change.waitUntil(changeProgress.isEmptied, "Drained.")
}

func runUndrain(change *clusterChange) error {
	err := change.postAction("undrain")
	if err != nil {
		return err
	}
	return change.waitUntil(changeProgress.isBalanced, "Active.")
}

func runRemove(change *clusterChange) error {
	// Separate map versions let owners learn of the drain before acceptors decline their segments.
	for _, action := range []string{"drain", "remove"} {
		err := change.postAction(action)
		if err != nil {
			return err
		}
	}
	return change.waitUntil(changeProgress.isRemoved, "Removed. The machines can be stopped and their disks erased.")
}

func newDeclareLostCommand(flags *clientFlags) *cobra.Command {
	var waivers []string
	var salvages bool
	command := newChangeCommand(flags, "declare-lost", "Declare that stopped nodes and their data are permanently gone", func(change *clusterChange) error {
		change.body.AcceptDataLoss, change.salvages = waivers, salvages
		err := change.postAction("declare-lost")
		if err != nil {
			return err
		}
		for _, node := range change.recorded.Nodes {
			if change.isTarget(node) && node.State == topology.NodeActive.String() {
				change.printLine(fmt.Sprintf("Node %s was added after the loss of its site, and stays active unless you name it.", node.Name))
			}
		}
		return change.waitUntil(changeProgress.isEmptied, "Other nodes hold all shards and segments.")
	})
	command.Flags().StringSliceVar(&waivers, "accept-data-loss", nil, "proceed despite these comma-separated `obstacles`, which a refusal names; each may lose acked data")
	command.Flags().BoolVar(&salvages, "salvage", false, "while waiting, read segments without a complete copy from the declared nodes, which you must trust")
	command.MarkFlagsMutuallyExclusive("salvage", "no-wait")
	command.Example += "\n  baton cluster declare-lost ams --accept-data-loss unconfirmed:mil/1,unread"
	return command
}

func newAddCommand(flags *clientFlags) *cobra.Command {
	var topologyFile, directory string
	command := newChangeCommand(flags, "add", "Add nodes of a topology file, and create their files", func(change *clusterChange) error {
		added, err := loadAddedNodes(topologyFile, directory, change.body.Targets)
		if err != nil {
			return err
		}
		// Without this file, provision.WriteCluster would create a second cluster.
		_, err = os.Stat(filepath.Join(directory, config.InitialMapFileName))
		if err != nil {
			return fmt.Errorf("--directory must be the directory that 'baton init' created: %w", err)
		}
		return runAdd(change, directory, added)
	})
	command.Example = "  baton cluster add lis ams/2 --topology topology.yaml --directory cluster"
	command.Flags().StringVar(&topologyFile, "topology", "", "the cluster's YAML `file`, extended by the new nodes")
	command.Flags().StringVar(&directory, "directory", defaultClusterDirectory, "the cluster `directory` that 'baton init' created")
	cobra.CheckErr(command.MarkFlagRequired("topology"))
	return command
}

func loadAddedNodes(topologyFile, directory string, targets []string) (*config.Topology, error) {
	layout, _, err := loadCluster(topologyFile, directory)
	if err != nil {
		return nil, err
	}
	nodes, err := topology.SelectNodes(layout.ListNodes(), targets)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", topologyFile, err)
	}
	added := config.NewTopology(nodes)
	added.ClientHostnames = layout.ClientHostnames
	return added, nil
}

func runAdd(change *clusterChange, directory string, added *config.Topology) error {
	err := change.checkAddedSettings(directory, added)
	if err != nil {
		return err
	}
	for _, node := range added.Nodes {
		change.body.Nodes = append(change.body.Nodes, api.NewNode{Name: node.Name, Region: node.Region, PeerAddress: node.PeerAddress, ClientURL: node.ClientURL})
	}
	// The cluster comes first, so that a node that it refuses gets no certificate.
	err = change.postAction("add")
	if err != nil {
		return err
	}
	err = errors.Join(provision.RecordAddedNodes(directory, added), provision.RemoveBootstrapFiles(directory), provision.WriteCluster(directory, added))
	if err != nil {
		return err
	}
	for _, node := range added.ListNodes() {
		change.printLine(fmt.Sprintf("Copy %s to /etc/baton on its machine, and run 'baton node' there.", provision.GetNodeDirectory(directory, node.ID)))
	}
	return change.waitUntil(changeProgress.isBalanced, "Added.")
}

func newProgressCommand(flags *clientFlags) *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show what each node holds, and what a change is waiting for",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			clientConfig, err := flags.getConfig()
			if err != nil {
				return err
			}
			var progress membership.Progress
			err = client.Call(command.Context(), clientConfig, http.MethodGet, api.MembershipPath, nil, &progress)
			if err != nil {
				return err
			}
			return printStatus(command.OutOrStdout(), progress, isJSON, printProgressTable)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

func printProgressTable(table io.Writer, progress membership.Progress) {
	summary := changeProgress{Progress: progress}
	fmt.Fprintln(table, summary)
	if line := summary.describeUnrecoverableSegments(); line != "" {
		fmt.Fprintln(table, line)
	}
	fmt.Fprint(table, "\nNODE\tSTATE\tSHARDS\tSEGMENTS TO MOVE\n")
	for _, node := range progress.Nodes {
		segments := "counting"
		if progress.HasSegmentCounts || node.State == topology.NodeActive.String() {
			segments = fmt.Sprint(node.SegmentCount)
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", node.Name, node.State, node.ShardCount, segments)
	}
}
