package sim_test

import (
	"testing"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueFailedTakeoverReportsAHealthyOwnerAsLost(t *testing.T) {
	knownissue.ExpectFailure(t, "K1200", `the result is "a:node_lost"`)
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		drop prepareRequest from=d
		connect d wait=3s => no_quorum
		await a => lease_lost
		heal
		run 10s
		connections => a:lease_lost
	`)
}
