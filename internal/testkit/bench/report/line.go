package report

import (
	"cmp"
	"fmt"
	"io"
	"strings"
)

// PrintLine writes the figures for comparing two runs on one line. Delays are in ms.
func (r *Report) PrintLine(output io.Writer) {
	missingCount := 0
	for _, samples := range r.listSamples() {
		missingCount += samples.Counts[Missing]
	}
	fields := []string{fmt.Sprintf("valid=%t violations=%d missing=%d exits=%d", r.IsValid, sumCounts(r.Violations), missingCount, r.UnexpectedExitCount)}
	addP99 := func(name string, samples *Samples) {
		switch distribution := samples.GetDistribution(); {
		case distribution.Count == 0:
		case 100*distribution.MissingCount > distribution.Count:
			fields = append(fields, name+"=missing")
		default:
			fields = append(fields, fmt.Sprintf("%s=%.0f", name, distribution.P99))
		}
	}
	addP99("harness_lag", &r.HarnessLag)
	for index, group := range r.Broadcasters {
		addP99("ack:"+cmp.Or(group.Name, fmt.Sprint(index)), &group.MaxAckDelay)
	}
	addP99("read", &r.MaxReadDelay)
	if r.SteadyStreamsPerCore > 0 {
		fields = append(fields, fmt.Sprintf("steady_streams_per_core=%.0f", r.SteadyStreamsPerCore))
	}
	fmt.Fprintf(output, "%s handoffs=%d rolls=%.0f dials=%.0f cpu_s=%.0f\n", strings.Join(fields, " "), r.HandoffCount,
		r.NodeCounters["baton_segment_rolls_total"], r.NodeCounters["baton_peer_dials_total"], r.CPUSeconds)
}
