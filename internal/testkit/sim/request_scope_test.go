package sim_test

import "testing"

// runForEndAndDelete runs the script that format returns for each of the two commands.
func runForEndAndDelete(t *testing.T, format func(command string) string) {
	for _, command := range []string{"end", "delete"} {
		t.Run(command, func(t *testing.T) { runEventScript(t, format(command)) })
	}
}

func TestRequestSparesTheBroadcastAfterATimeout(t *testing.T) {
	runForEndAndDelete(t, func(command string) string {
		return sealedStream + `
			events within=70s => [started@0 interrupted@100 ended@100]
			epoch b
			connect c => resumed=100
			append c => acked=200
			run 1s
			` + command + ` b epoch=read => conflict
			append c => acked=300
			read d => [0, 300)
		`
	})
}

func TestRequestSparesABroadcastThatBeginsInTheSameEpoch(t *testing.T) {
	runForEndAndDelete(t, func(command string) string {
		return `
			connect a => resumed=0
			epoch b
			append a => acked=100
			run 1s
			` + command + ` b epoch=read => conflict
			finish a => ended
			connect a encoder=second => resumed=100
			epoch b
			append a => acked=200
			run 1s
			` + command + ` b epoch=read => conflict
			append a => acked=300
			read d => [0, 300)
		`
	})
}

func TestRequestSparesAFirstByteThatNoRecordShows(t *testing.T) {
	runForEndAndDelete(t, func(command string) string {
		return `
			connect a => resumed=0
			epoch b
			crash e
			drop acceptRequest from=a to=b,c,d
			append a => acked=100
			isolate a
			` + command + ` b epoch=read => conflict
			connect c => resumed=100
			read d => [0, 100)
		`
	})
}

func TestEpochCoversAFirstByteThatNoRecordShows(t *testing.T) {
	runForEndAndDelete(t, func(command string) string {
		return `
			connect a => resumed=0
			hold acceptRequest from=a
			append a => acked=100
			epoch d
			heal
			` + command + ` d epoch=read
			connect a => stream_ended
		`
	})
}

func TestRequestAppliesToTheEmptySessionThatItsCallerSaw(t *testing.T) {
	runForEndAndDelete(t, func(command string) string {
		return `
			connect a => resumed=0
			epoch b
			connect c => resumed=0
			` + command + ` b epoch=read
			` + command + ` c epoch=read
			connect a => stream_ended
			epoch b
			connect a encoder=second => resumed=0
			` + command + ` b epoch=read => conflict
			epoch b
			` + command + ` b epoch=read
			connect a encoder=second => stream_ended
		`
	})
}

func TestRefusedRequestDoesNotFenceAFirstByte(t *testing.T) {
	runForEndAndDelete(t, func(command string) string {
		return `
			connect a => resumed=0
			epoch b
			hold acceptRequest from=a
			drop roundReply from=a to=b
			append a => acked=100
			` + command + ` b epoch=read => conflict
			heal
			append a => acked=200
		`
	})
}

func TestRequestAwaitsAFirstByteInFlight(t *testing.T) {
	runForEndAndDelete(t, func(command string) string {
		return `
			connect a => resumed=0
			epoch b
			hold AppendAck
			append a wait=50ms => pending
			` + command + ` b epoch=read wait=150ms => pending
			heal
			await-request => conflict
			append a => acked=200
		`
	})
}

func TestFirstByteDoesNotOvertakeTheFenceOfARequest(t *testing.T) {
	runForEndAndDelete(t, func(command string) string {
		return `
			connect a => resumed=0
			epoch d
			hold Fence prepareRequest from=d
			` + command + ` d epoch=read wait=100ms => pending
			append a wait=100ms => pending
			heal
			await-request
			connect a => stream_ended
		`
	})
}

func TestFirstByteIsWrittenIfTheRequestStops(t *testing.T) {
	runEventScript(t, `
		connect a => resumed=0
		epoch d
		drop firstByteReply
		end d epoch=read wait=100ms => pending
		crash d
		append a wait=1s => acked=100
	`)
}
