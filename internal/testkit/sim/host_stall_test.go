package sim_test

import (
	"fmt"
	"testing"
	"time"
)

var hostStallDurations = []time.Duration{300 * time.Millisecond, time.Second, 1400 * time.Millisecond, 3 * time.Second, 6 * time.Second}

// runWithHostStalls runs the script of format for each stall duration and phase of the heartbeats. Its verb is the stall.
func runWithHostStalls(t *testing.T, format string) {
	for _, stallDuration := range hostStallDurations {
		for phase := time.Duration(0); phase < 500*time.Millisecond; phase += 20 * time.Millisecond {
			t.Run(fmt.Sprintf("stall=%v,phase=%v", stallDuration, phase), func(t *testing.T) {
				stall := fmt.Sprintf("pause a b c\nrun %v\nresume a b c", stallDuration)
				runScript(t, 3, fmt.Sprintf("run %v\n", phase)+fmt.Sprintf(format, stall))
			})
		}
	}
}

func TestStallOfAllNodesFailsNoTakeover(t *testing.T) {
	runWithHostStalls(t, `
		connect a wait=5ms => pending
		%s
		await a => resumed=0`)
}

func TestStallOfAllNodesFailsNoProposalOfAnOwner(t *testing.T) {
	runWithHostStalls(t, `
		connect a => resumed=0
		append a => acked=100
		finish a wait=5ms => pending
		%s
		await a => ended`)
}

func TestStallOfAllNodesRefusesNoLaterHello(t *testing.T) {
	runWithHostStalls(t, `
		%s
		run 1ms
		connect a => resumed=0`)
}

func TestNodeWithoutAQuorumRefusesAfterItsStall(t *testing.T) {
	runScript(t, 3, `
		connect a wait=5ms => pending
		pause a b c
		run 3s
		resume a
		await a wait=2s => no_quorum`)
}

func TestLongStallOfAllNodesFailsNoTakeover(t *testing.T) {
	runScript(t, 3, `
		connect a wait=5ms => pending
		pause a b c
		run 9s
		resume a b c
		await a => resumed=0`)
}
