package flow_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

// The disks carry the commit copies of all streams, but not all third copies.
func TestStreamKeepsItsShareAfterAnOutageOfItsUplink(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, outage := range []time.Duration{time.Second, 8 * time.Second} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			t.Parallel()
			c := startRegions(t, 1, 1)
			interrupted := c.establishStreams(c.Nodes[0], 40)[0]
			for _, node := range c.Nodes[1:] {
				c.offerStreams(node, 10, 400*time.Millisecond, 0)
			}
			c.RunFor(8 * time.Second)
			for _, node := range c.Nodes[1:] {
				node.Disk.WriteBandwidth.BytesPerSecond = 30 * streamRate
			}
			c.RunFor(15 * time.Second)
			interrupted.isResumed = false // The encoder's link is silent, and its connection survives.
			c.RunFor(outage)
			interrupted.isResumed = true
			c.RunFor(88 * time.Second)
			require.Less(t, c.streams[1:].getMaxBacklog(), 2*time.Second)
			require.Less(t, streamGroup{interrupted}.getMaxBacklog(), outage+time.Second, "bytes_per_second=%d", interrupted.owner.GetBitrate())
		})
	}
}

// The owner's uplink carries the commit copies of its 40 streams with 25% to spare. No encoder pauses.
func TestNoStreamFallsBehindWhileCommitCopiesFit(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	c := startRegions(t, 1, 1)
	c.establishStreams(c.Nodes[0], 40)
	c.Nodes[0].SendBandwidth.BytesPerSecond = 50 * streamRate
	c.RunFor(2 * time.Minute)
	var states []string
	for _, s := range c.streams {
		if backlog := (streamGroup{s}).getMaxBacklog(); backlog > 3*time.Second {
			states = append(states, fmt.Sprintf("%v at %d B/s", backlog.Round(time.Second), s.owner.GetBitrate()))
		}
	}
	slices.Sort(states)
	require.Empty(t, states, "roll_count=%d", c.GetCounter("baton_segment_rolls_total"))
}

// Three copies of every stream fill 88% of the links, which are nearly closed for 5 s.
func TestBacklogShrinksAfterACutOfAllLinks(t *testing.T) {
	testenv.SkipSlowTest(t)
	t.Parallel()
	const seedCount = 5
	var totalBacklog time.Duration
	for seed := range uint64(seedCount) {
		c := startCluster(t, seed, regionCount, 1, 1, func(a, b byte) time.Duration { return regionRoundTripsMs[a][b] * time.Millisecond })
		runWithBandwidth := func(duration time.Duration, bytesPerSecond int) {
			for _, node := range c.Nodes {
				node.ReceiveBandwidth.BytesPerSecond = bytesPerSecond
			}
			c.RunFor(duration)
		}
		for _, node := range c.Nodes {
			c.offerStreams(node, 2, 3*time.Second, 0)
		}
		runWithBandwidth(15*time.Second, 5_000_000)
		runWithBandwidth(5*time.Second, 250_000)
		runWithBandwidth(90*time.Second, 3_400_000)
		require.NotEmpty(t, c.streams.listOpen())
		totalBacklog += c.streams.listOpen().getMaxBacklog()
	}
	require.Less(t, totalBacklog/seedCount, 5*time.Second)
}
