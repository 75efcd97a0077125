package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The demo's faults name fixed sites, so they miss the owner if the client's choice of node changes.
// It has time limits, so this test is not parallel. Only a run that has measured an overloaded machine
// may fail, and only by those limits.
func TestDemoFaultsHitTheOwner(t *testing.T) {
	demo := startBaton(t, "demo")
	<-demo.exited // Every stage of a run has its own timeout.
	output, errorOutput := string(demo.stdout.getBytes()), string(demo.stderr.getBytes())
	t.Log("\n" + output + errorOutput)
	require.Regexp(t, `(?s)link drops.*OWNER +Milan.*Milan is killed.*OWNER +Amsterdam.*Amsterdam is paused.*OWNER`, output)
	if demo.waitForExit() == 1 {
		require.Regexp(t, overloadErrorPattern+`(.* ms, above the promised \d+ ms\n)*$`, errorOutput)
		return
	}
	require.Contains(t, string(demo.requireSuccess()), "Every promise held")
}
