package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func TestReadsOfTheUptimeCounterDoNotGrowWithTheCluster(t *testing.T) {
	testenv.SkipSlowTest(t)
	c := newClusterWithMap(t, world.NewMap(5, 8, 1), withOptions(func(options *repair.Options) { options.Retention.MaxAge = 24 * time.Hour }))
	requestCount, resultCount := 0, 0
	c.Network.OnSend = func(packet world.Packet) {
		if packet.To == c.Nodes[0].Env.Topology.Map().Shards[0].Group.Members[0] && hasType(packet, "*lease.readRequest") {
			requestCount++
		}
	}
	const callCount = 100
	for range callCount {
		for _, node := range c.Nodes {
			node.Run(func() {
				c.engines[node].Repair.ReadUptime(func(uptime int64, err error) {
					require.NoError(t, err)
					require.Positive(t, uptime)
					resultCount++
				})
			})
		}
		c.RunFor(time.Second / callCount)
	}
	require.Less(t, requestCount, 600)
	c.waitUntil(func() bool { return resultCount == callCount*len(c.Nodes) })
}
