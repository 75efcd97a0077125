package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/config/provision"
	"github.com/covey-live/baton/internal/node"
)

const defaultConfigFile = "/etc/baton/" + config.NodeFileName

func newConfigCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "config",
		Short: "Check configuration files",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newConfigCheckCommand())
	return command
}

func newConfigCheckCommand() *cobra.Command {
	var configFile, topologyFile, directory string
	command := &cobra.Command{
		Use:   "check [--config FILE | --topology FILE --directory DIR]",
		Short: "Check the configuration of one node, or of a cluster directory",
		Long: `With --topology, check what 'baton init' would give each node, and that all nodes have the same
retention, archive, broadcasts and webhook.url settings. Otherwise check one node's file, and the
certificates, keys, initial map and archive credentials that it names.

It prints the settings that are not defaults, changes nothing, and contacts no node or archive.`,
		Example: `  baton config check --topology topology.yaml --directory cluster
  sudo -u baton baton config check`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if topologyFile != "" {
				return checkClusterDirectory(command, topologyFile, directory)
			}
			if command.Flags().Changed("directory") {
				return fmt.Errorf("--directory %s requires --topology", directory)
			}
			settings, err := node.CheckConfiguration(configFile)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "%s is valid: %s\n", configFile, describeSettings(settings))
			}
			return err
		},
	}
	command.Flags().StringVar(&configFile, "config", defaultConfigFile, "a node's configuration `file`")
	command.Flags().StringVar(&topologyFile, "topology", "", "YAML `file` that lists the nodes")
	command.Flags().StringVar(&directory, "directory", defaultClusterDirectory, "the cluster `directory`")
	command.MarkFlagsMutuallyExclusive("config", "topology")
	return command
}

func checkClusterDirectory(command *cobra.Command, topologyFile, directory string) error {
	_, err := os.Stat(directory)
	if err != nil {
		return fmt.Errorf("--directory: %w", err)
	}
	_, configurations, err := loadUniformCluster(topologyFile, directory)
	if err != nil {
		return err
	}
	for _, line := range groupNodes(configurations, func(c provision.Configuration) string { return describeSettings(c.GetEffective()) }) {
		fmt.Fprintln(command.OutOrStdout(), line)
	}
	fmt.Fprintf(command.OutOrStdout(), "The configuration of all %d nodes is valid.\n", len(configurations))
	reportEditedFiles(command, directory, configurations)
	return nil
}

// loadCluster returns the validated topology, and the configuration of each of its nodes.
func loadCluster(topologyFile, directory string) (*config.Topology, []provision.Configuration, error) {
	layout, err := provision.LoadTopology(topologyFile, directory)
	if err != nil {
		return nil, nil, err
	}
	configurations, err := provision.LoadConfigurations(directory, layout)
	return layout, configurations, cmp.Or(err, provision.CheckOverrideNames(directory, layout))
}

// loadUniformCluster is loadCluster followed by checkClusterSettings.
func loadUniformCluster(topologyFile, directory string) (*config.Topology, []provision.Configuration, error) {
	layout, configurations, err := loadCluster(topologyFile, directory)
	return layout, configurations, cmp.Or(err, checkClusterSettings(directory, configurations))
}

// checkClusterSettings refuses nodes that differ in a setting that must be the same on all.
func checkClusterSettings(directory string, configurations []provision.Configuration) error {
	var keys []string
	for _, c := range configurations {
		keys = append(keys, c.GetEffective().GetClusterSettings().ListDifferentKeys(configurations[0].GetEffective().GetClusterSettings())...)
	}
	keys = slices.DeleteFunc(keys, func(key string) bool { return key == "archive.endpoint" }) // Sites may reach one store at different addresses.
	if len(keys) == 0 {
		return nil
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	lines := groupNodes(configurations, func(c provision.Configuration) string { return c.GetEffective().GetClusterSettings().FormatKeys(keys) })
	return fmt.Errorf("every node needs the same retention, archive, broadcasts and webhook.url settings, but these differ:\n  %s\n"+
		"Set them in %s, and remove them from overrides/. A file in nodes/ that you edited does not follow it: edit or delete that file too",
		strings.Join(lines, "\n  "), filepath.Join(directory, config.NodeFileName))
}

func describeSettings(configuration config.Node) string {
	settings := configuration.GetSettings()
	return cmp.Or(settings.FormatKeys(settings.ListDifferentKeys(config.DefaultNode().GetSettings())), "defaults")
}

func reportEditedFiles(command *cobra.Command, directory string, configurations []provision.Configuration) {
	edited := slices.DeleteFunc(slices.Clone(configurations), func(c provision.Configuration) bool { return c.Edited == nil })
	if len(edited) == 0 {
		return
	}
	lines := groupNodes(edited, func(c provision.Configuration) string {
		settings := c.Edited.GetSettings()
		return cmp.Or(settings.FormatKeys(settings.ListDifferentKeys(c.Generated.GetSettings())), "no difference")
	})
	command.PrintErrf(`warning: these nodes keep a baton.yaml of their own, and do not follow %s:
  %s
Move the differences to that file or to overrides/SITE/ID.yaml, delete their files, and run 'baton init'.
`, filepath.Join(directory, config.NodeFileName), strings.Join(lines, "\n  "))
}

// groupNodes returns one line for the nodes of each distinct description.
func groupNodes(configurations []provision.Configuration, describe func(provision.Configuration) string) (lines []string) {
	namesByDescription := map[string][]string{}
	for _, configuration := range configurations {
		description := describe(configuration)
		namesByDescription[description] = append(namesByDescription[description], string(configuration.Node))
	}
	for _, description := range slices.Sorted(maps.Keys(namesByDescription)) {
		lines = append(lines, abbreviateNames(namesByDescription[description])+": "+description)
	}
	return lines
}

func abbreviateNames(names []string) string {
	const maxNameCount = 8
	if len(names) > maxNameCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNameCount], " "), len(names)-maxNameCount)
	}
	return strings.Join(names, " ")
}
