package sim

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// startUpgradeScript returns a cluster in which every node takes its peers for nodes of an earlier release.
func startUpgradeScript() *scriptState {
	state := startScript(1, 3, "issue-key c => key=1")
	scriptFilter := state.Network.Filter
	state.Network.Filter = func(packet world.Packet) world.Action {
		if advertisement := reflect.ValueOf(packet.Message).Elem().FieldByName("Advertisement"); advertisement.IsValid() {
			advertisement.FieldByName("Release").SetZero()
		}
		return scriptFilter(packet)
	}
	state.RunFor(2 * time.Second)
	return state
}

// A node of an earlier release admits a new session if the key's register does, whatever the record says.
func TestDeletionDuringAnUpgradeRaisesTheKeyRegisterFirst(t *testing.T) {
	state := startUpgradeScript()
	state.continueScript("connect a key=1 => resumed=0\nappend a => acked=100\ndelete b wait=0 => pending")
	require.True(t, state.RunUntil(time.Second, func() bool { return state.stream.GetRecord().Deleted }))
	state.continueScript("crash b")
	var err error
	state.runOnEngine(state.Nodes[0], func(e *engine.Engine) {
		e.Ingest.CheckKey(state.stream.Name, 1, func(result error) { err = result })
	})
	state.RunFor(time.Second)
	require.Equal(t, protocol.CodeTokenRevoked, protocol.GetCode(err))
}

// The record that issue-key creates is like that of a deletion by an earlier release: it has no DeletionEpoch.
func TestDeletionThatRepeatsOneOfAnEarlierReleaseSparesALaterKey(t *testing.T) {
	startUpgradeScript().continueScript(`
		reset-key a => key=2
		delete b epoch=1
		connect c key=2 => resumed=0
	`)
}

func TestKnownIssueLateDeletionDuringAnUpgradeRevokesTheKey(t *testing.T) {
	knownissue.ExpectFailure(t, "K320", `the result is "key=2"`)
	startUpgradeScript().continueScript(`
		connect a key=1 => resumed=0
		append a => acked=100
		epoch b
		hold prepareRequest from=b
		delete b epoch=read wait=400ms => pending
		connect c encoder=second => resumed=100
		append c => acked=200
		heal
		run 3s
		read c => [0, 200)
		issue-key c => key=1
	`)
}

func TestDeletionOfAnEmptyStreamDuringAnUpgradeRevokesAResetKey(t *testing.T) {
	startUpgradeScript().continueScript(`
		epoch b
		reset-key a => key=2
		delete b epoch=read
		issue-key c => key=3
	`)
}
