package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/covey-live/baton/internal/testkit/sim"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestSeedsWithIdlePublishersKeepThePromises(t *testing.T) {
	testenv.SkipSlowTest(t)
	sim.Soak(t.Context(), sim.FirstIdleSeed, 500, func(err error) { assert.NoError(t, err) })
}

// suspendedOwner leaves b with an idle encoder and an interrupted broadcast.
const suspendedOwner = `
	connect b => resumed=0
	append b => acked=100
	stop-input b
	events within=1s => [started@0 interrupted@100]
`

func TestIdleEncoderInterruptsItsBroadcastUntilItsNextChunk(t *testing.T) {
	runEventScript(t, suspendedOwner+`
		run 20s
		append b => acked=200
		events within=1s => [started@0 interrupted@100 resumed@100]
		connections => b:idle b:
		stop-input b
		append b => acked=300 # It arrives during the seal.
		events within=1s => [started@0 interrupted@100 resumed@100 interrupted@200 resumed@200]
		read d => [0, 300)
	`)
}

func TestIdleEncoderEndsAndReconnectsWithoutAResumption(t *testing.T) {
	runEventScript(t, suspendedOwner+`
		connect c => resumed=100
		finish c => ended
		events within=1s => [started@0 interrupted@100 ended@100]
	`)
}

func TestBroadcastOfAnIdleEncoderTimesOutDespiteReconnects(t *testing.T) {
	runEventScript(t, suspendedOwner+`
		run 40s
		connect c => resumed=100
		events within=30s => [started@0 interrupted@100 ended@100]
		connect d => resumed=100
		follow e offset=100 => ended
		append d => acked=200
		events within=1s => [started@0 interrupted@100 ended@100 started@100]
	`)
}

func TestIdleEncoderLearnsOfAnEndOrAReplacement(t *testing.T) {
	for step, expectedCode := range map[string]string{
		"end c":                                 "stream_ended",
		"delete c":                              "stream_ended",
		"connect c encoder=next => resumed=100": "session_replaced",
	} {
		t.Run(step, func(t *testing.T) {
			runEventScript(t, suspendedOwner+step+`
				await b within=1s => lease_lost
				connect b => `+expectedCode)
		})
	}
}

func TestChunkDuringAnIdleReconnectIsCommitted(t *testing.T) {
	runEventScript(t, suspendedOwner+`
		hold acceptRequest from=c
		connect c early=true wait=300ms => pending
		append c wait=10ms => pending
		release
		await c => acked=200
		events within=1s => [started@0 interrupted@100 resumed@100]
	`)
}

func TestSilentEncoderInterruptsItsBroadcastWithin8Seconds(t *testing.T) {
	for _, kind := range []string{"direct", "websocket"} {
		t.Run(kind, func(t *testing.T) {
			runEventScript(t, "connect b kind="+kind+` => resumed=0
				append b => acked=100
				run 5s
				append b => acked=200
				events within=8s => [started@0 interrupted@200]
				append b => acked=300
				events within=1s => [started@0 interrupted@200 resumed@200]
			`)
		})
	}
}

func TestRetriedTakeoverOfASuspendedOwnerAcksWhatItRecovers(t *testing.T) {
	runEventScript(t, suspendedOwner+`
		drop acceptRequest from=b to=a
		drop acceptRequest from=b to=c
		drop acceptRequest from=b to=d
		append b wait=1s => pending
		heal
		await b => acked=200
		finish b => ended
	`)
}

// suspendedDirectOwner is suspendedOwner for a direct encoder. The timeout of a broadcast is 60 s.
const suspendedDirectOwner = `
	connect b kind=direct => resumed=0
	append b => acked=100
	events within=8s => [started@0 interrupted@100]
`

func TestTimeoutSparesAConnectedDirectEncoder(t *testing.T) {
	runEventScript(t, suspendedDirectOwner+`
		run 80s
		append b => acked=200
		events within=1s => [started@0 interrupted@100 resumed@100]
	`)
}

func TestCloseOfAnIdleDirectEncoderIsRecordedAndStartsTheTimeout(t *testing.T) {
	runEventScript(t, suspendedDirectOwner+`
		run 15s
		disconnect b
		run 55s
		connections => b:closed
		events => [started@0 interrupted@100]
		events within=10s => [started@0 interrupted@100 ended@100]
	`)
}

func TestIdleDirectEncoderTimesOutWithoutItsNode(t *testing.T) {
	runEventScript(t, suspendedDirectOwner+`
		crash b
		events within=120s => [started@0 interrupted@100 ended@100]
	`)
}

func TestDropOfUnder7SecondsNeedsNoTakeover(t *testing.T) {
	runEventScript(t, `
		connect b kind=websocket => resumed=0
		append b => acked=100
		run 6500ms
		append b => acked=200
		connections => b:
	`)
}

func TestDropOf9SecondsIsAnInterruptionThatNeedsNoHello(t *testing.T) {
	runEventScript(t, `
		connect b kind=websocket => resumed=0
		append b => acked=100
		run 9s
		append b => acked=200
		connections => b:timeout b:
		events within=1s => [started@0 interrupted@100 resumed@100]
	`)
}

// An RTMP encoder stays connected beyond protocol.EncoderIdleTimeout while bytes of one frame arrive.
func TestTimeoutSparesADirectEncoderDuringASlowFrame(t *testing.T) {
	runEventScript(t, suspendedDirectOwner+`
		run 300s
		events => [started@0 interrupted@100]
		append b => acked=200
		events within=1s => [started@0 interrupted@100 resumed@100]
		read d => [0, 200)
	`)
}

func TestCloseDuringASlowFrameStartsTheTimeout(t *testing.T) {
	runEventScript(t, suspendedDirectOwner+`
		run 110s
		disconnect b
		run 55s
		connections => b:closed
		events => [started@0 interrupted@100]
		events within=10s => [started@0 interrupted@100 ended@100]
	`)
}

func TestCrashDuringASlowFrameStartsTheTimeout(t *testing.T) {
	runEventScript(t, suspendedDirectOwner+`
		run 110s
		crash b
		run 60s
		events => [started@0 interrupted@100]
		events within=45s => [started@0 interrupted@100 ended@100]
	`)
}

func TestFailedRenewalOfAnIdleDirectEncoderIsRepeated(t *testing.T) {
	runEventScript(t, suspendedDirectOwner+`
		drop acceptRequest from=b
		run 82s
		heal
		run 17s
		events => [started@0 interrupted@100]
		append b => acked=200
	`)
}

func TestChunkDuringARenewalOfAnIdleDirectEncoderIsCommitted(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, message := range []string{"prepareRequest", "acceptRequest"} {
		for delay := 1500 * time.Millisecond; delay < 3*time.Second; delay += 100 * time.Millisecond {
			script := fmt.Sprintf(`
				run 19s
				hold %s from=b
				run %v
				append b wait=10ms => pending
				release
				await b => acked=200
				append b => acked=300
				events within=1s => [started@0 interrupted@100 resumed@100]
			`, message, delay)
			t.Run(fmt.Sprintf("%s,%v", message, delay), func(t *testing.T) { runEventScript(t, suspendedDirectOwner+script) })
		}
	}
}
