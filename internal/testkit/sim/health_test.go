package sim_test

import "testing"

func TestRecordListsWhyConnectionsEnded(t *testing.T) {
	runScript(t, 5, `
		connect a => resumed=0
		append a => acked=100
		connect b => resumed=100
		disconnect b
		run 100ms
		connect c => resumed=100
		append c => acked=200
		crash c
		connections within=10s => a:reconnected b:closed c:node_lost
		connect d => resumed=200
		connect e encoder=second => resumed=200
		finish e => ended
		connect a encoder=third => resumed=200
		end b
		connect b encoder=fourth => resumed=200
		connections => b:closed c:node_lost d:session_replaced e:finished a:stream_ended b:
		reset-key a => key=2
		connections => b:closed c:node_lost d:session_replaced e:finished a:stream_ended b:token_revoked
		delete a
		connections =>
	`)
}
