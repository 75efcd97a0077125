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

// streamOfThreeSeconds has its last chunk 3 s after its connection began.
const streamOfThreeSeconds = `
	connect a => resumed=0
	run 3s
	append a => acked=100
`

func TestHandoffNamesTheFaultOfTheOldOwner(t *testing.T) {
	for fault, expected := range map[string]string{
		"crash a":                             "a:node_lost:3s",
		"crash a\nrestart a":                  "a:node_lost:3s",
		"pause a":                             "a:node_lost:3s",
		"isolate a":                           "a:node_lost:3s",
		"advise-move a":                       "a:moved:3s",
		"advise-move a\ndisconnect a\nrun 1s": "a:moved:3s",
		"run 4s":                              "a:reconnected:3s",
	} {
		runScript(t, 5, streamOfThreeSeconds+fault+`
			connect b => resumed=100
			run 3s
			connections durations=true => `+expected+` b:
			append b => acked=200
		`)
	}
}

func TestFaultOfTheOldOwnerIsRecordedAfterAShortConnection(t *testing.T) {
	for successor, expected := range map[string]string{
		"finish b => ended":                       "a:node_lost b:finished",
		"connect c => resumed=100":                "a:node_lost b:reconnected c:",
		"connect c encoder=second => resumed=100": "a:node_lost b:session_replaced c:",
	} {
		runScript(t, 5, streamOfThreeSeconds+`
			crash a
			connect b => resumed=100
			`+successor+`
			run 3s
			connections => `+expected)
	}
}

func TestOutageIsNotConnectedTime(t *testing.T) {
	runScript(t, 5, streamOfThreeSeconds+`
		crash a
		run 27s
		connections durations=true => a:node_lost:3s
	`)
	runScript(t, 5, streamOfThreeSeconds+`
		pause a b c d e
		run 27s
		disconnect a
		resume a b c d e
		run 10s
		connections durations=true => a:node_lost:3s
	`)
	runScript(t, 5, streamOfThreeSeconds+`
		run 9s
		disconnect a
		run 1s
		connections durations=true => a:closed:3s
	`)
}

func TestRestartOfEveryNodeIsNotConnectedTime(t *testing.T) {
	const outage = `
		crash a b c
		run 27s
		restart a b c
		run 5s
	`
	runScript(t, 3, `
		connect a => resumed=0
		append-timed a timestamp=1s => acked=100
		run 3s
		append-timed a timestamp=4s => acked=200`+outage+`
		connect b => resumed=200
		run 3s
		connections durations=true => a:node_lost:3s b:
	`)
	runScript(t, 3, "connect a => resumed=0"+outage+`
		connect b => resumed=0
		run 3s
		connections durations=true => a:node_lost:0s b:
	`)
}

func TestWrongClockOfAnOwnerDoesNotMakeAnOutageConnectedTime(t *testing.T) {
	runScript(t, 3, `
		jump-clock a by=30m
		run 15s
		connect a => resumed=0
		crash a b c
		run 27s
		restart a b c
		run 5s
		connect b => resumed=0
		run 3s
		connections durations=true => a:node_lost:0s b:
	`)
}
