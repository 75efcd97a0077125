package load

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/promisecheck/cluster"
	"github.com/covey-live/baton/promisecheck/history"
)

const (
	auditTimeout     = 2 * time.Minute
	auditConcurrency = 16
)

// visitStreams requires that Run has returned.
func (l *Load) visitStreams(visit func(context.Context, *actor)) {
	var group errgroup.Group
	group.SetLimit(auditConcurrency)
	for name, stream := range l.History.Streams {
		a := &actor{Load: l, stream: stream, random: rand.New(rand.NewPCG(l.Seed, uint64(history.ComputeChecksum([]byte(name)))))}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(context.Background(), auditTimeout)
			defer cancel()
			visit(ctx, a)
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
}

// AuditStreams reads everything that each stream retains, from nodes.
func (l *Load) AuditStreams(nodes []*cluster.Node) {
	l.visitStreams(func(ctx context.Context, a *actor) {
		history.Append(l.History, &a.stream.Audits, a.auditStream(ctx, nodes))
	})
}

func (a *actor) auditStream(ctx context.Context, nodes []*cluster.Node) (audit history.Audit) {
	for !audit.IsComplete && !audit.IsDeleted && a.sleepUpTo(ctx, 300*time.Millisecond) {
		status := a.getStatus(ctx)
		audit.IsDeleted, audit.Failure = status.StatusCode == http.StatusNotFound, status.Reply.Failure
		if status.StatusCode == http.StatusOK {
			read := &history.Read{Offset: max(audit.EndOffset, status.Reply.StartOffset)}
			a.readData(ctx, nodes[a.random.IntN(len(nodes))], read, auditTimeout)
			audit = history.Audit{EndOffset: read.GetEndOffset(), IsComplete: read.IsComplete, Failure: read.Failure}
		}
	}
	return audit
}

// ReadClips reads a few ranges of each session by time.
func (l *Load) ReadClips() {
	l.visitStreams(func(ctx context.Context, a *actor) {
		for range min(12, 3*len(a.stream.Sessions)) {
			if chunks := a.stream.Sessions[a.random.IntN(len(a.stream.Sessions))].Chunks; len(chunks) > 0 {
				startTime := chunks[a.random.IntN(len(chunks))].CreatedAt
				a.readData(ctx, a.pickNode(), &history.Read{StartTime: startTime, EndTime: startTime + chunkInterval + a.drawDuration(time.Second)}, requestTimeout)
			}
		}
	})
}
