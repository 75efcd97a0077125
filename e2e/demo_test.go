package e2e

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

// The demo has time limits, so this test is not parallel. Only a run that has measured an overloaded machine
// may exceed them.
//
// Its faults name fixed sites, but a busy node is not chosen as a standby. A run in which a fault misses the
// owner must keep every promise too, and is then repeated.
func TestDemoFaultsHitTheOwner(t *testing.T) {
	const maxRunCount, missPattern = 4, `handoff_count is [12], expected at least 3\n`
	expectedOwners := regexp.MustCompile(`(?s)link drops.*OWNER +Milan.*Milan is killed.*OWNER +Amsterdam.*Amsterdam is paused.*OWNER`)
	for range maxRunCount {
		demo := startBaton(t, "demo")
		<-demo.exited // Every stage of a run has its own timeout.
		output, errorOutput := string(demo.stdout.getBytes()), string(demo.stderr.getBytes())
		t.Log("\n" + output + errorOutput)
		if demo.waitForExit() == 1 {
			require.Regexp(t, `^baton: `+missPattern+`$|`+overloadErrorPattern+`(`+missPattern+`)?(.* ms, above the promised \d+ ms\n)*$`, errorOutput)
			require.Regexp(t, `unfinished clients +0\n`, output)
		} else {
			require.Contains(t, string(demo.requireSuccess()), "Every promise held")
		}
		if expectedOwners.MatchString(output) {
			require.NotRegexp(t, missPattern, errorOutput)
			return
		}
		require.NotRegexp(t, `(?s)OWNER +Milan.*Milan is killed.*OWNER +Amsterdam.*Amsterdam is paused`, output, "the publisher stayed on its paused owner")
	}
	t.Fatalf("a fault missed the owner in all %d runs", maxRunCount)
}

func TestKnownIssueDemoSucceedsInOneRun(t *testing.T) {
	knownissue.ReportOutcome(t, "K262")
	demo := startBaton(t, "demo")
	<-demo.exited
	demo.requireSuccess()
}
