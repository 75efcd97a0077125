package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The demo's faults name fixed sites, so they miss the owner if the client's choice of node changes.
func TestDemoKeepsEveryPromiseAndItsFaultsHitTheOwner(t *testing.T) {
	t.Parallel()
	demo := startBaton(t, "demo")
	<-demo.exited // Every stage of a run has its own timeout.
	t.Log("\n" + string(demo.stdout.getBytes()))
	demo.requireSuccessOrOnlyHarnessLag()
	require.Regexp(t, `(?s)link drops.*OWNER +Milan.*Milan is killed.*OWNER +Amsterdam.*Amsterdam is paused.*OWNER`, string(demo.stdout.getBytes()))
}
