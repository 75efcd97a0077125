package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
)

// pacedJobs are jobs of one round from a0 to b0.
type pacedJobs struct {
	*testCluster
	pacer      *Pacer
	startCount int
}

func newPacedJobs(openSegmentCount int) *pacedJobs {
	c := startCluster(3, 2)
	c.monitors["b0"].countOpenSegments = func() int { return openSegmentCount }
	c.GetNode("b0").Run(func() { c.simulateAppends("b0", func(topology.NodeID) time.Duration { return 0 }) })
	c.RunFor(time.Second)
	return &pacedJobs{testCluster: c, pacer: c.monitors["a0"].NewPacer(1)}
}

func (j *pacedJobs) addJobs(count int) {
	j.GetNode("a0").Run(func() {
		for range count {
			j.pacer.RunJob([]topology.NodeID{"b0"}, func() { j.startCount++ })
		}
	})
}

func (j *pacedJobs) countStarts(duration time.Duration) int {
	previousCount := j.startCount
	j.RunFor(duration)
	return j.startCount - previousCount
}

// delayPeer makes the timers of b0 late until the returned function is called.
func (j *pacedJobs) delayPeer() (stop func()) {
	node, isStopped := j.GetNode("b0"), false
	var stall func()
	stall = func() {
		if !isStopped {
			node.Pause()
			j.AfterFunc(200*time.Millisecond, node.Resume)
			j.AfterFunc(400*time.Millisecond, stall)
		}
	}
	stall()
	j.RunFor(time.Second)
	return func() { isStopped = true }
}

func TestPacerDelaysNoJobOfIdleNodes(t *testing.T) {
	j := newPacedJobs(0)
	j.addJobs(1000)
	j.RunFor(time.Millisecond)
	require.Equal(t, 1000, j.startCount)
}

func TestPacerStartsSlowlyAndYieldsToDelayedPeer(t *testing.T) {
	j := newPacedJobs(fullLoadSegmentCount)
	j.addJobs(1000)
	require.LessOrEqual(t, j.countStarts(time.Second), 2*minRoundRate)
	j.RunFor(4 * time.Second)
	require.GreaterOrEqual(t, j.countStarts(time.Second), 5*minRoundRate)

	stopDelay := j.delayPeer()
	require.InDelta(t, 3*minRoundRate, j.countStarts(2*time.Second), 2)
	stopDelay()
	j.RunFor(7 * time.Second)
	require.GreaterOrEqual(t, j.countStarts(time.Second), 4*minRoundRate)
}

func TestPacerStartsSlowlyAgainAfterIdleTime(t *testing.T) {
	j := newPacedJobs(fullLoadSegmentCount)
	j.addJobs(300)
	j.RunFor(20 * time.Second)
	require.Equal(t, 300, j.startCount)
	j.addJobs(300)
	require.LessOrEqual(t, j.countStarts(time.Second), 2*minRoundRate)
}

func TestPacerDrainsAnyBacklogBesideDelayedPeer(t *testing.T) {
	for jobCount, timeout := range map[int]time.Duration{100: 11 * time.Second, 600: 20 * time.Second, 20_000: 40 * time.Second} {
		j := newPacedJobs(fullLoadSegmentCount)
		j.delayPeer()
		j.addJobs(jobCount)
		require.Less(t, j.countStarts(5*time.Second), 10*minRoundRate)
		j.RunFor(2 * time.Second)
		require.LessOrEqual(t, j.countStarts(time.Second), 5*minRoundRate)
		j.RunFor(timeout - 8*time.Second)
		require.Equal(t, jobCount, j.startCount)
	}
}

// A queue with priorities starts its least urgent job only when no other waits.
func TestPacerEmptiesItsQueueAtAnyRateOfNewJobs(t *testing.T) {
	for _, jobsPerSecond := range []int{5, 50, 500} {
		j := newPacedJobs(fullLoadSegmentCount)
		j.delayPeer()
		j.addJobs(100)
		for start := j.Now(); len(j.pacer.waiting) > 0; j.RunFor(time.Second / 5) {
			require.Less(t, j.Now()-start, 45*time.Second, "jobsPerSecond=%d", jobsPerSecond)
			j.addJobs(jobsPerSecond / 5)
		}
	}
}
