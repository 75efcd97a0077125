package clock_test

import (
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/clock"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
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
				node.Crash()
				if index < 2 {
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

// clockStatus holds the last call of an Estimator's observer.
type clockStatus struct {
	*clock.Estimator
	err            error
	isContradicted bool
}

// restartTwoOfThreeSites leaves the first node with a clock that is off by offset, and no peer that has a reference.
func restartTwoOfThreeSites(t *testing.T, offset time.Duration) (*world.World, [2]*clockStatus) {
	engines := map[*world.Node]*engine.Engine{}
	w := startSites(t, 3, engines)
	for _, node := range w.Nodes {
		node.Crash()
	}
	w.Nodes[0].JumpWallClock(offset)
	var statuses [2]*clockStatus
	for index, node := range []*world.Node{w.Nodes[0], w.Nodes[2]} {
		node.Restart()
		status := &clockStatus{Estimator: engines[node].Time}
		status.WatchStatus(func(err error, isContradicted bool) {
			require.False(t, status.err == nil && statuses[index] != nil && err != nil, "a time must stay usable")
			status.err, status.isContradicted = err, isContradicted
		})
		require.ErrorContains(t, status.err, "has reached no other site")
		require.False(t, status.isContradicted)
		statuses[index] = status
	}
	return w, statuses
}

// firstComparisonDelay covers a heartbeat and a request, which take a round trip each. It is well before the second round.
const firstComparisonDelay = 6 * world.DefaultLatency

func TestTwoClocksThatDifferGiveNoTimeUntilOneIsSetOrAThirdReturns(t *testing.T) {
	for _, offset := range []time.Duration{-30 * time.Minute, 30 * time.Minute, 2 * time.Minute} {
		for name, resolve := range map[string]func(*world.World){
			"third site": func(w *world.World) { w.Nodes[4].Restart() },
			"set clock":  func(w *world.World) { w.Nodes[0].JumpWallClock(-offset) },
		} {
			w, statuses := restartTwoOfThreeSites(t, offset)
			for _, delay := range []time.Duration{firstComparisonDelay, time.Minute} {
				w.RunFor(delay)
				for _, status := range statuses {
					require.True(t, status.isContradicted, "offset=%v", offset)
					require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(status.err))
					require.ErrorContains(t, status.err, string(w.Nodes[0].ID))
					require.ErrorContains(t, status.err, string(w.Nodes[2].ID))
					requireNamedTimes(t, status.err, w.WallTime(), w.WallTime().Add(offset))
				}
			}
			resolve(w)
			w.RunFor(2 * time.Second)
			for _, status := range statuses {
				require.NoError(t, status.err, "%s, offset=%v", name, offset)
				require.WithinDuration(t, w.WallTime(), status.GetTime(), time.Second)
			}
		}
	}
}

func requireNamedTimes(t *testing.T, err error, expected ...time.Time) {
	texts := regexp.MustCompile(`[\d-]+T[\d:]+Z`).FindAllString(err.Error(), -1)
	require.Len(t, texts, len(expected))
	slices.Sort(texts)
	slices.SortFunc(expected, time.Time.Compare)
	for index, text := range texts {
		named, err := time.Parse(time.RFC3339, text)
		require.NoError(t, err)
		require.WithinDuration(t, expected[index], named, 3*time.Second)
	}
}

func TestTwoCorrectClocksGiveATimeAfterARestartOfBoth(t *testing.T) {
	for offset, maxDelay := range map[time.Duration]time.Duration{0: firstComparisonDelay, 50 * time.Second: time.Second} {
		w, statuses := restartTwoOfThreeSites(t, offset)
		w.RunFor(maxDelay)
		for _, status := range statuses {
			require.NoError(t, status.err, "offset=%v", offset)
		}
		w.Nodes[0].JumpWallClock(time.Hour)
		w.RunFor(time.Minute)
		require.WithinDuration(t, w.WallTime().Add(offset), statuses[0].GetTime(), time.Second, "a later jump must have no effect")
	}
}

func TestClockOfTheSameSiteConfirmsNoTime(t *testing.T) {
	w, statuses := restartTwoOfThreeSites(t, time.Hour)
	w.Nodes[1].JumpWallClock(time.Hour)
	w.Nodes[1].Restart()
	w.RunFor(time.Minute)
	require.Error(t, statuses[0].err)
}
