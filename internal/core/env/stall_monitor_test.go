package env_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestTimersAndRunningTimeExcludeAPause(t *testing.T) {
	w := world.New(world.Config{Map: world.NewMap(3, 1, 1), OnStart: func(*world.Node) {}})
	node, hasFired, hasTicked := w.Nodes[0], false, false
	node.Run(func() {
		node.Env.AfterFunc(time.Second, func() { hasFired = true })
		node.Env.AfterElapsed(time.Second, func() { hasTicked = true })
	})
	w.RunFor(500 * time.Millisecond)
	require.False(t, node.Env.IsRecovering(time.Minute))

	node.Pause()
	w.RunFor(2 * time.Second)
	node.Resume()
	w.RunFor(300 * time.Millisecond)
	require.True(t, hasTicked)
	require.False(t, hasFired)
	require.InDelta(t, 0.875, node.Env.GetRunningTime().Seconds(), 0.075)
	require.True(t, node.Env.IsRecovering(time.Minute))
	require.False(t, node.Env.IsRecovering(100*time.Millisecond))

	w.RunFor(2 * time.Second)
	require.True(t, hasFired)
	require.False(t, node.Env.IsRecovering(time.Minute))

	node.Pause()
	w.RunFor(500 * time.Millisecond)
	node.Resume()
	w.RunFor(100 * time.Millisecond)
	require.InDelta(t, 2.05, node.Env.GetLongestPause(time.Minute).Seconds(), 0.06, "a short pause hides no earlier one")
	require.InDelta(t, 0.55, node.Env.GetLongestPause(time.Second).Seconds(), 0.06)
	require.Zero(t, node.Env.GetLongestPause(time.Millisecond))
}
