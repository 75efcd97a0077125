package sim

import "testing"

func TestHealthyOwnerBehindACutLinkIsNotLost(t *testing.T) {
	for _, delay := range []string{"0s", "2s"} { // Only after the latter do heartbeats show the cut.
		startScript(1, 5, committedStream+`
			drop from=a to=b
			drop from=b to=a
			run `+delay+`
			connect b => resumed=100
			run 5s
			connections => a:node_lost b:
			heal
			connections within=30s => a:reconnected b:`)
	}
}

func TestIsolatedOwnerStaysLostAfterItsReturn(t *testing.T) {
	for _, fault := range []string{"isolate a", "pause a"} {
		startScript(1, 5, committedStream+fault+`
			run 3s
			connect b => resumed=100
			run 1s
			heal
			resume a
			run 30s
			connections => a:node_lost b:`)
	}
}
