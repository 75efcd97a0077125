package sim_test

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/testkit/sim"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

var traceFlag = flag.Bool("trace-scripts", false, "print the trace of each script")

// newClusterConfig describes sites a, b, c... of one node each, all 20 ms apart. An owner's
// replicas are itself and the next two sites. Three sites have three acceptors, and five have five.
func newClusterConfig(t *testing.T, siteCount int) sim.ClusterConfig {
	config := sim.ClusterConfig{Seed: 1, Map: world.NewMap(siteCount, 1, 1), Options: engine.DefaultOptions(), EncodeMessages: true}
	if *traceFlag {
		config.Trace = t.Output()
	}
	return config
}

func runScript(t *testing.T, siteCount int, script string) {
	t.Helper()
	require.NoError(t, sim.RunScript(newClusterConfig(t, siteCount), script))
}

func TestInvalidScriptFails(t *testing.T) {
	for script, expected := range map[string]string{
		"connect a => resumed=1": `line 1 (connect a => resumed=1): violation of the script: the result is "resumed=0", expected "resumed=1"`,
		"reboot a":               `unknown command "reboot"`,
		"crash a after=1s":       "unknown options map[after:1s]",
		"drop Typo\nrun 1s":      "no packet had types=[Typo]",
	} {
		require.ErrorContains(t, sim.RunScript(newClusterConfig(t, 3), script), expected)
	}
}

func TestOracleReportsLossOutsideTheFaultModel(t *testing.T) {
	err := sim.RunScript(newClusterConfig(t, 5), `
		connect a => resumed=0
		drop Append to=c
		append a => acked=100
		wipe a
		run 100ms
		wipe b
		connect d => data_loss
		connect d encoder=second => resumed=0
	`)
	require.ErrorContains(t, err, "violation of promise")
}

func TestNoSecondSiteLosesDataAfterATrimThatL6Rejects(t *testing.T) {
	runScript(t, 5, `
		drop Append to=c
	`+sealedStream+`
		hold from=a
		deliver prepareRequest from=a
		deliver readRequest from=a
		deliver acceptRequest from=a to=b
		trim a offset=100 wait=100ms => pending # a and b have accepted the trim.
		drop from=a to=b
		wipe b
		run 150ms
		release acceptRequest to=c # A majority has voted, but b, d and e can still retain offset 0.
		run 20ms
		forget-loss => false
	`)
}

func TestNoSecondSiteLosesDataAfterATrimByAMajorityOfAFormerGroup(t *testing.T) {
	runScript(t, 3, `
		drop Append to=c
	`+sealedStream+`
		add-node d e
		run 4s
		drop acceptRequest to=c,d,e
		trim a offset=100 wait=200ms => pending # Only a and b have accepted the trim.
		corrupt b offset=0
		forget-loss => false
	`)
}
