package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/testkit/bench"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/workload"
)

func newDevCommand() *cobra.Command {
	var directory, workloadFile string
	settings := config.DefaultNode()
	command := &cobra.Command{
		Use:   "dev --directory DIR [--workload FILE] [--webhook-url URL]",
		Short: "Run a local cluster until interrupted",
		Long: `Run a cluster on loopback, one process per node: five cities, 20 to 120 ms apart.

Once every node is ready, DIR/dev.json lists the nodes and a token that allows everything, and
DIR/env.sh points the client commands at them. A node that dies is not restarted: run its
"command" from dev.json. The next run in DIR reuses its data.

Both files also have the secret that signs the events for --webhook-url.`,
		Example: `  baton dev --directory /tmp/baton

  # In another terminal:
  . /tmp/baton/env.sh
  echo hello | baton publish greeting
  baton read greeting`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			surviveClosedPipes()
			spec, err := loadDevSpec(directory, workloadFile)
			err = errors.Join(err, settings.Webhook.Validate(), settings.Broadcasts.Validate())
			if err != nil {
				return err
			}
			spec.DirectIngest = true
			configureNode := spec.Configure
			spec.Configure = func(node *config.Node) {
				if configureNode != nil {
					configureNode(node)
				}
				node.Webhook, node.Broadcasts = settings.Webhook, settings.Broadcasts
			}
			cluster, err := localcluster.Start(command.Context(), spec)
			if err != nil {
				return err
			}
			defer cluster.Close()
			err = cluster.WriteManifest()
			if err != nil {
				return err
			}
			printLocalCluster(command.OutOrStdout(), cluster)
			<-command.Context().Done()
			return nil
		},
	}
	command.Flags().StringVar(&directory, "directory", "", "`directory` for credentials, configuration, logs and data")
	command.Flags().StringVar(&workloadFile, "workload", "", "workload `file` whose sites and rtt_ms replace the default cities")
	command.Flags().StringVar(&settings.Webhook.URL, "webhook-url", "", "`URL` that receives the events of broadcasts")
	command.Flags().DurationVar(&settings.Broadcasts.Timeout, "broadcast-timeout", settings.Broadcasts.Timeout, "end a broadcast that has had no publisher for this long")
	cobra.CheckErr(command.MarkFlagRequired("directory"))
	return command
}

func loadDevSpec(directory, workloadFile string) (localcluster.Spec, error) {
	spec := localcluster.DefaultSpec(directory)
	if workloadFile == "" {
		return spec, nil
	}
	text, err := os.ReadFile(workloadFile)
	if err != nil {
		return spec, err
	}
	parsed, err := workload.Parse(text)
	if err != nil {
		return spec, fmt.Errorf("%s: %w", workloadFile, err)
	}
	return bench.NewClusterSpec(parsed, directory), nil
}

func printLocalCluster(output io.Writer, cluster *localcluster.Cluster) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tREGION\tURL\tRTMP\tSRT\tPID")
	for _, node := range cluster.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\n", node.ID, node.Region, node.URL, node.RTMPURL, node.SRTURL, node.GetPID())
	}
	table.Flush()
	fmt.Fprintf(output, "\nThe cluster is ready. Ctrl-C stops it. To use it from another terminal:\n  . %s\n", filepath.Join(cluster.Directory, localcluster.EnvironmentFileName))
}
