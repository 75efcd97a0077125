package clock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/clock"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestPauseDuringARoundDoesNotShiftTheEstimate(t *testing.T) {
	engines := map[*world.Node]*engine.Engine{}
	w := startFiveSites(t, engines)
	node := w.Nodes[0]
	for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 5 * time.Millisecond {
		w.RunFor(3 * time.Second)
		var estimator *clock.Estimator
		node.Run(func() { estimator = clock.NewEstimator(engines[node].Clock) })
		w.RunFor(delay)
		node.Pause()
		w.RunFor(5 * time.Second)
		node.Resume()
		w.RunFor(100 * time.Millisecond)
		require.WithinDuration(t, w.WallTime(), estimator.GetTime(), time.Second, "pause after %v", delay)
	}
}

func TestNodeThatStartsWithAWrongClockTakesTheTimeOfItsPeers(t *testing.T) {
	for _, runningSiteCount := range []int{5, 2} {
		engines := map[*world.Node]*engine.Engine{}
		w := startFiveSites(t, engines)
		w.RunFor(3 * time.Second)
		for _, stopped := range w.Nodes[2*runningSiteCount:] {
			stopped.Crash()
		}
		node := w.Nodes[0]
		node.JumpWallClock(30 * time.Minute)
		node.Restart()
		w.RunFor(400 * time.Millisecond)
		require.Greater(t, node.Env.WallTime().Sub(w.WallTime()), 29*time.Minute)
		require.WithinDuration(t, w.WallTime(), engines[node].Time.GetTime(), time.Second, "%d sites", runningSiteCount)
	}
}

func TestWrongClockIsCorrectedAlthoughTheOthersDiffer(t *testing.T) {
	const siteSkew = 5 * time.Second
	for siteCount := 3; siteCount <= 6; siteCount++ {
		for _, offset := range []time.Duration{-30 * time.Minute, 30 * time.Minute} {
			engines := map[*world.Node]*engine.Engine{}
			w := startSites(t, siteCount, engines)
			for index, node := range w.Nodes {
				if node.Crash(); index < 2 {
					node.JumpWallClock(offset)
				} else {
					node.JumpWallClock(time.Duration(index/2) * siteSkew)
				}
			}
			for _, node := range w.Nodes {
				node.Restart()
			}
			for _, duration := range []time.Duration{2 * time.Second, 30 * time.Second} {
				w.RunFor(duration)
				for _, node := range w.Nodes {
					require.WithinDuration(t, w.WallTime(), engines[node].Time.GetTime(), time.Duration(siteCount)*siteSkew, "site_count=%d, node=%s", siteCount, node.ID)
				}
			}
		}
	}
}

// restartTwoOfThreeSites leaves the first node with a clock that is behind by lag, and no peer that has a reference.
func restartTwoOfThreeSites(t *testing.T, lag time.Duration) (*world.World, *clock.Estimator) {
	engines := map[*world.Node]*engine.Engine{}
	w := startSites(t, 3, engines)
	for _, node := range w.Nodes {
		node.Crash()
	}
	w.Nodes[0].JumpWallClock(-lag)
	w.Nodes[0].Restart()
	w.Nodes[2].Restart()
	return w, engines[w.Nodes[0]].Time
}

func TestTwoClocksThatDifferAreUncertainUntilAThirdReturns(t *testing.T) {
	const lag = 30 * time.Minute
	w, estimator := restartTwoOfThreeSites(t, lag)
	var uncertainty time.Duration
	estimator.OnUncertainty = func(reported time.Duration) { uncertainty = reported }
	w.RunFor(3 * time.Second)
	require.InDelta(t, lag.Seconds(), uncertainty.Seconds(), 2)
	w.Nodes[4].Restart()
	w.RunFor(3 * time.Second)
	require.Zero(t, uncertainty)
	require.WithinDuration(t, w.WallTime(), estimator.GetTime(), time.Second)
}

func TestTwoClocksThatDifferAreUncertainBeforeTheNextRound(t *testing.T) {
	const lag = 30 * time.Minute
	w, estimator := restartTwoOfThreeSites(t, lag)
	var uncertainty time.Duration
	estimator.OnUncertainty = func(reported time.Duration) { uncertainty = reported }
	w.RunFor(6 * world.DefaultLatency) // A heartbeat and a request take a round trip each.
	require.InDelta(t, lag.Seconds(), uncertainty.Seconds(), 2)
}

func TestKnownIssueWrongClockDatesChunksAfterARestartOfTwoSites(t *testing.T) {
	knownissue.ExpectFailure(t, "K1057", "Max difference between")
	w, estimator := restartTwoOfThreeSites(t, 30*time.Minute)
	w.RunFor(time.Minute)
	require.WithinDuration(t, w.WallTime(), estimator.GetTime(), time.Second)
}
