package read_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestWriteBackAtAMinorityIsNotChosen(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, c *cluster) {
		p := c.startPublisher("a/1", streamName)
		c.RunFor(time.Second)
		p.connectTo("a/1")
		replicas := p.state.Segment.Replicas
		c.GetNode(replicas[0].Node).Crash()
		c.GetNode(replicas[1].Node).Crash()
		survivor := c.engines[replicas[2].Node]
		c.Network.Filter = func(packet world.Packet) world.Action {
			if fmt.Sprintf("%T", packet.Message) == "*lease.acceptRequest" && packet.To != survivor.Env.Self {
				return world.Drop
			}
			return world.Deliver
		}
		c.RunFor(time.Second)
		const failedEpoch = 100
		survivor.Lease.Prepare(streamName, failedEpoch, lease.Claim{}, func(lease.Vote) {
			survivor.Ingest.ResolveRecord(streamName, func(_ record.Record, err error) { require.Error(t, err) })
		})
		writeBackCount := 0
		for range 100 {
			c.RunFor(50 * time.Millisecond)
			survivor.Lease.Read(streamName, func(snapshot lease.Snapshot, _ error) {
				if _, isChosen := ingest.FindChosenRecord(snapshot); snapshot.Record.Revision.Epoch > failedEpoch {
					require.False(t, isChosen, "revision=%v", snapshot.Record.Revision)
					writeBackCount++
				}
			})
		}
		require.Positive(t, writeBackCount)
	})
}
