package sim_test

import (
	"testing"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

// runRestartAfterTheOwnerDied applies restartCommand to a replica of the open segment, with four of five sites up.
func runRestartAfterTheOwnerDied(t *testing.T, restartCommand string) {
	runScript(t, 5, `
		connect a => resumed=0
		append a bytes=1000 => acked=1000
		record => sealed=0 owner=a replicas=[a b c]
		crash a
		`+restartCommand+` b
		status b within=10s => caught_up=true awaited=[]
		connect c within=30s => resumed=1000
		read c => [0, 1000)
	`)
}

func TestKnownIssueRebootWithOneSiteDownBlocksAStream(t *testing.T) {
	knownissue.ExpectFailure(t, "K20", `the result is "no_quorum", expected "resumed=1000"`)
	runRestartAfterTheOwnerDied(t, "restart")
}

func TestProcessRestartWithOneSiteDownBlocksNoStream(t *testing.T) {
	runRestartAfterTheOwnerDied(t, "restart-process")
}
