package sim

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func startScriptState(siteCount int) *scriptState {
	return newScriptState(ClusterConfig{Map: world.NewMap(siteCount, 1, 4), Options: engine.DefaultOptions(), EncodeMessages: true})
}

func (s *scriptState) runLines(t *testing.T, script string) {
	for line := range strings.Lines(strings.TrimSpace(script)) {
		require.NoError(t, recoverViolation(func() { s.runLine(line) }), line)
	}
}

func TestKnownIssueNodeWithoutDataConnectionsRefusesAHello(t *testing.T) {
	knownissue.ExpectFailure(t, "K1640", `the result is "resumed=0", expected "no_quorum"`)
	state := startScriptState(5)
	state.Network.Filter = func(packet world.Packet) world.Action {
		if packet.From.Node == "a/1" && packet.Message.Route().Lane != env.LaneControl {
			return world.Drop
		}
		return world.Deliver
	}
	state.runLines(t, `
		run 10s
		connect a => no_quorum
	`)
}
