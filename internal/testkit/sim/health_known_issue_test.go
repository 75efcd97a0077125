package sim_test

import (
	"testing"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueConnectionOfAKilledOwnerEndsAsNodeLost(t *testing.T) {
	knownissue.ExpectFailure(t, "K38", `the result is "a:reconnected b:"`)
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		crash a
		connect b => resumed=100
		connections within=10s => a:node_lost b:
	`)
}
