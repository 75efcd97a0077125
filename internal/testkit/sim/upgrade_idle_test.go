package sim

import "testing"

// A node of an earlier release waits only for the input of a direct encoder that has an open segment.
func TestIdleDirectEncoderKeepsItsSegmentDuringAnUpgrade(*testing.T) {
	startUpgradeScript().continueScript(`
		connect a kind=direct => resumed=0
		append a => acked=100
		run 10s
		connections => a:
	`)
}
