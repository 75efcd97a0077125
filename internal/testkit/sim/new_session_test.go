package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// interruptNewSession leaves the encoder "second" with a token, and without a takeover.
func interruptNewSession(t *testing.T, prefix string) *scriptState {
	options := engine.DefaultOptions()
	options.Repair.BroadcastTimeout = time.Minute
	state := newScriptState(ClusterConfig{Seed: 1, Map: world.NewMap(5, 1, 1), Options: options, EncodeMessages: true})
	state.continueScript(prefix + "\nconnect b encoder=second wait=0 => pending")
	lost := state.connections["b"]
	require.True(t, state.RunUntil(time.Second, func() bool { return lost.encoder.state.Session != 0 }))
	lost.discardUplink()
	return state
}

const ackedStream = "connect a => resumed=0\nappend a => acked=100"

func TestSealDoesNotReplaceANewSession(t *testing.T) {
	for _, seal := range []string{
		"crash a\nrun 10s",
		"disconnect a\nrun 1s\ntrim c offset=100",
		"disconnect a\nrun 70s",
	} {
		require.NoError(t, recoverViolation(func() {
			interruptNewSession(t, ackedStream).continueScript(seal + `
				epoch c
				connect d encoder=second => resumed=100
				end c epoch=read => conflict
				append d => acked=200
				connect e => session_replaced`)
		}), seal)
	}
}

func TestFirstKeyDoesNotEndANewSession(t *testing.T) {
	require.NoError(t, recoverViolation(func() {
		interruptNewSession(t, "").continueScript("issue-key a => key=1\nconnect d encoder=second => resumed=0")
	}))
}

func TestSealKeepsANewSessionRefused(t *testing.T) {
	for takeover, expected := range map[string]string{
		"connect c => resumed=100\ncrash c":               "session_replaced",
		"connect c encoder=third => resumed=100\ncrash c": "session_replaced",
		"end c": "stream_ended",
	} {
		require.NoError(t, recoverViolation(func() {
			interruptNewSession(t, ackedStream).continueScript("crash a\nrun 10s\n" + takeover + `
				run 10s
				trim d offset=100
				connect d encoder=second => ` + expected)
		}), takeover)
	}
}
