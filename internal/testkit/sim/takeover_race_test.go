package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// startScript runs the first lines of a script whose state the test then inspects.
func startScript(seed uint64, siteCount int, lines string) *scriptState {
	state := newScriptState(ClusterConfig{Seed: seed, Map: world.NewMap(siteCount, 1, 1), Options: engine.DefaultOptions()})
	state.continueScript(lines)
	return state
}

func (s *scriptState) continueScript(lines string) {
	for line := range strings.Lines(lines) {
		if strings.TrimSpace(line) != "" {
			s.runLine(line)
		}
	}
}

func TestRacingSessionsNeverGetNoQuorum(t *testing.T) {
	outcomeCounts := map[protocol.Code]int{}
	var slowest time.Duration
	for seed := range uint64(200) {
		state := startScript(seed, 3, "connect a => resumed=0\nappend a => acked=100\ncrash a")
		state.Network.Latency = 60 * time.Millisecond
		state.continueScript("run 1s\nconnect b encoder=second wait=0 => pending")
		startedAt := state.Now()
		state.RunFor(state.DrawDuration(150 * time.Millisecond))
		state.continueScript("connect c encoder=third wait=0 => pending")
		first, second := state.connections["b"], state.connections["c"]
		deadline := startedAt + maxResumeTime
		require.True(t, state.RunUntil(deadline-state.Now(), func() bool { return first.isResumed || second.isResumed }), "seed %d has no winner", seed)
		slowest = max(slowest, state.Now()-startedAt)
		for _, c := range []*connection{first, second} {
			require.True(t, state.RunUntil(deadline-state.Now(), func() bool { return c.isResumed || c.err != nil }), "seed %d", seed)
			if !c.isResumed {
				outcomeCounts[protocol.GetCode(c.err)]++
			}
		}
	}
	t.Logf("refusals=%v, slowest_resume=%v", outcomeCounts, slowest)
	delete(outcomeCounts, protocol.CodeSessionReplaced)
	require.Empty(t, outcomeCounts)
}

func TestTokenlessHelloStoresNothing(t *testing.T) {
	state := startScript(1, 3, "connect a wait=0 => pending\nabandon a\nrun 1s")
	for _, node := range state.Nodes {
		isListed := false
		state.GetEngine(node).Lease.ListLocalRegisters(0, "", 10, func(registers []lease.StoredRegister, _ lease.Cursor, err error) {
			require.NoError(t, err)
			require.Empty(t, registers)
			isListed = true
		})
		require.True(t, state.RunUntil(time.Second, func() bool { return isListed }))
	}
}

func TestNodeThatOnlySealsIsNoOwner(t *testing.T) {
	for _, request := range []string{"end d", "read d wait=3s => [0, 100)"} {
		state := startScript(1, 5, `
			connect a => resumed=0
			drop Append from=a to=c
			append a => acked=100
			crash a
			`+request+`
			counter baton_tail_copies_total => positive`)
		sealed := state.stream.GetRecord()
		require.EqualValues(t, "a/1", sealed.Owner)
		require.EqualValues(t, "a/1", sealed.Sealed[0].Owner)
	}
}

// raceSessions starts two sessions per second, each of which changes its node until it is replaced.
func raceSessions(state *scriptState, duration time.Duration) {
	type session struct {
		encoder              *encoder
		current, previous    *connection
		helloAt, reconnectAt time.Duration
	}
	var sessions []*session
	for deadline := state.Now() + duration; state.Now() < deadline; state.RunFor(10 * time.Millisecond) {
		if state.DrawBool(0.02) {
			sessions = append(sessions, &session{encoder: &encoder{cluster: state.Cluster, stream: state.stream}})
		}
		for _, r := range sessions {
			switch c := r.current; {
			case c == nil:
				if state.Now() >= r.reconnectAt {
					r.current, r.helloAt = r.encoder.connect(state.Nodes[state.Random.IntN(len(state.Nodes))], connectionOptions{}), state.Now()
				}
			case !c.isResumed && c.err == nil:
				if state.Now()-r.helloAt > maxResumeTime {
					failScript("the Hello at %v has no answer after %v", r.helloAt, maxResumeTime)
				}
			default:
				if r.previous != nil {
					r.previous.close()
					r.previous = nil
				}
				if code := protocol.GetCode(c.err); c.isResumed || code == protocol.CodeLeaseLost {
					r.current, r.previous, r.reconnectAt = nil, c, state.Now()+state.DrawDuration(600*time.Millisecond)-300*time.Millisecond
				} else if code != protocol.CodeSessionReplaced {
					failScript("the Hello at %v failed: %v", r.helloAt, c.err)
				}
				if c.isResumed {
					r.encoder.produceChunk(200)
					c.flush()
				}
			}
		}
	}
}

// Sites a and c change the owner within one round trip of b.
func TestRacingHelloGetsResumeOrSessionReplaced(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	for seed := range uint64(20) {
		require.NoError(t, recoverViolation(func() {
			state := startScript(seed, 3, "")
			state.Network.SetLatency("a/1", "b/1", 60*time.Millisecond)
			state.Network.SetLatency("b/1", "c/1", 40*time.Millisecond)
			state.Network.Faults.MaxJitter = 5 * time.Millisecond
			raceSessions(state, 30*time.Second)
		}), "seed %d", seed)
	}
}

func TestRefusalDoesNotAwaitTheLeaseOfAClosedWriter(t *testing.T) {
	startScript(1, 3, `
		connect a => resumed=0
		append a => acked=100
		disconnect a
		run 1s
		drop acceptRequest from=c
		connect c encoder=second wait=100ms => pending
		restart-process c
		heal
		run 100ms
		connect c wait=900ms => session_replaced`)
}
