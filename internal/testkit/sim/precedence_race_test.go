package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// a/1 is in the nearest majority of b/1, whose rounds are four times as fast.
func TestRequestAndNearbyReconnectDoNotStarveEachOther(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	for seed := range uint64(300) {
		require.NoError(t, recoverViolation(func() {
			state := startScript(seed, 5, "")
			state.Network.Latency = 60 * time.Millisecond
			for index, node := range []topology.NodeID{"a/1", "c/1", "d/1", "e/1"} {
				state.Network.SetLatency("b/1", node, time.Duration(min(10+5*index, 20))*time.Millisecond)
			}
			state.continueScript("run 3s\nconnect b => resumed=0\nappend b => acked=100")
			state.connections["b"].encoder.attempt += uint32(seed / 3 % 2) // One Hello was lost.
			state.runLine([]string{"end", "delete", "reset-key"}[seed%3] + " a wait=0 => pending")
			state.RunFor(state.DrawDuration(700 * time.Millisecond))
			result, _ := state.runCommand("connect b wait=2s")
			require.Contains(t, []string{"resumed=100", "stream_ended"}, result, "seed %d", seed)
			result, _ = state.runCommand("await-request wait=2s")
			require.Contains(t, []string{resultOK, "key=2"}, result, "seed %d", seed)
		}), "seed %d", seed)
	}
}

// Each round waits for the crashed acceptor, so the end's retry can outlast the quorum timeout of the session.
func TestNewSessionAwaitsTheRetryOfAnEnd(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	for seed := range uint64(300) {
		state := startScript(seed, 5, "")
		state.Network.Latency, state.Network.Faults.MaxJitter = 60*time.Millisecond, 10*time.Millisecond
		state.Network.SetLatency("a/1", "b/1", 10*time.Millisecond)
		state.Network.SetLatency("c/1", "d/1", 15*time.Millisecond)
		for _, node := range state.Nodes {
			node.Disk.RegisterSyncLatency = 5 * time.Millisecond
		}
		state.continueScript("crash e\nrun 3s\nconnect b => resumed=0\nappend b => acked=100\nend b wait=0 => pending\nappend b bytes=9000 wait=0 => pending")
		state.RunFor(state.DrawDuration(300 * time.Millisecond))
		result, _ := state.runCommand("connect c encoder=second wait=2s")
		require.Regexp(t, "^resumed=|^stream_ended$", result, "seed %d", seed)
	}
}

func TestConcurrentKeyResetsSucceedWithOneSiteDown(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	for seed := range uint64(1000) {
		state := startScript(seed, 5, "")
		for index, node := range state.Nodes {
			node.Disk.RegisterSyncLatency = 20 * time.Millisecond
			for _, other := range state.Nodes[:index] {
				state.Network.SetLatency(node.ID, other.ID, 10*time.Millisecond+state.DrawDuration(50*time.Millisecond))
			}
		}
		state.continueScript("crash e\nrun 3s\nissue-key a => key=1\nconnect b => resumed=0\nappend b => acked=100")
		var results []error
		state.stream.ObserveKeyReset()
		for _, node := range []*world.Node{state.Nodes[0], state.Nodes[2]} {
			node.Run(func() {
				state.GetEngine(node).Ingest.ResetKey(state.stream.Name, state.stream.ListKeyGenerations()[0], func(_ uint64, err error) { results = append(results, err) })
			})
			state.RunFor(state.DrawDuration(300 * time.Millisecond))
		}
		state.RunUntil(5*time.Second, func() bool { return len(results) == 2 })
		require.Equal(t, []error{nil, nil}, results, "seed %d", seed)
	}
}

// A request and a new session both have precedence, so either can preempt the proposal of the other.
func TestRequestThatRacesWithANewSessionHasATrueOutcome(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	resultCounts := map[string]int{}
	for seed := range uint64(400) {
		state := startScript(seed, 5, "")
		for index, node := range state.Nodes {
			node.Disk.RegisterSyncLatency = 5 * time.Millisecond
			for _, other := range state.Nodes[:index] {
				state.Network.SetLatency(node.ID, other.ID, 10*time.Millisecond+state.DrawDuration(50*time.Millisecond))
			}
		}
		command, isRepeated := []string{"end", "delete"}[seed%2], seed/2%2 == 0
		state.continueScript("run 3s\nconnect b => resumed=0\nappend b => acked=100\nrun 1s")
		request := fmt.Sprintf("%s a epoch=%d", command, state.stream.GetRecord().Revision.Epoch)
		if isRepeated {
			state.continueScript(request)
		}
		if seed/4%2 == 0 {
			state.continueScript("pause e\nrun 3s")
		}
		state.runLine(request + " wait=0 => pending")
		state.RunFor(state.DrawDuration(300 * time.Millisecond))
		session, _ := state.runCommand("connect c encoder=second wait=2s")
		result, _ := state.runCommand("await-request wait=2s")
		require.Contains(t, []string{resultOK, "conflict"}, result, "seed %d", seed)
		state.RunFor(time.Second)
		if !isRepeated && session == "resumed=100" {
			chosen := state.stream.GetRecord()
			_, isOpen := chosen.GetHistory().GetOpenBroadcast()
			require.Equal(t, result == resultOK, !isOpen, "seed %d", seed)
			require.Equal(t, result == resultOK && command == "delete", chosen.StartOffset == 100, "seed %d", seed)
			resultCounts[command+" "+result]++
		}
	}
	require.Len(t, resultCounts, 4)
}
