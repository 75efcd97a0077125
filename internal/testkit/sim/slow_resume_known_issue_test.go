package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueLargeAckedTailDelaysAResume(t *testing.T) {
	const message = "the time from Hello to Resume"
	knownissue.ExpectFailure(t, "K47", message)
	state := startLargeTail()
	state.Network.Latency = 60 * time.Millisecond
	startedAt := state.Now()
	state.runLine("connect d wait=30s" + resumeLargeTail)
	require.LessOrEqual(t, state.Now()-startedAt, 2*time.Second, message)
}

func TestKnownIssueSlowCopyOfALongTailDelaysAResume(t *testing.T) {
	const message = "the result of a Hello on a node with healthy links"
	knownissue.ExpectFailure(t, "K202", message)
	state := startLargeTail()
	state.Network.Latency = 10 * time.Millisecond
	state.Network.SetBandwidth("a/1", "d/1", 500_000)
	state.continueScript("connect d wait=2s => pending\ndisconnect d")
	result, _ := state.runCommand("connect e wait=30s")
	require.Equal(t, resumeLargeTail, " => "+result, message)
}
