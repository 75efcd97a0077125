package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/testkit/sim/world"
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

func TestRacingSessionsResumeOrAreReplaced(t *testing.T) {
	const deadOwner = "connect a => resumed=0\nappend a => acked=100\ncrash a"
	for name, test := range map[string]struct {
		siteCount, racerCount int
		setup                 string
		latency               time.Duration
	}{
		"two after a dead owner":         {3, 2, deadOwner, 60 * time.Millisecond},
		"five after a dead owner":        {5, 5, deadOwner, 60 * time.Millisecond},
		"three for a new stream, nearby": {3, 3, "", 15 * time.Millisecond},
		"five for a new stream":          {3, 5, "", 60 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var slowest time.Duration
			for seed := range uint64(200) {
				state := startScript(seed, test.siteCount, test.setup)
				state.Network.Latency = test.latency
				state.continueScript("run 1s")
				slowest = max(slowest, runRace(t, state, test.racerCount))
			}
			t.Logf("slowest_resume=%v", slowest)
		})
	}
}

// runRace starts new sessions on all nodes but the first, up to 1.25 round trips apart. It returns the time to the first Resume.
func runRace(t *testing.T, state *scriptState, racerCount int) (resumeTime time.Duration) {
	startedAt := state.Now()
	var racers []*connection
	for index := range racerCount {
		if index > 0 {
			state.RunFor(state.DrawDuration(state.Network.Latency * 5 / 2))
		}
		name := fmt.Sprint("racer", index)
		state.continueScript(fmt.Sprintf("connect %c as=%s encoder=%[2]s wait=0 => pending", 'b'+index%(len(state.Nodes)-1), name))
		racers = append(racers, state.connections[name])
	}
	hasWinner := func() bool { return slices.ContainsFunc(racers, func(c *connection) bool { return c.isResumed }) }
	require.True(t, state.RunUntil(startedAt+5*time.Second-state.Now(), hasWinner), "seed %d has no winner", state.config.Seed)
	resumeTime = state.Now() - startedAt
	for _, c := range racers {
		require.True(t, state.RunUntil(5*time.Second, func() bool { return c.isResumed || c.err != nil }), "seed %d", state.config.Seed)
		require.True(t, c.isResumed || protocol.GetCode(c.err) == protocol.CodeSessionReplaced, "seed %d: %v", state.config.Seed, c.err)
	}
	return resumeTime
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
