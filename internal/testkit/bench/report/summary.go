package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

const maxPrintedEvidenceCount = 10

// PrintSummary writes the main figures as text.
func (r *Report) PrintSummary(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\tcount\tmissing\tp50\tp99\tmax")
	for index, samples := range r.listSamples() {
		printRow(table, samples.name, samples.Samples)
		printGroupRows(table, "broadcasters", r.Broadcasters, index, samples.Samples)
		printGroupRows(table, "readers", r.Readers, index, samples.Samples)
	}
	fmt.Fprintf(table, "\nacked\t%s of %s\n", humanize.Bytes(uint64(r.AckedBytes)), humanize.Bytes(uint64(r.GeneratedBytes)))
	fmt.Fprintf(table, "reconnects\t%d, with %d handoffs to another node\n", r.ReconnectCount, r.HandoffCount)
	fmt.Fprintf(table, "connection errors\t%s\n", formatCounts(r.ConnectionErrors))
	fmt.Fprintf(table, "faults\t%s\n", formatCounts(r.FaultCounts))
	for _, change := range r.Changes {
		fmt.Fprintf(table, "membership change\t%s from %.1f s to %.1f s\n", change.Description, change.StartSeconds, change.EndSeconds)
	}
	fmt.Fprintf(table, "streams per core\t%.1f (%.1f CPU seconds)\n", r.StreamsPerCore, r.CPUSeconds)
	if r.SteadyStreamsPerCore > 0 {
		fmt.Fprintf(table, "without the start-up\t%.1f\n", r.SteadyStreamsPerCore)
	}
	fmt.Fprintf(table, "bytes per acked byte\t%.3f between sites, %.3f to disk\n", r.InterSiteByteRatio, r.DiskByteRatio)
	fmt.Fprintf(table, "peak RSS\t%s\n", humanize.IBytes(uint64(r.PeakRSSBytes)))
	fmt.Fprintf(table, "unfinished clients\t%d\n", r.UnfinishedClientCount)
	fmt.Fprintf(table, "unexpected exits\t%d\n", r.UnexpectedExitCount)
	fmt.Fprintf(table, "violations\t%s\n", formatCounts(r.Violations))
	table.Flush()
	for _, message := range r.Evidence[:min(len(r.Evidence), maxPrintedEvidenceCount)] {
		fmt.Fprintln(output, " ", message)
	}
}

// printGroupRows omits a group that has all the samples, since its row would repeat the overall one.
func printGroupRows(table io.Writer, kind string, groups []Metrics, samplesIndex int, overall *Samples) {
	for index, group := range groups {
		if samples := group.listSamples()[samplesIndex]; sumCounts(samples.Counts) < sumCounts(overall.Counts) {
			printRow(table, "  "+cmp.Or(group.Name, fmt.Sprintf("%s[%d]", kind, index)), samples.Samples)
		}
	}
}

func printRow(table io.Writer, label string, samples *Samples) {
	if d := samples.GetDistribution(); d.Count > 0 {
		fmt.Fprintf(table, "%s\t%d\t%d\t%.1f\t%.1f\t%.1f\n", label, d.Count, d.MissingCount, d.P50, d.P99, d.Max)
	}
}

// formatCounts returns text such as "3 (kill 1, pause 2)".
func formatCounts[K ~string](counts map[K]int) string {
	var terms []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		if counts[key] > 0 {
			terms = append(terms, fmt.Sprintf("%s %d", key, counts[key]))
		}
	}
	if len(terms) == 0 {
		return "0"
	}
	return fmt.Sprintf("%d (%s)", sumCounts(counts), strings.Join(terms, ", "))
}
