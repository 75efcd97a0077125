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

func TestDistantExpiryNeedsNoTask(t *testing.T) {
	c := newAuditedCluster(t, 1, withOptions(func(options *repair.Options) {
		options.Retention.MaxAge, options.SweepInterval, options.BroadcastTimeout = maxAge, time.Minute, time.Second
	}))
	for _, e := range c.engines {
		require.Zero(t, e.Repair.CountTasks())
	}
	c.waitForStoredCopies(0)
}
