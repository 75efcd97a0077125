package sim_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim"
)

// Any change of the simulator's random sequence gives this seed another run.
func TestKnownIssueTailIsNotSentToARestartedReplica(t *testing.T) {
	knownissue.ReportOutcome(t, "K551")
	_, err := sim.Run(713196686980, nil)
	require.NoError(t, err)
}
