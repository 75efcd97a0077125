// Package load runs the broadcasters, readers and audit of a workload in worker processes.
//
// A stream's broadcaster, readers and audit share one process, and so one monotonic clock.
// Workers derive drops, partitions and resolver answers from the plan, and never communicate with
// each other.
package load

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/bench/link"
	"github.com/covey-live/baton/internal/testkit/workload"
	"github.com/covey-live/baton/protocol"
)

const (
	// settleTime lets the effects of the last event, such as a zombie's writes, precede the audit.
	settleTime = 500 * time.Millisecond
	// promisedReadLag is how long after its ack a byte may stay invisible to readers.
	promisedReadLag = 3 * time.Second
)

// Job says which clients to run against which cluster.
type Job struct {
	WorkloadText []byte
	// WorkerPrefix, if not empty, starts each worker on the clients' host of a run on packets.
	WorkerPrefix []string
	// StreamIndexes selects from the streams of the plan.
	StreamIndexes []int
	// StreamPrefix and the stream ID form a stream's name.
	StreamPrefix string
	URLs         map[topology.NodeID]string
	Token        string
	// CAFile, if not empty, replaces the system's certificate authorities.
	CAFile string
	// HasRealDelays is set if the network to the nodes is real, so that rtt_ms is not injected.
	HasRealDelays bool
	// ReportsResumes fills Progress.Resumes.
	ReportsResumes bool
	// ProfileDirectory, if not empty, receives a CPU profile of each worker.
	ProfileDirectory string
}

// Progress is the state of a run. Its counts are cumulative, except ActiveCount.
type Progress struct {
	// ActiveCount counts the broadcasters that have started and not finished.
	ActiveCount, ReconnectCount, AuditedCount int
	GeneratedBytes, AckedBytes                uint64
	// Resumes happened since the previous Progress.
	Resumes []Resume
}

// Resume describes the start of one connection of a broadcaster.
type Resume struct {
	Time   time.Duration
	Node   topology.Node
	Epoch  protocol.Epoch
	Offset protocol.Offset
	// Delay is the time since the first attempt, without downtime.
	Delay time.Duration
}

// generator is the state of one worker. Its exported methods are called through net/rpc: Prepare,
// then Run, then Audit any number of times, and GetProgress at any time after Prepare.
type generator struct {
	ctx       context.Context
	job       Job
	plan      *workload.Plan
	clock     workload.Clock
	tlsConfig *tls.Config
	directory *directory
	links     *link.Group
	streams   []*stream

	broadcasterLags, readerLags []LagRecorder
	auditedCount                atomic.Int64
}

// Prepare does everything that can be done before the start time is known.
func (g *generator) Prepare(job Job, _ *struct{}) error {
	parsed, err := workload.ParseWithPackets(job.WorkloadText, len(job.WorkerPrefix) > 0)
	if err != nil {
		return err
	}
	g.job, g.plan, g.links, g.tlsConfig = job, workload.NewPlan(parsed), link.NewGroup(), &tls.Config{}
	if job.CAFile != "" {
		g.tlsConfig.RootCAs = x509.NewCertPool()
		certificates, err := config.ReadTextFile(job.CAFile)
		if err != nil {
			return err
		}
		g.tlsConfig.RootCAs.AppendCertsFromPEM(certificates)
	}
	g.broadcasterLags, g.readerLags = make([]LagRecorder, len(parsed.Broadcasters)), make([]LagRecorder, len(parsed.Readers))
	for _, index := range job.StreamIndexes {
		planned := g.plan.Streams[index]
		g.streams = append(g.streams, newStream(fmt.Sprintf("%s%d", job.StreamPrefix, planned.Encoder.StreamID), planned))
	}
	g.directory, err = newDirectory(g.plan, job.URLs)
	return err
}

// Run runs the clients until they finish or the drain ends, and returns when the audit may start.
func (g *generator) Run(start time.Time, _ *struct{}) error {
	if g.job.ProfileDirectory != "" {
		file, err := os.CreateTemp(g.job.ProfileDirectory, "worker-*.pprof")
		if err != nil {
			return err
		}
		defer file.Close()
		err = pprof.StartCPUProfile(file)
		if err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	g.clock = workload.NewClock(start)
	return g.runClients()
}

func (g *generator) runClients() error {
	ctx, cancel := context.WithDeadline(g.ctx, g.clock.Start.Add(g.plan.GetDrainEnd()))
	defer cancel()
	var clients sync.WaitGroup
	for _, stream := range g.streams {
		if stream.ChunkCount == 0 {
			continue
		}
		clients.Go(func() { stream.finish(g.runBroadcaster(ctx, stream)) })
		for _, reader := range stream.readers {
			clients.Go(func() { reader.err = g.runReader(ctx, stream, reader) })
		}
	}
	clients.Wait()
	defer g.links.Close()
	auditTime := g.plan.GetLastEventTime() + settleTime
	if slices.ContainsFunc(g.streams, func(s *stream) bool { return s.err != nil }) {
		auditTime = max(auditTime, g.clock.Now()+promisedReadLag)
	}
	return g.clock.SleepUntil(g.ctx, auditTime)
}

// GetProgress returns the worker's part of the progress.
func (g *generator) GetProgress(_ struct{}, progress *Progress) error {
	progress.AuditedCount = int(g.auditedCount.Load())
	for _, stream := range g.streams {
		stream.addProgress(progress)
	}
	return nil
}

func (p *Progress) merge(other *Progress) {
	p.ActiveCount += other.ActiveCount
	p.ReconnectCount += other.ReconnectCount
	p.AuditedCount += other.AuditedCount
	p.GeneratedBytes += other.GeneratedBytes
	p.AckedBytes += other.AckedBytes
	p.Resumes = append(p.Resumes, other.Resumes...)
}
