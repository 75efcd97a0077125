package sim

import (
	"testing"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// The held packets stand for TCP's repeated retransmissions on the only remaining lane.
func TestKnownIssueBriefStallOfTheLastLaneRefusesNoSession(t *testing.T) {
	knownissue.ExpectFailure(t, "K2026", `the result is "no_quorum", expected "resumed=0"`)
	state := startScriptState(3)
	state.runLines(t, `
		crash c
		run 5s
	`)
	state.Network.Filter = func(packet world.Packet) world.Action {
		if packet.From.Node == "a/1" && packet.Message.Route().Lane != env.LaneControl {
			return world.Hold
		}
		return world.Deliver
	}
	state.runLines(t, `
		run 2s
		connect a => resumed=0
	`)
}
