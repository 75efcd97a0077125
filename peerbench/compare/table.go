package main

import (
	"fmt"
	"io"
	"text/tabwriter"
)

const differences = `Ratios are Baton's advantage. Ack latency and streams/core come from the run without a fault.
TLS: Baton has it between nodes, JetStream does not; clients use none.
fsync: before each ack in baton and jetstream-always; every 2 min in jetstream.
Detection: clients see the kill at once. JetStream's resume includes its 4-9 s election timeout.
MediaMTX is one server with one unsynced recording: it has no replica, TLS, ack or resume.
`

// row holds the two runs of one system.
type row struct {
	system           string
	steady, failover result
}

// printTable compares each row with rows[0], which is Baton's.
func printTable(output io.Writer, j job, rows []row) error {
	fmt.Fprintf(output, "%d streams of %d kbps, chunks of %d bytes, %d replicas\n", j.streamCount, j.bitrateKbps, j.getChunkBytes(), siteCount)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "system\tresumes\tresume p50/p99 ms\tp99 ratio\tstreams/core\tratio\tack p50/p99 ms\tunacked steady/kill")
	baton := rows[0]
	for _, r := range rows {
		name := r.system
		if r.steady.failure != nil || r.failover.failure != nil {
			name += " (FAILED)"
		}
		if r.system == mediaMTXSystem {
			fmt.Fprintf(table, "%s\t-\t-\t-\t%.1f\t%s\t-\t-\n", name, r.steady.StreamsPerCore, formatRatio(baton.steady.StreamsPerCore, r.steady.StreamsPerCore))
			continue
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%.1f\t%s\t%s\t%s/%s\n", name,
			r.failover.Resume.Count, formatDistribution(r.failover.Resume), formatRatio(r.failover.Resume.P99, baton.failover.Resume.P99),
			r.steady.StreamsPerCore, formatRatio(baton.steady.StreamsPerCore, r.steady.StreamsPerCore),
			formatDistribution(r.steady.AckLatency), formatUnacked(r.steady), formatUnacked(r.failover))
	}
	fmt.Fprint(table, differences)
	return table.Flush()
}

func formatDistribution(d distribution) string {
	formatSample := func(milliseconds float64) string {
		if d.Count == 0 || milliseconds >= missingMilliseconds {
			return "missing"
		}
		return fmt.Sprintf("%.0f", milliseconds)
	}
	return formatSample(d.P50) + "/" + formatSample(d.P99)
}

// formatRatio gives no ratio unless both operands were measured.
func formatRatio(numerator, denominator float64) string {
	if min(numerator, denominator) <= 0 || max(numerator, denominator) >= missingMilliseconds {
		return "-"
	}
	return fmt.Sprintf("%.1fx", numerator/denominator)
}

func formatUnacked(r result) string {
	return fmt.Sprintf("%.3g%%", 100*float64(r.GeneratedBytes-r.AckedBytes)/float64(r.GeneratedBytes))
}
