package flow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestBitrateOfALateSessionIsEstimatedFromItsFirstChunkOn(t *testing.T) {
	node := world.New(world.Config{Seed: 1, Map: world.NewMap(2, 1, 1), OnStart: func(*world.Node) {}}).Nodes[0]
	session := flow.NewController(node.Env, node.Registers, flow.Options{}).OpenSession(0, true, bitrateObserver{})
	for range 10 {
		session.RecordTick(0)
	}
	for range 5 {
		require.EqualValues(t, flow.AssumedBitrate, session.EstimateBitrate())
		session.RecordChunk(400)
		session.RecordTick(2 * time.Second)
	}
	require.EqualValues(t, 4000, session.EstimateBitrate())
}
