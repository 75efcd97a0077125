// Package check compares a history with the promises of the user documentation. It does no I/O.
//
// A rule fails only on a history that no correct cluster can produce: a request without a reply may
// have taken effect at any time after it was sent.
package check

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/covey-live/baton/promisecheck/history"
)

const maxPrintedViolations = 5

// Report is the verdict on one history.
type Report struct {
	// Violations and CaseCounts are indexed by the name of a rule.
	Violations map[string][]string
	CaseCounts map[string]int
	// Coverage counts what the run exercised.
	Coverage map[string]int
	// Latencies holds the samples to which a time limit applied.
	Latencies map[string][]history.Time
}

// CheckHistory applies every rule, but those with a time limit only if checksTiming.
func CheckHistory(record *history.History, checksTiming bool) *Report {
	r := &Report{map[string][]string{}, map[string]int{}, map[string]int{}, map[string][]history.Time{}}
	r.expect("nodes_recover", len(record.NodeFailures) == 0, "%q", record.NodeFailures)
	for _, answer := range record.EraseAnswers {
		r.Coverage[fmt.Sprint("can_erase/", answer.CanErase)]++
		if answer.WasRunning {
			r.expect("running_node_is_not_erasable", !answer.CanErase, "%+v", answer)
		}
	}
	for _, fault := range record.Faults {
		r.Coverage["fault/"+fault.Kind]++
	}
	r.Coverage["checker_stalls"] = len(record.Stalls)
	for _, name := range slices.Sorted(maps.Keys(record.Streams)) {
		s := newStream(record, record.Streams[name], r)
		if s.Video != nil {
			s.checkVideo(checksTiming)
			continue
		}
		s.checkLiveReads()
		s.checkDurability()
		s.checkResumes()
		s.checkEpochs()
		s.checkRefusals()
		s.checkReads()
		s.checkRequests()
		s.checkBroadcasts()
		if checksTiming {
			s.checkResumeTimes()
			s.checkReadLag()
			s.checkLeaseLosses()
		}
	}
	r.expect("run_commits_data", r.CaseCounts["one_epoch_per_range"] > 0, "no chunk of the checker's client was read")
	return r
}

func (r *Report) expect(rule string, holds bool, format string, arguments ...any) {
	r.CaseCounts[rule]++
	if !holds {
		r.Violations[rule] = append(r.Violations[rule], fmt.Sprintf(format, arguments...))
	}
}

// Print writes the counts, and the first violations of each rule.
func (r *Report) Print(output io.Writer) {
	fmt.Fprintf(output, "coverage: %v\ncases: %v\n", r.Coverage, r.CaseCounts)
	for _, name := range slices.Sorted(maps.Keys(r.Latencies)) {
		samples := slices.Sorted(slices.Values(r.Latencies[name]))
		fmt.Fprintf(output, "%s: count=%d, p50=%v, p99=%v, max=%v\n", name, len(samples), samples[len(samples)/2], samples[len(samples)*99/100], samples[len(samples)-1])
	}
	for _, rule := range slices.Sorted(maps.Keys(r.Violations)) {
		violations := r.Violations[rule]
		fmt.Fprintf(output, "VIOLATION %s: %d of %d cases\n", rule, len(violations), r.CaseCounts[rule])
		for _, violation := range violations[:min(len(violations), maxPrintedViolations)] {
			fmt.Fprintln(output, "  "+violation)
		}
	}
	fmt.Fprintln(output, "violated rules:", len(r.Violations))
}
