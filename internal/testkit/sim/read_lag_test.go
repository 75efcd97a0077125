package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLastAckedChunkIsReadWithinThreeSeconds(t *testing.T) {
	for _, fault := range []string{"", "crash a", "pause a", "isolate a"} {
		for _, readerSite := range []string{"b", "e"} { // Only b is a replica.
			for _, script := range []string{
				"append a => acked=100\n" + fault + "\nfollow " + readerSite + " wait=3s => [0, 100)",
				"follow " + readerSite + " wait=1s => pending\nappend a => acked=100\n" + fault + "\nawait-request wait=3s => [0, 100)",
			} {
				for seed := range uint64(10) {
					require.NoError(t, recoverViolation(func() {
						state := startScript(seed, 5, "")
						if seed > 0 {
							state.Network.Latency = 60 * time.Millisecond // The longest round trip of the promises.
						}
						state.continueScript("run 3s\nconnect a => resumed=0")
						state.RunFor(state.DrawDuration(time.Second))
						state.continueScript(script)
					}), "seed %d:\n%s", seed, script)
				}
			}
		}
	}
}
