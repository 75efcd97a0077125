package flow_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

// Each refused encoder returns every 10 s, without a backlog.
func TestSustainedOverloadDoesNotDelayEstablishedStreams(t *testing.T) {
	testenv.SkipSlowTest(t)
	const capacity = 100
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, seed, 3, 1, 1, func(byte, byte) time.Duration { return roundTrip })
			for _, node := range c.Nodes {
				node.Disk.WriteBandwidth.BytesPerSecond = capacity * streamRate
			}
			established := c.establishStreams(c.Nodes[0], capacity/2)
			excess := c.offerStreams(c.Nodes[0], 4*capacity, burstInterval, 0)
			c.RunFor(6 * time.Second)
			for range 9 {
				c.ackedBytes = 0
				for _, s := range excess {
					c.RunFor(25 * time.Millisecond)
					if s.err != nil {
						s.startedAt = c.Now() - time.Duration(s.ackedCount)*chunkInterval
						s.connectTo(s.node)
					}
				}
			}
			t.Logf("open_count=%d, max_ack_delay=%v, copy_lag=%v", len(c.streams.listOpen()), established.getMaxAckDelay(), c.getMeanCopyLag())
			require.Greater(t, c.ackedBytes, 85*streamRate*10)
			require.Less(t, established.getMaxAckDelay(), 600*time.Millisecond)
		})
	}
}
