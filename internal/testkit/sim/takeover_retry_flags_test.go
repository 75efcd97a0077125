package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetriedTakeoverCountsTheFlagsOfItsTail(t *testing.T) {
	t.Parallel()
	state := startScript(1, 5, `
		connect a => resumed=0
		drop Append from=a to=c
		append a => acked=100
		crash a
		hold acceptRequest from=d
		connect d early=true wait=200ms => pending
		drop roundReply to=d
		release acceptRequest
		append d wait=1s => pending
		heal
		await d => acked=200
		counter baton_tail_copies_total => positive
	`)
	chosen := state.stream.GetRecord()
	require.EqualValues(t, 100, chosen.SealedEnd)
	require.EqualValues(t, 1, chosen.SealedFlags.Discontinuities)
}
