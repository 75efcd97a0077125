package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease"
)

func TestConcurrentFirstKeysSucceedAndLeaveAChosenRecord(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		state := startScript(seed, 5, "read a => not_found")
		for index, from := range state.Nodes {
			for _, to := range state.Nodes[:index] {
				latency := 10*time.Millisecond + state.DrawDuration(50*time.Millisecond)
				state.Network.SetLatency(from.ID, to.ID, latency)
				state.Network.SetLatency(to.ID, from.ID, latency)
			}
		}
		issuers, isChosen := state.Nodes[:2+seed%4], true
		var generations []uint64
		for _, node := range issuers {
			node.Run(func() {
				state.GetEngine(node).Ingest.IssueKey(state.stream.Name, func(generation uint64, err error) {
					require.NoError(t, err, "seed %d", seed)
					state.GetEngine(node).Lease.Read(state.stream.Name, func(snapshot lease.Snapshot, err error) {
						generations, isChosen = append(generations, generation), isChosen && err == nil && snapshot.Record.Exists()
					})
				})
			})
			state.RunFor(state.DrawDuration(80 * time.Millisecond))
		}
		require.True(t, state.RunUntil(10*time.Second, func() bool { return len(generations) == len(issuers) }))
		require.Len(t, slices.Compact(generations), 1, "seed %d", seed)
		require.True(t, isChosen, "seed %d: a key was issued for a stream without a record", seed)
	}
}
