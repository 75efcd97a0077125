package clock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/clock"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func startFiveSites(t *testing.T, engines map[*world.Node]*engine.Engine) *world.World {
	return startSites(t, 5, engines)
}

func startSites(t *testing.T, siteCount int, engines map[*world.Node]*engine.Engine) *world.World {
	return world.New(world.Config{Seed: 1, Map: world.NewMap(siteCount, 2, 1), EncodeMessages: true, OnStart: func(node *world.Node) {
		started, err := engine.New(node.Env, node.Chunks, node.Registers, engine.DefaultOptions())
		require.NoError(t, err)
		engines[node] = started
	}})
}

// readBounds reads the bounds on the first of five sites, of which runningCount run.
func readBounds(t *testing.T, runningCount, wrongIndex int, offset time.Duration) (bounds clock.Bounds, calledAt, completedAt time.Time, err error) {
	engines := map[*world.Node]*engine.Engine{}
	w := startFiveSites(t, engines)
	for index, node := range w.Nodes {
		if siteIndex := index / 2; siteIndex >= runningCount {
			node.Crash()
		} else if siteIndex == wrongIndex {
			node.JumpWallClock(offset)
		}
	}
	w.RunFor(3 * time.Second)
	calledAt = w.WallTime()
	w.Nodes[0].Run(func() {
		engines[w.Nodes[0]].Clock.ReadBounds(func(result clock.Bounds, failure error) { bounds, completedAt, err = result, w.WallTime(), failure })
	})
	require.True(t, w.RunUntil(2*time.Second, func() bool { return !completedAt.IsZero() }))
	return bounds, calledAt, completedAt, err
}

func TestBoundsHoldWithWrongClocksInOneSite(t *testing.T) {
	for runningCount := 2; runningCount <= 5; runningCount++ {
		for wrongIndex := range runningCount {
			for _, offset := range []time.Duration{-8 * time.Hour, 8 * time.Hour} {
				bounds, calledAt, completedAt, err := readBounds(t, runningCount, wrongIndex, offset)
				require.NoError(t, err)
				require.False(t, bounds.Earliest.After(completedAt))
				require.False(t, bounds.Latest.Before(calledAt))
				if runningCount > 2 {
					require.WithinDuration(t, bounds.Earliest, bounds.Latest, time.Second)
				}
			}
		}
	}
}

func TestOneSiteHasNoBounds(t *testing.T) {
	_, _, _, err := readBounds(t, 1, 0, 0)
	require.Equal(t, protocol.CodeNoQuorum, protocol.GetCode(err))
}
