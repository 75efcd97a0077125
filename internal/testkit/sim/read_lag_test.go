package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

func TestLastAckedChunkIsReadWithinThreeSeconds(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, fault := range []string{"", "crash a", "pause a", "isolate a"} {
		for _, readerSite := range []string{"b", "e"} { // Only b is a replica.
			for _, script := range []string{
				"append a => acked=100\n" + fault + "\nfollow " + readerSite + " wait=3s => [0, 100)",
				"follow " + readerSite + " wait=1s => pending\nappend a => acked=100\n" + fault + "\nawait-request wait=3s => [0, 100)",
			} {
				for seed := range uint64(10) {
					require.NoError(t, recoverViolation(func() {
						state := startScript(seed, 5, "")
						if seed > 0 {
							state.Network.Latency = 60 * time.Millisecond // The longest round trip of the promises.
						}
						state.continueScript("run 3s\nconnect a => resumed=0")
						state.RunFor(state.DrawDuration(time.Second))
						state.continueScript(script)
					}), "seed %d:\n%s", seed, script)
				}
			}
		}
	}
}

// pauseFollowedOwner pauses an owner right after an ack. Each other node has a follower, so four nodes try to seal at once.
func pauseFollowedOwner(seed uint64) (state *scriptState, isChunkRead func() bool) {
	state = startScript(seed, 5, "")
	state.Network.Latency, state.Network.Faults.MaxJitter = 60*time.Millisecond, 10*time.Millisecond
	state.continueScript("run 1s\nconnect a => resumed=0\nappend a => acked=100")
	waitingCount := len(state.Nodes) - 1
	for _, node := range state.Nodes[1:] {
		var pollChunks func()
		pollChunks = func() {
			state.readChunks(node, state.stream, 100, read.NoEnd, func(chunks []protocol.Chunk, _ error) {
				if len(chunks) == 0 {
					pollChunks()
					return
				}
				waitingCount--
			})
		}
		pollChunks()
	}
	state.RunFor(time.Second + state.DrawDuration(time.Second))
	state.continueScript("append a wait=40ms => pending\ndrop from=a\nawait a => acked=200\npause a")
	return state, func() bool { return waitingCount == 0 }
}

func TestCompetingSealsKeepTheReadLag(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	for seed := range uint64(400) {
		state, isChunkRead := pauseFollowedOwner(seed)
		require.True(t, state.RunUntil(3*time.Second, isChunkRead), "seed %d", seed)
	}
}

func TestConcurrentRequestsKeepTheReadLag(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	for seed := range uint64(2000) {
		state, isChunkRead := pauseFollowedOwner(seed)
		pendingCount := 0
		for _, node := range state.Nodes[1:] {
			for range 3 {
				pendingCount++
				node.Env.AfterFunc(900*time.Millisecond+state.DrawDuration(200*time.Millisecond), func() {
					state.GetEngine(node).Ingest.ResolveRecord(state.stream.Name, func(record.Record, error) { pendingCount-- })
				})
			}
		}
		isAnswered := state.RunUntil(3*time.Second, func() bool { return isChunkRead() && pendingCount == 0 })
		assert.True(t, isAnswered, "after 3 s: seed=%d, is_chunk_read=%t, pending_count=%d", seed, isChunkRead(), pendingCount)
	}
}

// The control lane of the owner is stalled too, as it is after losses on a saturated link.
func TestReaderSparesAnOwnerWhoseChunkIsArriving(t *testing.T) {
	state := startScript(1, 3, `
		connect a => resumed=0
		append a => acked=100
		follow b offset=100 wait=500ms => pending
		hold from=a
		append a wait=0 => pending`)
	for range 7 {
		for _, node := range state.Nodes[1:] {
			node.Env.Router.RecordMediaInput("a/1")
		}
		state.runLine("trim b offset=0 wait=0 => pending") // It resolves the record as a reader does.
		state.RunFor(400 * time.Millisecond)
		state.runCommand("release ping pong")
	}
	state.continueScript("heal\nawait a => acked=200\nrun 1s\nappend a => acked=300")
}

func TestOtherStreamsOfANodeDoNotKeepItsClosedSegmentLive(t *testing.T) {
	state := startScript(1, 5, `
		connect a => resumed=0
		append a => acked=100
		restart-process a
		drop from=a to=e
		read e wait=0 => pending`)
	for range 25 {
		for _, node := range state.Nodes[1:] {
			node.Env.Router.RecordMediaInput("a/1")
		}
		state.RunFor(100 * time.Millisecond)
	}
	state.runLine("await-request wait=0 => [0, 100)")
}

func TestLateReplyOfAnOwnerEndsTheLeaseOfItsClosedSegment(t *testing.T) {
	for _, slowNodes := range [][]topology.NodeID{{"c/1"}, {"b/1", "c/1"}} {
		state := startScript(1, 3, "connect a => resumed=0\nappend a => acked=100\nrestart-process a")
		for _, id := range slowNodes {
			state.Network.SetLatency("a/1", id, 450*time.Millisecond)
			environment := state.GetNode(id).Env
			environment.RunPeriodically(100*time.Millisecond, func() { environment.Router.RecordMediaInput("a/1") })
		}
		require.NoError(t, recoverViolation(func() { state.runLine("read b wait=4s => [0, 100)") }), "slow links to %v", slowNodes)
	}
}

func TestConcurrentSealsOfOneNodeDoNotBackOff(t *testing.T) {
	state := startScript(1, 5, "")
	state.Network.Latency = 60 * time.Millisecond
	state.continueScript("run 1s\nconnect a => resumed=0\nappend a => acked=100\npause a\nrun 1200ms")
	var resolvedAt []time.Duration
	for range 2 {
		state.GetEngine(state.GetNode("e/1")).Ingest.ResolveRecord(state.stream.Name, func(chosen record.Record, err error) {
			require.NoError(t, err)
			require.Nil(t, chosen.Open)
			resolvedAt = append(resolvedAt, state.Now())
		})
	}
	require.True(t, state.RunUntil(3*time.Second, func() bool { return len(resolvedAt) == 2 }))
	require.Less(t, resolvedAt[1]-resolvedAt[0], 4*state.Network.Latency)
}
