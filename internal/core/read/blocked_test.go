package read_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func TestCompetingReadersGetTheSealedSegmentsOfABlockedStream(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, c *cluster) {
		p := c.startPublisher("a/1", streamName)
		c.RunFor(time.Second)
		p.connectTo("a/1")
		open := p.state.Segment
		var running []*world.Node
		for _, node := range c.Nodes {
			if node.ID == open.Replicas[0].Node || node.ID == open.Replicas[1].Node {
				node.Crash()
			} else {
				running = append(running, node)
			}
		}
		// Each takeover of the encoder fails, and leaves the record unconfirmed.
		for delay := time.Duration(0); delay < 20*time.Second; delay += 1500*time.Millisecond + c.DrawDuration(300*time.Millisecond) {
			c.AfterFunc(delay, func() {
				p.attempt++
				node, hello := running[c.Random.IntN(len(running))], ingest.Hello{Stream: streamName, State: p.state, Attempt: p.attempt}
				node.Run(func() { c.engines[node.ID].Ingest.Connect(hello, &connection{publisher: p, node: node}) })
			})
		}
		c.RunFor(c.DrawDuration(5 * time.Second))
		var readers []*reader
		for _, node := range running {
			readers = append(readers, c.startReader(node.ID, 0, false), c.startReader(node.ID, 0, true))
		}
		startedAt := c.Now()
		for _, r := range readers {
			c.waitUntilStopped(r)
			require.True(t, protocol.GetCode(r.err).IsRetryable(), "%v", r.err)
			require.GreaterOrEqual(t, r.offset, open.Start, "%v", r.err)
			t.Logf("first chunk after %v", r.receiveTimes[0]-startedAt)
		}
	})
}
