package read_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestLookupByTimeSurvivesAConcurrentTrim(t *testing.T) {
	c := startCluster(t, 1)
	segments := c.recordStream(60)
	start := segments[len(segments)-1].Start

	// The lookup has its snapshot, and lists the older segments only after the trim.
	c.Network.Filter = func(packet world.Packet) world.Action {
		if packet.From.Node == "e/1" && fmt.Sprintf("%T", packet.Message) == "*lease.listRequest" {
			return world.Hold
		}
		return world.Deliver
	}
	position, err := awaitResult(c, "e/1", func(e *engine.Engine, done func(read.Position, error)) {
		e.Egress.FindStartTime(streamName, time.UnixMilli(1), done)
		e.Ingest.TrimStream(streamName, start, func(err error) {
			require.NoError(t, err)
			e.Lease.TrimDescriptors(streamName, start, func(err error) {
				require.NoError(t, err)
				c.Network.Filter = nil
				require.Positive(t, c.Network.Release(nil))
			})
		})
	})
	require.NoError(t, err)
	require.Equal(t, start, position.Offset)
}
