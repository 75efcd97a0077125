package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// runEventScript uses five sites, of which a is the coordinator, and a broadcast timeout of a minute.
func runEventScript(t *testing.T, script string) {
	t.Helper()
	t.Parallel()
	config := newClusterConfig(t, 5)
	config.HasReceiver, config.EncodeMessages, config.Options.Repair.BroadcastTimeout = true, len(script) < 2000, time.Minute
	require.NoError(t, sim.RunScript(config, script))
}

// repeatSteps concatenates the steps that format returns for each index below count.
func repeatSteps(count int, format func(index int) string) string {
	var script strings.Builder
	for index := range count {
		script.WriteString("\n" + format(index) + "\n")
	}
	return script.String()
}

func TestBroadcastStartsWithItsFirstByte(t *testing.T) {
	runEventScript(t, `
		connect b => resumed=0
		connect c => resumed=0
		run 10s
		events => []
		broadcasts d => []
		append c => acked=100
		events within=400ms => [started@0]
		broadcasts d => [0-0]
		finish c => ended
		broadcasts d => [0-100]
		connect b encoder=idle => resumed=100
		finish b => ended
		connect b encoder=next => resumed=100
		append b => acked=200
		events within=400ms => [started@0 ended@100 started@100]
		broadcasts e => [0-100 100-0]
	`)
}

func TestEventsFollowABroadcastAcrossDeadOwners(t *testing.T) {
	runEventScript(t, `
		connect a => resumed=0
		append a => acked=100
		run 1s
		crash a # The owner and the coordinator.
		connect d => resumed=100
		events within=2s => [started@0 interrupted@100 resumed@100]
		record within=3s => sealed=100 owner=d replicas=[b d e] # A segment on both a and d would be blocked (S3).
		append d => acked=200
		restart a
		crash d
		events within=10s => [started@0 interrupted@100 resumed@100 interrupted@200]
		connect b encoder=next => resumed=200
		run 3s
		event-count => 4 # A new session resumes the broadcast with its first byte.
		append b => acked=300
		end c
		event-count within=1s => 6
		broadcasts c => [0-300]
	`)
}

func TestSuccessorReportsTheStartThatTheOwnerDidNotRecord(t *testing.T) {
	runEventScript(t, `
		connect b => resumed=0
		drop acceptRequest from=b
		append b => acked=100
		crash b
		connect e => resumed=100
		events within=1s => [started@0 interrupted@100 resumed@100]
	`)
}

func TestZombieSendsNoFalseEvent(t *testing.T) {
	runEventScript(t, `
		connect b => resumed=0
		append b => acked=100
		run 1s
		isolate b
		connect e => resumed=100
		append e => acked=200
		disconnect b # b proposes an interruption at offset 100 with another time, and only b accepts it.
		run 5s
		heal
		run 10s
		events => [started@0 interrupted@100 resumed@100]
	`)
}

func TestEndThatIsNeverChosenIsNeitherSentNorListed(t *testing.T) {
	runEventScript(t, `
		connect b => resumed=0
		append b => acked=100
		disconnect b
		run 10s
		drop acceptRequest
		end a wait=200ms => pending # Only a has accepted the end.
		broadcasts a wait=8s => no_quorum
		run 5s
		crash a
		heal
		connect c => resumed=100
		restart a
		run 10s
		events => [started@0 interrupted@100 resumed@100]
		broadcasts a => [0-0]
	`)
}

func TestAcceptorsReportAnEventWhoseNoticeWasLost(t *testing.T) {
	runEventScript(t, `
		drop eventNotice
		drop acceptRequest to=a
		connect b => resumed=0
		append b => acked=100
		finish b => ended
		crash b
		events within=3s => [started@0 ended@100]
	`)
}

func TestEventsOutliveEveryNodeThatRecordedThem(t *testing.T) {
	runEventScript(t, `
		stop-receiver
		connect b => resumed=0
		append b => acked=100
		finish b => ended
		add-node f g h
		run 5s
		remove-node a b c d e via=f wait=10s
		status a within=3m => destroyed
		status e within=1m => destroyed
		restart f g h
		start-receiver
		events within=40s => [started@0 ended@100]
		broadcasts g => [0-100]
	`)
}

func TestReceiverThatIsDownForAnHourGetsEveryEvent(t *testing.T) {
	testenv.SkipSlowTest(t)
	runEventScript(t, "stop-receiver"+repeatSteps(30, func(index int) string {
		return fmt.Sprintf(`
			connect %[1]c => resumed=%[2]d
			append %[1]c => acked=%[3]d
			run 110s
			history-size 24
			restart %[1]c
			run 10s`, 'a'+index%5, 100*index, 100*index+100)
	})+`
		delete c
		counter baton_events_logged_total => positive
		start-receiver
		event-count within=40s => 61
		broadcasts a => []
	`)
}

func TestHistoryOfAFlappingPublisherStaysBounded(t *testing.T) {
	runEventScript(t, `
		stop-receiver
		connect b => resumed=0
		append b => acked=100`+repeatSteps(200, func(index int) string {
		return fmt.Sprintf("connect %c => resumed=100\nrun 300ms\nhistory-size 100", 'a'+index%5)
	})+`
		finish e => ended
		start-receiver
		event-count within=1m => 402
	`)
}

func TestEventsThatReachNoMajorityStayInTheRecord(t *testing.T) {
	runEventScript(t, `
		stop-receiver
		drop mergeRequest pageRequest`+repeatSteps(16, func(index int) string {
		return fmt.Sprintf("connect b => resumed=%d\nappend b => acked=%d\nrun 20s\ndisconnect b\nrun 1s", 100*index, 100*index+100)
	})+`
		wipe b
		heal
		start-receiver
		event-count within=40s => 32
	`)
}

func TestHealthyReceiverCausesNoLogWrite(t *testing.T) {
	runEventScript(t, repeatSteps(20, func(index int) string {
		return fmt.Sprintf("connect %[1]c => resumed=%[2]d\nappend %[1]c => acked=%[3]d\nrun 15s\nhistory-size 20", 'a'+index%5, 100*index, 100*index+100)
	})+"counter baton_events_logged_total => zero")
}

func TestAnotherNodeDeliversIfTheCoordinatorHasNoRoute(t *testing.T) {
	runEventScript(t, `
		block-receiver a
		connect b => resumed=0
		append b => acked=100
		events within=20s => [started@0]
	`)
}

func TestNoStepOfWallClocksExpiresAnEvent(t *testing.T) {
	runEventScript(t, `
		stop-receiver
		connect b => resumed=0
		append b => acked=100
		jump-clock a by=100h
		run 2m
		counter baton_events_expired_total => zero
		jump-clock b c d e by=100h
		run 2m
		counter baton_events_expired_total => zero
		skip-time by=73h
		counter baton_events_expired_total within=1m => positive
	`)
}

func TestOneWrongClockMisdatesNoBroadcast(t *testing.T) {
	runEventScript(t, `
		jump-clock b by=-5h
		connect b => resumed=0
		append b => acked=100
		run 30s
		jump-clock b by=10h
		finish b => ended
		events within=1s => [started@0 ended@100]
		event-times
	`)
}

func TestSpoolDeliversAfterTheBroadcastTimedOut(t *testing.T) {
	runEventScript(t, `
		connect b => resumed=0
		append b => acked=100
		disconnect b
		run 30s
		trim c offset=50 # It does not restart the timeout.
		run 29s
		events => [started@0 interrupted@100]
		events within=3s => [started@0 interrupted@100 ended@100]
		follow d offset=100 => ended
		connect c => resumed=100
		append c => acked=200
		finish c => ended
		event-count within=1s => 5
		broadcasts e => [50-100 100-200]
	`)
}

func TestListingFollowsRetentionAndDeletion(t *testing.T) {
	runEventScript(t, repeatSteps(4, func(index int) string {
		return fmt.Sprintf("connect b encoder=%d => resumed=%d\nappend b => acked=%d\nrun 15s\nfinish b => ended", index, 100*index, 100*index+100)
	})+`
		history-size 10
		crash a e
		broadcasts c wait=300ms => [0-100 100-200 200-300 300-400]
		trim c offset=150
		broadcasts d => [150-200 200-300 300-400]
		delete c
		broadcasts d => []
		crash b
		broadcasts d wait=3s => no_quorum
	`)
}

func TestListingIncludesAStartThatItsOwnerDoesNotKnowToBeChosen(t *testing.T) {
	runEventScript(t, `
		connect b => resumed=0
		drop acceptRequest to=d,e
		drop roundReply to=b
		append b => acked=100
		run 50ms
		drop readRequest to=a
		broadcasts e wait=600ms => pending
		heal
		await-request => [0-0]
	`)
}

func TestListingWaitsForAMajority(t *testing.T) {
	runEventScript(t, `
		drop acceptRequest to=d,e
		connect b => resumed=0
		append b => acked=100
		finish b => ended
		broadcasts e => [0-100]
	`)
}
