package main

import (
	"fmt"
	"io"
	"math"
	"text/tabwriter"
)

// run has one sample for each measurement name.
type run map[string]sample

// computeFloor returns the CPU seconds that all replicas together need per ingested gigabyte: one
// receive from the client, a transfer to each other replica, and a checksum and a write on each.
// The receive counts as half of a transfer. The write is that of the cheapest disk mode.
func (r run) computeFloor(clientTransfer, peerTransfer string) float64 {
	getCost := func(name string) float64 { return r[name].cpuSecondsPerGigabyte }
	writeCost := min(getCost(directSmall), getCost(directLarge), getCost(bufferedSmall))
	return getCost(clientTransfer)/2 + (replicaCount-1)*getCost(peerTransfer) + replicaCount*(getCost(checksumChunk)+writeCost)
}

// computeDiskCeiling returns how many streams the fastest disk mode carries with all replicas on one disk.
func (r run) computeDiskCeiling() float64 {
	throughput := max(r[directSmall].gigabytesPerSecond, r[directLarge].gigabytesPerSecond, r[bufferedSmall].gigabytesPerSecond)
	return throughput / replicaCount / streamGigabytesPerSecond
}

// printReport gives each value as its range over runs.
func printReport(output io.Writer, measurements []measurement, runs []run) error {
	formatRange := func(precision int, getValue func(run) float64) string {
		lowest, highest := math.Inf(1), math.Inf(-1)
		for _, r := range runs {
			lowest, highest = min(lowest, getValue(r)), max(highest, getValue(r))
		}
		return fmt.Sprintf("%.*f-%.*f", precision, lowest, precision, highest)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "measurement\tCPU s/GB\tGB/s")
	for _, m := range measurements {
		fmt.Fprintf(table, "%s\t%s\t%s\n", m.name,
			formatRange(2, func(r run) float64 { return r[m.name].cpuSecondsPerGigabyte }),
			formatRange(2, func(r run) float64 { return r[m.name].gigabytesPerSecond }))
	}
	fmt.Fprintln(table, "\ncomputed floor\tCPU s/GB\tstreams/core")
	for _, floor := range []struct{ name, clientTransfer, peerTransfer string }{
		{"no TLS", plainChunk, plainBatch},
		{"TLS between nodes", plainChunk, tlsBatch},
		{"TLS for clients too", tlsChunk, tlsBatch},
	} {
		getCost := func(r run) float64 { return r.computeFloor(floor.clientTransfer, floor.peerTransfer) }
		fmt.Fprintf(table, "%s\t%s\t%s\n", floor.name, formatRange(2, getCost),
			formatRange(0, func(r run) float64 { return 1 / getCost(r) / streamGigabytesPerSecond }))
	}
	fmt.Fprintf(table, "\ndisk ceiling: %s streams with %d replicas on this disk\n", formatRange(0, run.computeDiskCeiling), replicaCount)
	return table.Flush()
}
