package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/protocol"
)

func newStatusCommand() *cobra.Command {
	var flags clientFlags
	var isJSON bool
	command := &cobra.Command{
		Use:   "status [STREAM]",
		Short: "Show the state of the cluster or of a stream",
		Example: `  baton status
  baton status news --json`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := flags.getConfig()
			if err != nil {
				return err
			}
			if len(arguments) == 1 {
				status, err := client.GetStreamStatus(command.Context(), config, arguments[0])
				if err != nil {
					return err
				}
				return printStatus(command.OutOrStdout(), status, isJSON, printStreamTable)
			}
			var status protocol.ClusterStatus
			err = client.Call(command.Context(), config, http.MethodGet, "/v1/cluster", nil, &status)
			if err != nil {
				return err
			}
			return printStatus(command.OutOrStdout(), status, isJSON, printClusterTable)
		},
	}
	flags.registerFlags(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON, as the HTTP API returns it")
	return command
}

func printStatus[T any](output io.Writer, status T, isJSON bool, printTable func(io.Writer, T)) error {
	if isJSON {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		return encoder.Encode(status)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printTable(table, status)
	return table.Flush()
}

func printStreamTable(table io.Writer, status protocol.StreamStatus) {
	fmt.Fprintf(table, "stream\t%s\nstate\t%s\nepoch\t%d\nowner\t%s\n", status.Name, status.State, status.Epoch, status.Owner)
	fmt.Fprintf(table, "offsets\t%d to %d (%s)\n", status.StartOffset, status.CommittedOffset, humanize.Bytes(uint64(status.CommittedOffset-status.StartOffset)))
	for _, log := range status.LiveLogs {
		state := "has bytes that the stream lacks"
		if log.IsOpen {
			state = "in use"
		}
		fmt.Fprintf(table, "live log\t%s (baton read %s --live-log %d)\n", state, status.Name, log.Epoch)
	}
	printHealth(table, status)
	fmt.Fprint(table, "\nEPOCH\tSTART\tEND\tSTATE\tREPLICAS\n")
	for _, segment := range status.Segments {
		state := "sealed"
		if segment.IsOpen {
			state = "open"
		} else if segment.IsArchived {
			state = "archived"
		}
		fmt.Fprintf(table, "%d\t%d\t%d\t%s\t%s\n", segment.Epoch, segment.StartOffset, segment.EndOffset, state, strings.Join(segment.Replicas, " "))
	}
	if status.NextBefore != 0 {
		fmt.Fprintf(table, "Segments before offset %d are not shown.\n", status.NextBefore)
	}
}

func formatCount(count int64, isComplete bool) string {
	switch {
	case isComplete:
		return fmt.Sprint(count)
	case count > 0:
		return fmt.Sprintf("%d or more (still counting)", count)
	default:
		return "unknown (still counting)"
	}
}

func describeDifference(settings config.Settings, reference protocol.SettingsGroup) string {
	keys := settings.ListDifferentKeys(reference.Values)
	return fmt.Sprintf("%s, unlike %s (%s)", settings.FormatKeys(keys), abbreviateNames(reference.Nodes), config.Settings(reference.Values).FormatKeys(keys))
}

func listNodesWithUnknownSettings(status protocol.ClusterStatus) (names []string) {
	for _, node := range status.Nodes {
		if node.IsReachable && !slices.ContainsFunc(status.Settings, func(group protocol.SettingsGroup) bool { return slices.Contains(group.Nodes, node.Name) }) {
			names = append(names, node.Name)
		}
	}
	return names
}

func printClusterTable(table io.Writer, status protocol.ClusterStatus) {
	fmt.Fprintf(table, "answered by\t%s\nready\t%t\nmap version\t%d\n", status.Node, status.IsReady, status.MapVersion)
	if status.NotReadyReason != nil {
		fmt.Fprintf(table, "not ready because\t%s\n", status.NotReadyReason.Message)
	}
	fmt.Fprintf(table, "under-replicated segments\t%s\n", formatCount(status.UnderReplicatedSegments, status.HasCompleteCounts))
	if status.LaggingSegments > 0 {
		fmt.Fprintf(table, "  with a lagging third copy\t%d\n", status.LaggingSegments)
	}
	if status.UnarchivedSegments != 0 {
		fmt.Fprintf(table, "unarchived segments\t%s\n", formatCount(status.UnarchivedSegments, status.HasCompleteCounts))
	}
	if len(status.AwaitedNodes) > 0 {
		fmt.Fprintf(table, "awaiting\t%s\n", strings.Join(status.AwaitedNodes, " "))
	}
	for _, group := range status.Settings[min(1, len(status.Settings)):] {
		fmt.Fprintf(table, "settings differ\t%s: %s\n", strings.Join(group.Nodes, " "), describeDifference(group.Values, status.Settings[0]))
	}
	if names := listNodesWithUnknownSettings(status); len(names) > 0 {
		fmt.Fprintf(table, "settings unknown\t%s\n", abbreviateNames(names))
	}
	printReleases(table, status)
	fmt.Fprint(table, "\nNODE\tSITE\tREGION\tSTATE\tROUND TRIP\tACCEPTS SEGMENTS\tOPEN SEGMENTS\tURL\tRELEASE\n")
	for _, node := range status.Nodes {
		health := "unreachable\t-\t-"
		if node.IsReachable {
			health = fmt.Sprintf("%.0f ms\t%t\t%d", node.RoundTripMilliseconds, node.AcceptsSegments, node.OpenSegmentCount)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", node.Name, node.Site, node.Region, node.State, health, node.URL, formatRelease(node.Release))
	}
}
