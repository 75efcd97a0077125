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
