package main

import (
	"fmt"
	"io"
	"strconv"

	"github.com/covey-live/baton/protocol"
)

// printReleases names the nodes that are refused, or that keep an upgrade from finishing.
func printReleases(table io.Writer, status protocol.ClusterStatus) {
	if status.MinRelease == 0 {
		return
	}
	newest := status.MinRelease
	for _, node := range status.Nodes {
		newest = max(newest, node.Release)
	}
	var refused, awaited []string
	for _, node := range status.Nodes {
		if node.IsRefused {
			refused = append(refused, node.Name)
		}
		if node.State != "lost" && node.State != "removed" && (!node.IsReachable || node.Release < newest) {
			awaited = append(awaited, node.Name)
		}
	}
	fmt.Fprintf(table, "minimum release\t%d\n", status.MinRelease)
	switch {
	case newest == status.MinRelease:
	case len(awaited) > 0:
		fmt.Fprintf(table, "upgrade unfinished\tnot running release %d: %s\n", newest, abbreviateNames(awaited))
	default:
		fmt.Fprintf(table, "upgrade unfinished\tevery node runs release %d; the minimum rises within seconds\n", newest)
	}
	if len(refused) > 0 {
		fmt.Fprintf(table, "refused\tolder than release %d: %s\n", status.MinRelease, abbreviateNames(refused))
	}
}

func formatRelease(release int) string {
	if release == 0 {
		return "-"
	}
	return strconv.Itoa(release)
}
