package loadmodel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// The streams of north have their second copies in central, and their third in east.
func TestLateStreamsDeferTheRollThatReplacesOnlyTheirThirdCopy(t *testing.T) {
	const streamCount = 20
	for name, test := range map[string]struct {
		ackDelay, minRollDelay, maxRollDelay time.Duration
	}{
		"on time": {0, 0, 3500 * time.Millisecond},
		"late":    {280 * time.Millisecond, 2 * time.Second, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := StartCluster(Config{Seed: 1, RegionCount: 5, SiteSizes: []int{1}})
			media := Media{BytesPerSecond: 25_000, ChunkInterval: 100 * time.Millisecond, KeyframeRatio: 1}
			c.StartPublishers(Offer{Count: streamCount, Media: media, Nodes: c.ListNodes("north"), Spread: time.Second})
			c.RunFor(4 * time.Second)
			c.Network.Filter = func(packet world.Packet) world.Action {
				if _, isAck := packet.Message.(*segment.AppendAck); !isAck {
					return world.Deliver
				}
				c.AfterFunc(test.ackDelay, func() { c.Network.Release(func(held world.Packet) bool { return held.Message == packet.Message }) })
				return world.Hold
			}
			c.ListNodes("east")[0].Crash()
			require.Zero(t, c.Measure(test.minRollDelay).Rolls)
			require.Equal(t, streamCount, c.Measure(test.maxRollDelay-test.minRollDelay).Rolls)
		})
	}
}
