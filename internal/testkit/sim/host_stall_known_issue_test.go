package sim_test

import (
	"testing"
	"time"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func requireResumeAfterAHostStall(t *testing.T, stallDuration time.Duration) {
	runScript(t, 3, `
		connect a wait=5ms => pending
		pause a b c
		run `+stallDuration.String()+`
		resume a b c
		await a => resumed=0
	`)
}

func TestShortStallOfAllNodesFailsNoTakeover(t *testing.T) {
	requireResumeAfterAHostStall(t, 300*time.Millisecond)
}

func TestKnownIssueStallOfAllNodesCausesNoQuorum(t *testing.T) {
	knownissue.ExpectFailure(t, "K26", `the result is "no_quorum"`)
	requireResumeAfterAHostStall(t, time.Second)
}
