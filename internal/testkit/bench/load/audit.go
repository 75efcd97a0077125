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
	// The audit of a stream fails after streamAuditTimeout without progress. After maxFailureStreak
	// times the concurrency of such failures in a row, the cluster is down and the rest fail at once.
	streamAuditTimeout = 20 * time.Second
	maxFailureStreak   = 2
	// retentionMargin is the time that the audit has to read the oldest chunk before it may be deleted.
	retentionMargin = 5 * time.Second
)

var (
	errAuditStalled   = fmt.Errorf("no chunk arrived for %v", streamAuditTimeout)
	errAuditAbandoned = errors.New("the audit was abandoned after too many consecutive failures")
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
	ctx, abandon := context.WithCancelCause(g.ctx)
	defer abandon(nil)
	var mutex sync.Mutex
	var audits errgroup.Group
	audits.SetLimit(request.Concurrency)
	failureStreak := 0
	for _, s := range g.streams {
		audits.Go(func() error {
			violations, err := g.auditStream(ctx, s, request)
			g.auditedCount.Add(1)
			mutex.Lock()
			defer mutex.Unlock()
			if failureStreak++; err == nil {
				failureStreak = 0
			} else if failureStreak >= maxFailureStreak*request.Concurrency {
				abandon(errAuditAbandoned)
			}
			result.AddViolations(request.describeAudit(s.name, err), violations)
			return g.ctx.Err()
		})
	}
	return audits.Wait()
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

// auditStream checks what it could read, even if it also returns an error.
func (g *generator) auditStream(ctx context.Context, s *stream, request AuditRequest) (violations []checker.Violation, err error) {
	audit := &checker.ReadLog{Encoder: s.Encoder}
	if retention := g.plan.Retention.Duration; retention > 0 {
		audit.FirstSequence = min(s.ChunkCount, s.Encoder.CountChunks(g.clock.Now()-retention+min(retention/2, retentionMargin)-s.Start))
	}
	// A session sends nothing before its first resume, so without one the stream may not exist.
	if len(s.history.Connections) > 0 && audit.FirstSequence < s.ChunkCount {
		resolver := g.directory.newResolver(s.Client)
		config := g.newClientConfig(func() []*server { return g.listAuditServers(resolver, request) })
		// The library's own timeout counts a node's heartbeats as progress.
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		timer := time.AfterFunc(streamAuditTimeout, func() { cancel(errAuditStalled) })
		defer timer.Stop()
		err = g.readStream(ctx, config, s.name, client.ReaderOptions{}, audit, func() { timer.Reset(streamAuditTimeout) })
	}
	if request.LostSite != "" {
		return s.history.CheckDurability(audit), err
	}
	return s.history.Check(audit, request.Isolations), err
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
