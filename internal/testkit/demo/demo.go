// Package demo moves one broadcaster between cities on a temporary cluster, and narrates it.
package demo

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/covey-live/baton/internal/testkit/bench"
	"github.com/covey-live/baton/internal/testkit/bench/load"
	"github.com/covey-live/baton/internal/testkit/bench/report"
	"github.com/covey-live/baton/internal/testkit/workload"
)

const (
	progressInterval = 100 * time.Millisecond
	// statusInterval is the longest time without a line of output.
	statusInterval    = 4 * time.Second
	promisedResumeMs  = 2000
	promisedReadLagMs = 3000
)

//go:embed demo.yaml
var workloadText []byte

// ownerFaults follow the workload's faults. A client connects to its standby within 2 s, before the next one.
var ownerFaults = []workload.Fault{
	{Type: workload.FaultKill, At: workload.Seconds{Duration: 8 * time.Second}, Duration: workload.Seconds{Duration: workload.Forever}, Disk: workload.DiskSame},
	{Type: workload.FaultPause, At: workload.Seconds{Duration: 12 * time.Second}, Duration: workload.Seconds{Duration: 20 * time.Second}},
}

// Run runs the demo. It returns nil only if every promise held.
func Run(ctx context.Context, output io.Writer) error {
	parsed, err := workload.Parse(workloadText)
	if err != nil {
		return err
	}
	fmt.Fprintln(output, "A reporter in Amsterdam streams at 6 Mbps. A viewer in Istanbul reads the stream live.")
	printer := newProgressPrinter(output, parsed.Faults)
	result, err := bench.RunLocal(ctx, bench.LocalOptions{UnplannedFaults: printer.startedFaults, Options: bench.Options{
		WorkloadText:     workloadText,
		OnStage:          func(description string) { fmt.Fprintf(output, "\n%s\n", description) },
		OnProgress:       printer.printProgress,
		ProgressInterval: progressInterval,
		ReportsResumes:   true,
	}})
	if err != nil {
		return err
	}
	err = checkPromises(result, len(parsed.Faults)+len(ownerFaults))
	if err != nil {
		result.PrintSummary(output)
		return err
	}
	printResult(output, result)
	return nil
}

// checkPromises returns every failure, so that an overloaded machine hides no other.
func checkPromises(result *report.Report, faultCount int) error {
	failures := []error{result.GetFailure()}
	if result.HandoffCount < faultCount {
		failures = append(failures, fmt.Errorf("handoff_count is %d, expected at least %d", result.HandoffCount, faultCount))
	}
	if resumeMs := result.Resume.GetDistribution().Max; resumeMs > promisedResumeMs {
		failures = append(failures, fmt.Errorf("a resume took %.0f ms, above the promised %d ms", resumeMs, promisedResumeMs))
	}
	if readLagMs := result.ReadLag.GetDistribution().Max; readLagMs > promisedReadLagMs {
		failures = append(failures, fmt.Errorf("the read lag reached %.0f ms, above the promised %d ms", readLagMs, promisedReadLagMs))
	}
	return errors.Join(failures...)
}

func printResult(output io.Writer, result *report.Report) {
	fmt.Fprintf(output, `
Every promise held across %d handoffs:
  All %s acked bytes are in the log, with one city down.
  The viewer received exactly those bytes, with no gap or repeat, at most %.0f ms after each ack.
  No write of an old owner was committed. Replicas rejected %.0f fenced writes.
  The slowest resume took %.0f ms.
`, result.HandoffCount, humanize.Comma(result.AckedBytes), result.ReadLag.GetDistribution().Max,
		result.NodeCounters["baton_fenced_writes_total"], result.Resume.GetDistribution().Max)
}

type event struct {
	time        time.Duration
	description string
}

func describeFaults(faults []workload.Fault) []event {
	var events []event
	for _, fault := range faults {
		switch fault.Type {
		case workload.FaultDisconnect:
			events = append(events, event{fault.At.Duration, fmt.Sprintf("FAULT   the reporter's link drops for %v", fault.Duration)})
		case workload.FaultKill:
			events = append(events, event{fault.At.Duration, fmt.Sprintf("FAULT   the server in %s is killed", fault.Target)})
		case workload.FaultPause:
			events = append(events,
				event{fault.At.Duration, fmt.Sprintf("FAULT   the server in %s is paused for %v", fault.Target, fault.Duration)},
				event{fault.At.Duration + fault.Duration.Duration, fmt.Sprintf("FAULT   the server in %s continues as a zombie owner", fault.Target)})
		}
	}
	return events
}

// progressPrinter prints faults and resumes in the order of their times, and starts ownerFaults.
type progressPrinter struct {
	output        io.Writer
	pending       []event
	lastPrintTime time.Duration

	remainingFaults []workload.Fault
	startedFaults   chan workload.Fault
	lastResume      load.Resume
	// lastTarget is the site of the last of startedFaults.
	lastTarget string
}

func newProgressPrinter(output io.Writer, planned []workload.Fault) *progressPrinter {
	return &progressPrinter{output: output, pending: describeFaults(planned), remainingFaults: ownerFaults, startedFaults: make(chan workload.Fault, len(ownerFaults))}
}

// startDueFault postpones a fault until the publisher has an owner that the previous one did not hit.
func (p *progressPrinter) startDueFault(elapsed time.Duration) {
	if len(p.remainingFaults) == 0 || elapsed < p.remainingFaults[0].At.Duration || p.lastResume.Node.Site == p.lastTarget {
		return
	}
	fault := p.remainingFaults[0]
	p.remainingFaults, p.lastTarget = p.remainingFaults[1:], p.lastResume.Node.Site
	fault.Target, fault.At.Duration = workload.Selector(p.lastTarget), max(elapsed, p.lastResume.Time)
	p.pending = append(p.pending, describeFaults([]workload.Fault{fault})...)
	p.startedFaults <- fault
}

func (p *progressPrinter) printProgress(elapsed time.Duration, progress *load.Progress) {
	for _, resume := range progress.Resumes {
		p.pending = append(p.pending, event{resume.Time, fmt.Sprintf("OWNER   %s, epoch %d, from offset %s, after %v",
			resume.Node.Site, resume.Epoch, humanize.Comma(int64(resume.Offset)), resume.Delay.Round(time.Millisecond))})
		p.lastResume = resume
	}
	p.startDueFault(elapsed)
	if elapsed-p.lastPrintTime >= statusInterval {
		p.pending = append(p.pending, event{elapsed, "        " + humanize.Bytes(progress.AckedBytes) + " acked"})
	}
	slices.SortStableFunc(p.pending, func(a, b event) int { return cmp.Compare(a.time, b.time) })
	for ; len(p.pending) > 0 && p.pending[0].time <= elapsed; p.pending = p.pending[1:] {
		fmt.Fprintf(p.output, "%6.2f s  %s\n", p.pending[0].time.Seconds(), p.pending[0].description)
		p.lastPrintTime = elapsed
	}
}
