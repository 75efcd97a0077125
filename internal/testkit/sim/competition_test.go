package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// raceCompetitors starts competitorCount requests for one stream within a few round trips of 120 ms, after the crash of
// its owner. It reports whether each Hello got Resume or a final refusal within maxResumeTime.
func raceCompetitors(seed uint64, competitorCount int) (isTimely bool) {
	state := startScript(seed, []int{3, 5}[seed%2], "")
	state.Network.Latency, state.Network.Faults.MaxJitter = 60*time.Millisecond, 3*time.Millisecond
	for _, node := range state.Nodes {
		node.Disk.RegisterSyncLatency = 20 * time.Millisecond
	}
	state.continueScript("run 3s\nconnect a => resumed=0\nappend a => acked=100\nappend a bytes=20000 wait=30ms => pending\ncrash a")
	state.RunFor(state.DrawDuration(2 * time.Second))
	isTimely = true
	pendingCount, maxInterval := 0, drawElement(state.Random, 20*time.Millisecond, 200*time.Millisecond)
	for index := range competitorCount {
		site, command := drawElement(state.Random, state.Nodes[1:]...).Site, drawElement(state.Random, "connect", "connect", "connect", "end", "read")
		name, startedAt := fmt.Sprint(index), state.Now()
		if command == "connect" {
			site += " as=" + name + []string{" early=true", " encoder=" + name}[min(index, 1)]
		}
		state.runLine(command + " " + site + " wait=0 => pending")
		if c := state.connections[name]; c != nil {
			pendingCount++
			c.onReply = func() {
				if c.isResumed || c.err != nil {
					c.onReply, pendingCount = nil, pendingCount-1
					isTimely = isTimely && state.Now()-startedAt <= maxResumeTime && !protocol.GetCode(c.err).IsRetryable()
				}
			}
		}
		state.RunFor(state.DrawDuration(maxInterval))
	}
	return state.RunUntil(maxResumeTime, func() bool { return pendingCount == 0 }) && isTimely
}

// listLateSeeds returns the seeds below 600 for which raceCompetitors reports false.
func listLateSeeds(competitorCount int) (lateSeeds []uint64) {
	for seed := range uint64(600) {
		if !raceCompetitors(seed, competitorCount) {
			lateSeeds = append(lateSeeds, seed)
		}
	}
	return lateSeeds
}

// Takeovers that end their backoff with a Prepare are late in about 41 seeds, and with a read in about 10.
func TestCompetingTakeoversSeldomPreemptEachOther(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	require.Empty(t, listLateSeeds(2))
	require.Less(t, len(listLateSeeds(8)), 24)
}

func TestKnownIssueManyCompetingTakeoversAreAnsweredInTime(t *testing.T) {
	const message = "the seeds without a final answer in time"
	knownissue.ExpectFailure(t, "K1661", message)
	require.Empty(t, listLateSeeds(8), message)
}

// Only b has the promise, so the votes are split, and the vote of c would decide.
func TestSplitVoteAwaitsNoUnreachableAcceptor(t *testing.T) {
	state := startScript(1, 3, committedStream+"crash c\nrun 3s\ndrop prepareRequest from=b to=a")
	state.startFailingTakeover(state.GetNode("b/1"), state.stream, false)
	state.RunFor(100 * time.Millisecond)
	isDone := false
	state.runOnEngine(state.GetNode("a/1"), func(e *engine.Engine) { e.Lease.Read("s", func(lease.Snapshot, error) { isDone = true }) })
	require.True(t, state.RunUntil(50*time.Millisecond, func() bool { return isDone }))
}
