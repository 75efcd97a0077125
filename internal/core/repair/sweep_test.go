package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/history"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestScrubVisitsTenCopiesPerSecondDespiteReadLatency(t *testing.T) {
	const streamCount = 200
	for _, readLatency := range []time.Duration{world.DefaultReadLatency, 40 * time.Millisecond} {
		t.Run(readLatency.String(), func(t *testing.T) {
			c := newClusterWithMap(t, world.NewMap(3, 1, 1))
			c.addHistory(history.Streams{Count: streamCount})
			node := c.Nodes[1]
			getProgress := func() float64 { return node.GetGauge("baton_scrub_progress_ratio") }
			require.True(t, c.RunUntil(2*time.Minute, func() bool { return getProgress() > 0 }))
			node.Disk.ReadLatency = readLatency
			c.RunFor(10 * time.Second)
			require.InDelta(t, 100, getProgress()*streamCount, 5)
		})
	}
}
