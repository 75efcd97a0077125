package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTakeoverAfterAnAcceptedLossSkipsTheLostEpochs(t *testing.T) {
	state := startScript(1, 3, "connect a => resumed=0\nappend a => acked=100\ndrop mapNotice to=c")
	for _, node := range state.Nodes[:2] {
		node.Run(state.GetEngine(node).Lease.AcceptDataLoss)
	}
	state.continueScript(`
		run 10s
		append a => acked=200
		connect c => resumed=200
		append c => acked=300
		crash c
		read b wait=3s => [0, 300)
		connect b encoder=second => resumed=300`)
	require.Greater(t, int(state.stream.GetRecord().Sealed[1].ID.Epoch), 1<<30)
}
