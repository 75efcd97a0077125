// Package bench runs a workload against a cluster of real processes, measures it at the clients,
// and checks every promise. docs/workloads.md describes the input and the output.
package bench

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/testkit/bench/load"
	"github.com/covey-live/baton/internal/testkit/bench/report"
	"github.com/covey-live/baton/internal/testkit/workload"
)

const (
	// An audit reads auditStreamsPerNode streams at a time for each node, up to maxAuditConcurrency.
	auditStreamsPerNode = 12
	maxAuditConcurrency = 1024
)

// Options are common to local and remote runs.
type Options struct {
	WorkloadText []byte
	// Executable is the baton binary. It defaults to this process's.
	Executable string
	// OnStage is called when a stage of the run begins.
	OnStage func(description string)
	// OnProgress is called at every multiple of ProgressInterval after the start.
	OnProgress       func(elapsed time.Duration, progress *load.Progress)
	ProgressInterval time.Duration
	// ReportsResumes fills the Resumes of each progress.
	ReportsResumes bool
}

// run is the client side of a benchmark.
type run struct {
	Options
	plan   *workload.Plan
	pool   *load.Pool
	clock  workload.Clock
	result report.Measurements
}

func newRun(options Options, hasPackets bool) (*run, error) {
	parsed, err := workload.ParseWithPackets(options.WorkloadText, hasPackets)
	if err != nil {
		return nil, fmt.Errorf("invalid workload: %w", err)
	}
	if options.Executable == "" {
		options.Executable, err = os.Executable()
	}
	return &run{Options: options, plan: workload.NewPlan(parsed)}, err
}

// startWorkers completes job from the options. The caller must close r.pool.
func (r *run) startWorkers(ctx context.Context, job load.Job) (err error) {
	job.WorkloadText, job.ReportsResumes = r.WorkloadText, r.ReportsResumes
	r.pool, err = load.StartPool(ctx, r.Executable, r.plan, job)
	return err
}

func (r *run) startProgressReports(ctx context.Context) (stop func()) {
	return startPeriodicTask(ctx, r.clock, r.ProgressInterval, func(_ context.Context, at time.Duration) {
		// A failed worker also fails the call that the run is waiting for.
		progress, err := r.pool.GetProgress()
		if err == nil {
			r.OnProgress(at, progress)
		}
	})
}

// runClients returns after the drain, with the measurements of the clients and of the monitor.
func (r *run) runClients(ctx context.Context, monitor *monitor) error {
	r.OnStage(fmt.Sprintf("running the workload for %v", r.plan.Duration))
	stopSampling := monitor.startSampling(ctx, r.clock, r.plan.Duration.Duration)
	err := r.pool.Run(r.clock.Start)
	stopSampling()
	if err != nil {
		return err
	}
	r.result.Merge(monitor.getMeasurements(ctx))
	return r.addResult(r.pool.GetMeasurements())
}

func (r *run) runAudit(request load.AuditRequest) error {
	request.Concurrency = min(maxAuditConcurrency, auditStreamsPerNode*max(1, r.result.MeasuredNodeCount))
	return r.addResult(r.pool.Audit(request))
}

func (r *run) addResult(measurements *report.Measurements, err error) error {
	if err == nil {
		r.result.Merge(measurements)
	}
	return err
}

// startPeriodicTask calls task at every multiple of interval, skipping those that pass during a call.
func startPeriodicTask(ctx context.Context, clock workload.Clock, interval time.Duration, task func(ctx context.Context, at time.Duration)) (stop func()) {
	return startTask(ctx, func(ctx context.Context) {
		for at := interval; clock.SleepUntil(ctx, at) == nil; at = clock.Now().Truncate(interval) + interval {
			task(ctx, at)
		}
	})
}

// startTask runs task in a goroutine. stop cancels it and waits for it, and may be called again.
func startTask(ctx context.Context, task func(ctx context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { task(ctx) })
	return func() {
		cancel()
		group.Wait()
	}
}
