package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const (
	largeTailBytes  = 48 << 20
	resumeLargeTail = " => resumed=50331648"
)

// startLargeTail leaves a/1 with the only copy of an open segment. Round trips take 400 ms, so a copy
// of one page per round trip outlasts every timeout of a takeover, a reader and a lease.
func startLargeTail() *scriptState { return startTailOfSize(largeTailBytes) }

func startTailOfSize(tailBytes int) *scriptState {
	state := startScript(1, 5, "fill-disk c d e\nrun 3s\nconnect a => resumed=0\nrecord => sealed=0 owner=a replicas=[a b]")
	for end := 1 << 20; end <= tailBytes; end += 1 << 20 {
		state.runLine(fmt.Sprintf("append a bytes=%d => acked=%d", 1<<20, end))
	}
	for _, node := range state.Nodes {
		node.Disk.IsFull = false
	}
	state.continueScript("restart a\nwipe b\nrun 1s")
	state.Network.Latency = 200 * time.Millisecond
	return state
}

func (s *scriptState) requireTailCopyCount(t *testing.T, expected int) {
	t.Helper()
	require.Equal(t, expected, s.GetCounter("baton_tail_copies_total"))
	s.Network.Latency = world.DefaultLatency
	s.runLine(fmt.Sprintf("read e wait=20s => [0, %d)", largeTailBytes))
}

func TestLargeTailIsPaced(t *testing.T) {
	state := startLargeTail()
	var maxUnacked protocol.Offset
	acked := map[topology.NodeID]protocol.Offset{}
	state.Network.Filter = func(packet world.Packet) world.Action {
		switch message := packet.Message.(type) {
		case *segment.AppendAck:
			acked[packet.From.Node] = message.Synced
		case *segment.Append:
			for _, chunk := range message.Chunks {
				maxUnacked = max(maxUnacked, chunk.End()-acked[packet.To])
			}
		}
		return world.Deliver
	}
	state.runLine("connect a wait=30s" + resumeLargeTail)
	require.LessOrEqual(t, int(maxUnacked), 8<<20)
	state.requireTailCopyCount(t, 1)
}

func TestLargeTailCopyOutlivesRetriesAndReaders(t *testing.T) {
	state := startLargeTail()
	nodes := []string{"d", "d", "c", "e", "a", "b"}
	for attempt := 0; ; attempt++ {
		require.Less(t, attempt, 20, "the encoder never resumes")
		node := nodes[attempt%len(nodes)]
		result, _ := state.runCommand("connect " + node + " wait=1500ms")
		if " => "+result == resumeLargeTail {
			state.requireTailCopyCount(t, 1)
			require.Greater(t, attempt, len(nodes), "the copy ended before every node had a Hello")
			return
		}
		state.continueScript("disconnect " + node + "\nread b wait=0 => pending\nread e wait=0 => pending")
	}
}

func TestLargeTailCopyContinuesAfterALostPage(t *testing.T) {
	state := startLargeTail()
	state.continueScript(`
		connect d wait=4s => pending
		drop ReadTailReply
		run 1s
		heal
		await d wait=20s` + resumeLargeTail)
	state.requireTailCopyCount(t, 1)
}

func TestLargeTailIsCopiedAgainAfterACrash(t *testing.T) {
	state := startLargeTail()
	state.continueScript(`
		connect d wait=4s => pending
		crash d
		connect c wait=30s` + resumeLargeTail)
	state.requireTailCopyCount(t, 2)
}

func TestShortTailOnASlowLinkOutlivesRetries(t *testing.T) {
	state := startScript(1, 5, `
		connect a => resumed=0
		drop Append from=a to=c
		append a bytes=1000000 => acked=1000000
		crash a`)
	state.Network.SetBandwidth("b/1", "d/1", 400_000)
	for range 3 {
		state.continueScript("connect d wait=700ms => pending\ndisconnect d")
	}
	state.runLine("connect d => resumed=1000000")
}

// The replicas of the discarded copy would take the new session's chunks for duplicates of the tail.
func TestDiscardedCopyOfASlowTailSharesNoSegmentID(t *testing.T) {
	state := startScript(1, 3, "connect a => resumed=0\nappend a => acked=100\nrun 1s\ndrop Append from=a to=b,c")
	for range 6 {
		state.runLine("append a bytes=1000000 wait=300ms => pending")
	}
	state.continueScript("hold FenceReply from=c\nconnect b encoder=second wait=0 => pending")
	require.True(t, state.RunUntil(time.Second, func() bool { return state.GetCounter("baton_tail_copies_total") == 1 }))
	state.continueScript(`
		drop ReadTailReply from=a
		release FenceReply
		await b => resumed=100
		append b bytes=1000000 => acked=1000100
		finish b => ended
		read c => [0, 1000100)
	`)
}

func TestSlowCopyOfATailIsOvertaken(t *testing.T) {
	for _, slowRequest := range []string{"connect d wait=500ms => pending\ndisconnect d", "read d wait=2s => pending"} {
		for _, request := range []string{"connect e => resumed=4000000", "end e", "read e wait=3s => [0, 4000000)"} {
			require.NoError(t, recoverViolation(func() {
				state := startScript(1, 5, `
					connect a => resumed=0
					drop Append from=a to=c
					append a bytes=4000000 => acked=4000000
					crash a`)
				state.Network.SetBandwidth("b/1", "d/1", 250_000)
				state.continueScript(slowRequest + "\n" + request + "\nrun 30s\nread c => [0, 4000000)")
			}), "%q after %q", request, slowRequest)
		}
	}
}

func TestSlowCopiesOfALongTailAreOvertaken(t *testing.T) {
	requireResumeDespiteSlowCopies(t, "d")
	requireResumeDespiteSlowCopies(t, "d", "c")
	requireResumeDespiteSlowCopies(t, "d", "c", "b")
}

func requireResumeDespiteSlowCopies(t *testing.T, slowSites ...string) {
	requireResultDespiteSlowCopies(t, "connect e wait=5s"+resumeLargeTail+"\nrun 20s\nappend e => acked=50331748", slowSites...)
}

func requireResultDespiteSlowCopies(t *testing.T, script string, slowSites ...string) {
	state := startLargeTail()
	state.Network.Latency = world.DefaultLatency
	for _, site := range slowSites {
		state.Network.SetBandwidth("a/1", topology.NodeID(site+"/1"), 500_000)
		state.continueScript("connect " + site + " wait=2s => pending\ndisconnect " + site)
	}
	require.NoError(t, recoverViolation(func() {
		state.continueScript(script)
	}), "slow sites %v", slowSites)
}

func TestLatePageOfATailCounts(t *testing.T) {
	state := startLargeTail()
	state.continueScript(`
		hold ReadTailReply
		connect d wait=2s => pending
		held => true
		drop ReadTail
		run 4s
		release ReadTailReply
		counter baton_tail_copies_total within=1s => positive`)
}

func TestLongTailOfASlowSourceIsCopiedOnce(t *testing.T) {
	state := startLargeTail()
	state.Network.Latency, state.Nodes[0].SendBandwidth.BytesPerSecond = world.DefaultLatency, 1_000_000
	pageCount := 0
	state.Network.Filter = func(packet world.Packet) world.Action {
		if reply, isPage := packet.Message.(*segment.ReadTailReply); isPage && len(reply.Chunks) > 0 {
			pageCount++
		}
		return world.Deliver
	}
	state.continueScript("connect d wait=4s => pending\ndisconnect d\nconnect e wait=60s" + resumeLargeTail)
	state.Nodes[0].SendBandwidth.BytesPerSecond = 0
	require.Equal(t, largeTailBytes/segment.TailPageBytes+1, pageCount, "the second copy gets one page")
	state.requireTailCopyCount(t, 2)
}

func TestSlowSourceSendsEachPageOncePerCopy(t *testing.T) {
	for _, bytesPerSecond := range []int{190_000, 250_000} {
		state := startTailOfSize(2 * segment.TailPageBytes)
		state.Network.Latency, state.Nodes[0].SendBandwidth.BytesPerSecond = world.DefaultLatency, bytesPerSecond
		pageCounts := map[topology.NodeID]int{}
		state.Network.Filter = func(packet world.Packet) world.Action {
			if reply, isPage := packet.Message.(*segment.ReadTailReply); isPage && len(reply.Chunks) > 0 {
				pageCounts[packet.To]++
			}
			return world.Deliver
		}
		state.continueScript("connect d => pending\nread e wait=0 => pending\nawait d wait=60s => resumed=4194304")
		require.Equal(t, 2, pageCounts["d/1"])
	}
}

func TestCopyFromADeadSourceFailsBeforeItsDeadline(t *testing.T) {
	startLargeTail().continueScript("connect d wait=4s => pending\ncrash a\nawait d wait=25s => no_quorum")
}

func TestRestartedReplicaDoesNotCopyAnIntactSegment(t *testing.T) {
	for name, fault := range map[string]string{
		// The owner closes for lack of a quorum. It would otherwise roll at the restart, and commit the tail.
		"slow unacked tail": "drop Append from=a to=b\nappend a bytes=100000 wait=100ms => pending\ndrop pong from=b to=a\ndrop ping from=b to=a\nawait a wait=3s => no_quorum\n" +
			"heal\nrestart-process b\ndrop ReadTailReply",
		"two restarts": "restart-process a b",
	} {
		state := startScript(1, 3, "crash c\nrun 3s\nconnect a => resumed=0")
		for end := 1 << 20; end <= largeTailBytes; end += 1 << 20 {
			state.runLine(fmt.Sprintf("append a bytes=%d => acked=%d", 1<<20, end))
		}
		require.NoError(t, recoverViolation(func() { state.continueScript(fault + "\nrun 100ms\nconnect b encoder=second" + resumeLargeTail) }), name)
		assert.Zero(t, state.GetCounter("baton_tail_copies_total"), name)
	}
}

func TestReadOvertakesSlowCopiesOfALongTail(t *testing.T) {
	requireResultDespiteSlowCopies(t, "read e within=10s => [0, 50331648)", "d", "c")
	requireResultDespiteSlowCopies(t, "read e within=10s => [0, 50331648)", "d", "c", "b")
}

// Two chunks lie beyond the watermark, of which b lacks one.
func TestReplicaGetsTheTailThatItLacksFromEarlyData(t *testing.T) {
	state := startScript(1, 3, `
		connect a => resumed=0
		drop AppendAck
		append a bytes=50000 wait=50ms => pending
		drop Append to=b
		append a bytes=50000 wait=50ms => pending
		crash a
		heal
	`)
	state.Network.OnSend = func(packet world.Packet) { assert.IsNotType(t, &segment.ReadTail{}, packet.Message) }
	state.continueScript("connect b early=true => resumed=100000\nread c => [0, 100000)")
	require.Equal(t, 1, state.GetCounter("baton_tail_copies_total"))
}
