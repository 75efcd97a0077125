package read_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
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

func TestLateProbeRepliesCauseNoWriteBackOverALiveOwner(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, c *cluster) {
		p := c.startPublisher("a/1", streamName)
		c.RunFor(time.Second)
		p.connectTo("a/1")
		c.RunFor(time.Second)
		nodes := slices.Sorted(maps.Keys(c.engines))
		reader := nodes[slices.IndexFunc(nodes, func(node topology.NodeID) bool {
			return !slices.ContainsFunc(p.state.Segment.Replicas, func(replica record.Replica) bool { return replica.Node == node })
		})]
		// The reader's round trips grow to 800 ms, which exceeds the least timeout of a probe.
		for latency := 100 * time.Millisecond; latency <= 400*time.Millisecond; latency += 50 * time.Millisecond {
			for _, node := range nodes {
				if node != reader {
					c.Network.SetLatency(reader, node, latency)
				}
			}
			c.RunFor(2 * time.Second)
		}
		// A promise of the reader's own acceptor, in a bare majority, keeps L3 from confirming the record.
		c.Network.Filter = func(packet world.Packet) world.Action {
			if packet.From.Node == reader && packet.To != reader && fmt.Sprintf("%T", packet.Message) == "*lease.prepareRequest" {
				return world.Drop
			}
			return world.Deliver
		}
		c.engines[reader].Lease.Prepare(streamName, p.state.Epoch+1, lease.Claim{}, func(lease.Vote) {})
		c.RunFor(10 * time.Second)
		c.Network.Filter = func(packet world.Packet) world.Action {
			isOmitted := packet.To == p.state.Segment.Replicas[1].Node || packet.To == p.state.Segment.Replicas[2].Node
			if packet.From.Node == reader && isOmitted && fmt.Sprintf("%T", packet.Message) == "*lease.readRequest" {
				return world.Drop
			}
			return world.Deliver
		}
		chosen, err := awaitResult(c, reader, func(e *engine.Engine, done func(record.Record, error)) { e.Ingest.ResolveRecord(streamName, done) })
		require.NoError(t, err)
		require.Equal(t, p.state.Epoch, chosen.Revision.Epoch)
	})
}
