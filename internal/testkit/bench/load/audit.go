package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/internal/testkit/bench/report"
	"github.com/covey-live/baton/internal/testkit/checker"
	"github.com/covey-live/baton/internal/testkit/workload"
)

const (
	// The audit of a stream stalls after streamAuditTimeout without a chunk. After maxStallStreak
	// times the concurrency of stalls in a row, the cluster is down and the pass is abandoned.
	streamAuditTimeout = 20 * time.Second
	maxStallStreak     = 2
	// secondPassConcurrencyDivisor keeps the second pass from repeating the load that caused a stall.
	secondPassConcurrencyDivisor = 8
	// retentionMargin is the time that the audit has to read the oldest chunk before it may be deleted.
	retentionMargin = 5 * time.Second
)

var (
	errAuditStalled   = fmt.Errorf("no chunk arrived for %v", streamAuditTimeout)
	errAuditAbandoned = errors.New("the audit was abandoned after too many consecutive stalls")
)

// AuditRequest describes one read of every stream.
type AuditRequest struct {
	// Concurrency is the number of streams that are read at one time.
	Concurrency int
	// Isolations has, by site, the times at which it was partitioned from all other sites.
	Isolations map[string]workload.Intervals
	// LostSite, if not empty, is down for this audit, which then checks durability only.
	LostSite string
}

// Audit reads every stream and returns the violations.
func (g *generator) Audit(request AuditRequest, result *report.Measurements) error {
	g.auditedCount.Store(0)
	var mutex sync.Mutex
	audits := make([]*streamAudit, len(g.streams))
	for index, s := range g.streams {
		audits[index] = &streamAudit{
			log: checker.ReadLog{Encoder: s.Encoder},
			readChunks: func(ctx context.Context, log *checker.ReadLog, onChunk func()) error {
				return g.readRetainedChunks(ctx, s, request, log, onChunk)
			},
			checkLog: func(log *checker.ReadLog, err error) {
				violations := request.checkHistory(&s.history, log)
				g.auditedCount.Add(1)
				mutex.Lock()
				defer mutex.Unlock()
				result.AddViolations(request.describeAudit(s.name, err), violations)
			},
		}
	}
	runAudits(g.ctx, audits, request.Concurrency)
	return g.ctx.Err()
}

// streamAudit is the audit of one stream.
type streamAudit struct {
	log checker.ReadLog
	// readChunks reads from log.FirstSequence, which it may raise, to the end of the stream.
	readChunks func(ctx context.Context, log *checker.ReadLog, onChunk func()) error
	// checkLog is called once. err is nil after a stall, which log describes.
	checkLog func(log *checker.ReadLog, err error)
}

// runAudits reads all streams, and then, at a lower concurrency, the rest of those that stalled.
func runAudits(ctx context.Context, audits []*streamAudit, concurrency int) {
	stalled := runAuditPass(ctx, audits, concurrency)
	for _, audit := range runAuditPass(ctx, stalled, max(concurrency/secondPassConcurrencyDivisor, 1)) {
		audit.log.IsIncomplete = true
		audit.checkLog(&audit.log, nil)
	}
}

// runAuditPass checks the audits that do not stall, and returns the others.
func runAuditPass(ctx context.Context, audits []*streamAudit, concurrency int) (stalled []*streamAudit) {
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(concurrency)
	stallStreak := 0
	for _, audit := range audits {
		group.Go(func() error {
			isStalled := audit.continueReading(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			if !isStalled {
				stallStreak = 0
				return nil
			}
			stalled = append(stalled, audit)
			stallStreak++
			if stallStreak >= maxStallStreak*concurrency {
				abandon(errAuditAbandoned)
			}
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	return stalled
}

func (a *streamAudit) continueReading(ctx context.Context) (isStalled bool) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(streamAuditTimeout, func() { cancel(errAuditStalled) })
	defer timer.Stop()
	nextSequence := a.log.FirstSequence + len(a.log.Chunks)
	rest := checker.ReadLog{Encoder: a.log.Encoder, FirstSequence: nextSequence, RejectedCount: a.log.RejectedCount, StallError: a.log.StallError}
	err := a.readChunks(ctx, &rest, func() { timer.Reset(streamAuditTimeout) })
	if rest.FirstSequence == nextSequence { // Otherwise retention has passed the chunks of the first read.
		rest.FirstSequence, rest.Chunks = a.log.FirstSequence, append(a.log.Chunks, rest.Chunks...)
	}
	if !errors.Is(err, errAuditStalled) && !errors.Is(err, errAuditAbandoned) {
		a.checkLog(&rest, err)
		return false
	}
	rest.StallError = fmt.Errorf("after %d chunks, %w", len(rest.Chunks), err)
	a.log = rest
	return true
}

func (r AuditRequest) checkHistory(history *checker.History, audit *checker.ReadLog) []checker.Violation {
	if r.LostSite != "" {
		return history.CheckDurability(audit)
	}
	return history.Check(audit, r.Isolations)
}

func (r AuditRequest) describeAudit(description string, err error) string {
	if r.LostSite != "" {
		description += " without site " + r.LostSite
	}
	if err != nil {
		description += fmt.Sprintf(" (audit failed: %v)", err)
	}
	return description
}

func (g *generator) readRetainedChunks(ctx context.Context, s *stream, request AuditRequest, log *checker.ReadLog, onChunk func()) error {
	if retention := g.plan.Retention.Duration; retention > 0 {
		expiringCount := s.Encoder.CountChunks(g.clock.Now() - retention + min(retention/2, retentionMargin) - s.Start)
		log.FirstSequence = max(log.FirstSequence, min(s.ChunkCount, expiringCount))
	}
	// A session sends nothing before its first resume, so without one the stream may not exist.
	if len(s.history.Connections) == 0 || log.FirstSequence >= s.ChunkCount {
		return nil
	}
	resolver := g.directory.newResolver(s.Client)
	config := g.newClientConfig(func() []*server { return g.listAuditServers(resolver, request) })
	return g.readStream(ctx, config, s.name, client.ReaderOptions{}, log, onChunk)
}

// listAuditServers returns the nodes that clients can reach, shuffled, with partitioned ones last.
func (g *generator) listAuditServers(resolver resolver, request AuditRequest) []*server {
	now := g.clock.Now()
	return resolver.listServers(
		func(s *server) bool { return s.Site != request.LostSite && !s.outages.Contains(now) },
		func(s *server) time.Duration {
			if g.plan.NodeFaults.HasFault(s.ID, now, workload.FaultPartition.Matches) {
				return workload.Forever
			}
			return 0
		})
}
