// Package load runs publishers, readers and operators against a cluster, and records what they
// send and receive. It judges nothing.
package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/covey-live/baton/promisecheck/cluster"
	"github.com/covey-live/baton/promisecheck/history"
)

// finishTimeout bounds how long a publisher may take to end its stream after the last fault.
const finishTimeout = 90 * time.Second

// Load describes the clients of a run.
type Load struct {
	Cluster *cluster.Cluster
	History *history.History
	// Directory receives the agents' logs and spools.
	Directory string
	// AgentExecutables are used in turn. The first is the newest.
	AgentExecutables []string
	StreamCount      int
	Seed             uint64
	// ReadsOutputs adds two video streams, and requires OutputSettings.
	ReadsOutputs bool
}

// actor is one goroutine's access to a stream.
type actor struct {
	*Load
	stream         *history.Stream
	random         *rand.Rand
	bytesPerSecond int
	isLiveFirst    bool
}

// Run generates load until ctx ends, and returns once every publisher has ended its stream.
func (l *Load) Run(ctx context.Context) {
	var group sync.WaitGroup
	for index := range l.StreamCount {
		// The first four streams, one of each kind, have most of the traffic.
		rank := 1 + index/4
		a := &actor{Load: l, random: rand.New(rand.NewPCG(l.Seed, uint64(100+index))), bytesPerSecond: 750_000 / (rank * rank)}
		group.Go(func() {
			switch index % 4 {
			case 0:
				a.runStream(ctx, fmt.Sprint("steady-", index), (*actor).publishOneSession)
			case 1:
				a.runAgents(ctx, index)
			case 2:
				a.runStream(ctx, fmt.Sprint("contested-", index), (*actor).publishSessions, (*actor).publishCompetingSessions, (*actor).endAndDelete)
			case 3:
				a.runStream(ctx, fmt.Sprint("keyed-", index), (*actor).publishWithKeys, (*actor).resetKeys)
			}
		})
	}
	for index := range l.StreamCount / 4 {
		group.Go(func() { l.runLiveStream(ctx, index) })
	}
	if l.ReadsOutputs {
		group.Go(func() { l.runVideoStream(ctx, "video-in-order", false) })
		group.Go(func() { l.runVideoStream(ctx, "video-live-first", true) })
	}
	group.Wait()
}

// runStream runs writers on a new stream, and readers until the writers return.
func (a *actor) runStream(ctx context.Context, name string, writers ...func(*actor, context.Context)) {
	a.stream = &history.Stream{Name: name}
	a.History.Update(func() { a.History.Streams[name] = a.stream })
	readContext, stopReaders := context.WithCancel(context.Background())
	readers := a.startActors(readContext, (*actor).followStream, (*actor).followStream, (*actor).sampleStream, (*actor).sampleStream, (*actor).listBroadcasts)
	a.startActors(ctx, writers...).Wait()
	stopReaders()
	readers.Wait()
}

func (a *actor) startActors(ctx context.Context, functions ...func(*actor, context.Context)) *sync.WaitGroup {
	var group sync.WaitGroup
	for _, run := range functions {
		child := a.fork()
		group.Go(func() { run(child, ctx) })
	}
	return &group
}

// fork returns an actor for another goroutine.
func (a *actor) fork() *actor {
	child := *a
	child.random = rand.New(rand.NewPCG(a.random.Uint64(), 0))
	return &child
}

// pickNode prefers the first node, so that one city is busier.
func (a *actor) pickNode() *cluster.Node {
	nodes := a.Cluster.Nodes
	if a.drawChance(4) {
		return nodes[0]
	}
	return nodes[a.random.IntN(len(nodes))]
}

// drawChance returns true once in denominator calls.
func (a *actor) drawChance(denominator int) bool { return a.random.IntN(denominator) == 0 }

func (a *actor) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(a.random.Int64N(int64(limit)))
}

// sleepUpTo returns false if ctx has ended.
func (a *actor) sleepUpTo(ctx context.Context, limit time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(a.drawDuration(limit)):
	}
	return ctx.Err() == nil
}
