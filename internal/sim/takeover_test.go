package sim_test

import "testing"

func TestTakeoverOutlastsSlowDisks(t *testing.T) {
	runScript(t, 3, `
		connect a => resumed=0
		append a => acked=100
		slow-disk a latency=1200ms
		slow-disk b latency=1200ms
		slow-disk c latency=1200ms
		connect b within=8s => resumed=100
		append b within=8s => acked=200
	`)
}

func TestNewStreamStartsInTwoLeaseRounds(t *testing.T) {
	runScript(t, 3, `connect a wait=45ms => resumed=0`)
}
