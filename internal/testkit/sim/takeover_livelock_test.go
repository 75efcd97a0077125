package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Every round needs all three surviving acceptors, and each of them also proposes.
func TestSimultaneousTakeoversHaveAWinner(t *testing.T) {
	sites := []string{"a", "b", "c"}
	var slowest time.Duration
	for seed := range uint64(100) {
		state := startScript(seed, 5, "crash d\ncrash e")
		state.Network.Latency = 60 * time.Millisecond
		state.continueScript("run 3s")
		startedAt := state.Now()
		for _, site := range sites {
			state.continueScript(fmt.Sprintf("connect %s encoder=%[1]s wait=0 => pending", site))
			state.RunFor(time.Duration(seed) * time.Millisecond)
		}
		hasWinner := func() bool {
			return slices.ContainsFunc(sites, func(site string) bool { return state.connections[site].isResumed })
		}
		require.True(t, state.RunUntil(5*time.Second, hasWinner), "seed %d", seed)
		slowest = max(slowest, state.Now()-startedAt)
	}
	t.Logf("slowest_resume=%v", slowest)
}
