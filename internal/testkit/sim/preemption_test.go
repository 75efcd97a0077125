package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

const committedStream = `
	connect a => resumed=0
	append a => acked=100
	run 1s
`

func TestRefusedHelloTakesNoLeaseLater(t *testing.T) {
	state := startScript(1, 3, `
		connect c => resumed=0
		append c => acked=100
		run 1s
		drop from=a to=c
		drop from=c to=a
		run 2s
		connect a encoder=second => resumed=100
		append a => acked=200`)
	state.encoders[""].attempt += 2 // Two Hellos of the replaced session were lost.
	state.continueScript(`
		connect c wait=5s => session_replaced
		heal
		run 20s
		crash b
		run 5s
		append a => acked=300 preempted`)
}

func TestPreemptedOwnerKeepsTheTimesOfItsUncommittedChunks(t *testing.T) {
	state := startScript(1, 5, committedStream)
	state.startFailingTakeover(state.GetNode("d/1"), state.stream, true)
	state.RunFor(50 * time.Millisecond)
	c := state.connections["a"]
	c.encoder.produceChunk(100)
	c.encoder.chunks[1].Timestamp = 0
	arrivedAt := c.engine.Ingest.GetTime().UnixMilli()
	state.continueScript("append a => acked=300 preempted")
	require.Greater(t, c.engine.Ingest.GetTime().UnixMilli(), arrivedAt+100)
	open := state.stream.GetRecord().Open
	require.Equal(t, arrivedAt, c.node.Disk.ListChunks(record.SegmentKey{Stream: "s", ID: open.ID})[0].Time)
}

// The request's node cannot ask the owner for its first byte, and so finds that only after its fence.
func TestRefusedRequestThatHasFencedCostsNoConnection(t *testing.T) {
	for _, command := range []string{"end", "delete"} {
		startScript(1, 5, `
			connect a => resumed=0
			epoch b
			hold acceptRequest from=a
			drop roundReply from=a to=b
			append a => acked=100
			drop firstByteRequest
			`+command+` b epoch=read => conflict
			heal
			append a => acked=200 preempted`)
	}
}

func TestOwnerContinuesAfterTheSealOfAReader(t *testing.T) {
	startScript(1, 5, committedStream+`
		pause a
		run 2s
		read e wait=3s => [0, 100)
		record => sealed=100
		resume a
		append a => acked=200 preempted
		run 5s
		connections => a:node_lost a:`)
}

func TestPreemptedOwnerDoesNotDelayALaterAttempt(t *testing.T) {
	startScript(1, 5, committedStream+`
		hold acceptRequest from=d
		connect d wait=100ms => pending
		append a wait=100ms => lease_lost
		run 600ms
		heal
		await d wait=100ms => acked=200
		counter baton_takeover_retries_total => zero`)
}

// The fence of the later attempt reaches only the other replicas, and its takeover needs over 1 s.
func TestPreemptedOwnerBehindACutLinkDoesNotDelayALaterAttempt(t *testing.T) {
	state := startScript(1, 3, committedStream+"drop from=a to=c\ndrop from=c to=a\nrun 3s")
	state.GetNode("c/1").Disk.RegisterSyncLatency = 600 * time.Millisecond
	state.continueScript(`
		connect c wait=100ms => pending
		append a wait=100ms => lease_lost
		await c => acked=200
		counter baton_takeover_retries_total => zero`)
}

func TestPreemptedOwnerRefusesNoNewSession(t *testing.T) {
	state := startScript(1, 5, committedStream+`
		connect d encoder=second wait=0 => pending
		run 5ms
		stall d
		run 100ms`)
	state.startFailingTakeover(state.GetNode("e/1"), state.stream, true)
	state.continueScript(`
		run 50ms
		append a => acked=200 preempted
		unstall d
		await d => resumed=200`)
}

func TestPreemptedDirectEncoderIsNotReportedAsReconnected(t *testing.T) {
	state := startScript(1, 5, "connect a kind=direct => resumed=0\nappend a => acked=100\nrun 1s")
	state.startFailingTakeover(state.GetNode("e/1"), state.stream, true)
	state.continueScript(`
		run 50ms
		append a => lease_lost
		connect a kind=direct => acked=200
		run 5s
		connections => a:lease_lost a:`)
}

func TestPreemptedOwnerYieldsToANewSession(t *testing.T) {
	startScript(1, 5, committedStream+`
		hold acceptRequest from=d
		connect d encoder=second wait=200ms => pending
		append a wait=700ms => pending
		heal
		await d wait=50ms => resumed=100 preempted
		await a => session_replaced`)
}

func TestPreemptedOwnerWithoutAQuorumCloses(t *testing.T) {
	state := startScript(1, 5, committedStream)
	state.startFailingTakeover(state.GetNode("d/1"), state.stream, true)
	state.continueScript(`
		run 50ms
		append a wait=50ms => pending
		isolate a
		await a => no_quorum`)
}

// Node e gets the replies of the acceptors, but those of the replicas too late, as behind a slow inbound link.
func TestReaderWithoutProbeRepliesPreemptsNoOwner(t *testing.T) {
	state := startScript(1, 5, committedStream+`
		connect a => resumed=100
		run 1s`)
	state.startFailingTakeover(state.GetNode("d/1"), state.stream, false)
	revision := state.stream.GetRecord().Revision
	state.continueScript(`
		run 100ms
		drop probeReply to=e
		read e wait=3s => pending`)
	require.Equal(t, revision, state.stream.GetRecord().Revision)
}

// The first proposal has a tail and is chosen, but its segment is fenced before its grant arrives.
func TestTakeoverThatIsFencedBeforeItsGrantMovesItsEvent(t *testing.T) {
	state := newScriptState(ClusterConfig{Map: world.NewMap(5, 1, 1), Options: engine.DefaultOptions(), HasReceiver: true})
	state.continueScript(`
		connect a => resumed=0
		drop Append from=a to=c
		append a => acked=100
		crash a
		hold acceptRequest from=d
		connect d early=true wait=150ms => pending
		hold roundReply to=d
		release acceptRequest
		run 20ms`)
	require.EqualValues(t, "d/1", state.stream.GetRecord().Owner)
	state.startFailingTakeover(state.GetNode("e/1"), state.stream, true)
	state.continueScript(`
		run 20ms
		append d wait=50ms => pending
		heal
		await d => acked=200
		events within=2s => [started@0 interrupted@100 resumed@100]`)
	require.Equal(t, state.connections["d"].epoch, state.stream.ListEvents()[2].Data.Epoch)
}
