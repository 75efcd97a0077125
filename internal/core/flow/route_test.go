package flow_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/testenv"
)

// The links and disks are unlimited, so sending less gains nothing.
func TestLongerRoutesAreNoQueue(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, added := range []time.Duration{50 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(fmt.Sprint(added), func(t *testing.T) {
			const roundTrip = 80 * time.Millisecond
			c := startFiveSites(t, roundTrip)
			for _, node := range c.Nodes {
				c.offerStreams(node, 20, 200*time.Millisecond, 0)
			}
			c.RunFor(8 * time.Second)
			for index, node := range c.Nodes {
				for _, other := range c.Nodes[:index] {
					c.Network.SetLatency(node.ID, other.ID, (roundTrip+added)/2)
				}
			}
			c.RunFor(15 * time.Second)
			require.Less(t, c.streams.getMaxAckDelay(), 3*time.Second)
			p99, _ := c.measureAcks(5 * time.Second)
			require.Less(t, p99, roundTrip+added+20*time.Millisecond)
			require.Less(t, c.getMeanCopyLag(), 100*time.Millisecond)
			require.Equal(t, len(c.streams), len(c.streams.listOpen()))
		})
	}
}
