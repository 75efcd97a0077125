package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

// Sites a and b are 20 ms apart. The publisher on a always has a chunk in flight, and reconnects at once.
func TestDistantRequestDisplacesAReconnectingPublisher(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, request := range []string{"end c", "delete c", "reset-key c", "connect c encoder=second"} {
		for _, latency := range []time.Duration{60 * time.Millisecond, 170 * time.Millisecond} {
			for seed := range uint64(10) {
				state := startScript(seed, 3, "issue-key a => key=1\nconnect a key=1 => resumed=0\nappend a => acked=100")
				state.Network.SetLatency("a/1", "c/1", latency)
				state.Network.SetLatency("b/1", "c/1", latency)
				state.continueScript("run 2s\n" + request + " wait=0 => pending")
				isDisplaced := func() bool {
					if newer := state.connections["c"]; newer != nil {
						return newer.isResumed
					}
					return *state.requestResult == resultOK || *state.requestResult == "key=2"
				}
				for deadline := state.Now() + 20*latency; !isDisplaced(); state.RunFor(5 * time.Millisecond) {
					require.Less(t, state.Now(), deadline, "%s with latency=%v, seed=%d: %s", request, latency, seed, *state.requestResult)
					if current := state.connections["a"]; current.err != nil {
						state.runCommand("connect a key=1 wait=0")
					} else if current.isResumed {
						state.runCommand("append a bytes=20000 wait=0")
					}
				}
			}
		}
	}
}

func TestReconnectOutlastsThePrecedenceOfADeadProposer(t *testing.T) {
	startScript(1, 3, `
		connect a => resumed=0
		append a => acked=100
		end c wait=35ms => pending
		crash c
		connect b wait=300ms => pending
		await b wait=700ms => resumed=100`)
}

func TestSessionWithoutAMajorityHasNoPrecedence(t *testing.T) {
	startScript(1, 3, `
		connect a => resumed=0
		append a => acked=100
		run 1s
		crash c
		drop prepareRequest from=b to=a
		connect b encoder=second wait=100ms => pending
		disconnect b
		run 20ms
		heal
		connect a wait=400ms => resumed=100`)
}
