package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/testkit/history"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

const maxAge = 6 * time.Minute

// The first node seals the segment, and one of the three coordinates it.
func TestOneWrongClockNeitherAdvancesNorPreventsAnExpiry(t *testing.T) {
	for index := range 3 {
		for _, offset := range []time.Duration{-8 * time.Hour, 8 * time.Hour} {
			t.Run(fmt.Sprintf("node_index=%d,offset=%v", index, offset), func(t *testing.T) {
				c := newClusterWithMap(t, world.NewMap(3, 1, 2), withOptions(func(options *repair.Options) { options.Retention.MaxAge = maxAge }))
				c.Nodes[index].JumpWallClock(offset)
				c.publishSegments(1)
				c.RunFor(maxAge / 2)
				for _, node := range c.Nodes {
					node.Restart() // The coordinator then compares the age with the limit again.
				}
				c.RunFor(maxAge / 2)
				c.requireReadable(0)
				c.RunFor(100 * time.Second)
				require.EqualValues(t, segmentBytes, c.readRecord().StartOffset)
			})
		}
	}
}

// Version 0 of a descriptor is in the released format, which has only the time of the sealing node.
func TestDescriptorWithOnlyASealTimeIsRetainedAfterThatClockIsCorrected(t *testing.T) {
	c := newCluster(t, withOptions(func(options *repair.Options) { options.Retention.MaxAge = maxAge }))
	c.addHistory(history.Streams{Count: 1, IsUnconfirmed: true}) // Its seal time is an hour early.
	c.RunFor(maxAge / 2)
	for _, node := range c.Nodes {
		node.Restart()
	}
	c.RunFor(maxAge / 2)
	require.Equal(t, 3, c.countStoredCopies())
	c.waitForStoredCopies(0)
}

func TestNewAgeLimitAppliesToEarlierSegments(t *testing.T) {
	c := newAuditedCluster(t, 1)
	c.RunFor(maxAge)
	c.options.Repair.Retention.MaxAge = maxAge
	for _, node := range c.Nodes {
		node.Restart()
	}
	c.RunFor(10 * time.Second)
	require.EqualValues(t, segmentBytes, c.readRecord().StartOffset)
}

func (c *testCluster) jumpWallClocks(offset time.Duration) {
	for _, node := range c.Nodes {
		node.JumpWallClock(offset)
	}
}

// Clocks that are behind at the seal make a segment look old once they are corrected.
func TestNoWallClockAdvancesAnExpiry(t *testing.T) {
	for name, offsetAtSeal := range map[string]time.Duration{"ahead after the seal": 0, "behind at the seal": -8 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, withMaxAge(maxAge))
			c.jumpWallClocks(offsetAtSeal)
			c.publishSegments(1)
			c.RunFor(2 * time.Minute)
			c.jumpWallClocks(8 * time.Hour)
			c.restartNodes()
			c.RunFor(time.Minute)
			for _, node := range c.Nodes { // Each coordinator is replaced, and loses its disk.
				node.Crash()
				c.RunFor(10 * time.Second)
				wipeNode(node)
				c.RunFor(25 * time.Second)
			}
			c.requireReadable(0)
			c.RunFor(3 * time.Minute)
			require.EqualValues(t, segmentBytes, c.readRecord().StartOffset)
		})
	}
}

func TestFastMonotonicClocksAdvanceNoExpiry(t *testing.T) {
	c := newCluster(t, withMaxAge(maxAge))
	c.addHistory(history.Streams{Count: 1, IsUnconfirmed: true}) // Its seal time is an hour early.
	for deadline := c.Now() + maxAge - time.Minute; c.Now() < deadline; c.RunFor(100 * time.Millisecond) {
		for _, node := range c.Nodes {
			node.AdvanceMonotonicClock(100 * time.Millisecond)
		}
	}
	require.Equal(t, 3, c.countStoredCopies())
	c.waitForStoredCopies(0)
}

func TestStoppedClusterDelaysOnlyTheExpiriesThatPrecedeTheStop(t *testing.T) {
	c := newAuditedCluster(t, 1, withMaxAge(maxAge))
	for _, node := range c.Nodes {
		node.Crash()
	}
	c.RunFor(30 * 24 * time.Hour)
	c.restartNodes()
	c.RunFor(maxAge)
	require.EqualValues(t, segmentBytes, c.readRecord().StartOffset)
	c.publishSegments(1)
	c.RunFor(maxAge + 100*time.Second)
	require.EqualValues(t, 2*segmentBytes, c.readRecord().StartOffset)
}

func TestRestoredAgeLimitAppliesWithinOneAge(t *testing.T) {
	c := newCluster(t, withMaxAge(maxAge))
	c.options.Repair.Retention.MaxAge = 0
	c.jumpWallClocks(365 * 24 * time.Hour) // The counter stops for that long.
	c.restartNodes()
	c.RunFor(time.Minute)
	c.publishSegments(1)
	c.RunFor(maxAge)
	c.options.Repair.Retention.MaxAge = maxAge
	c.restartNodes()
	c.RunFor(maxAge + 100*time.Second)
	require.EqualValues(t, segmentBytes, c.readRecord().StartOffset)
}

func TestDistantExpiryNeedsNoTask(t *testing.T) {
	c := newAuditedCluster(t, 1, withOptions(func(options *repair.Options) {
		options.Retention.MaxAge, options.SweepInterval, options.BroadcastTimeout = maxAge, time.Minute, time.Second
	}))
	for _, e := range c.engines {
		require.Zero(t, e.Repair.CountTasks())
	}
	c.waitForStoredCopies(0)
}
