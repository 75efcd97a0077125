package read_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// readBurst is a set of reads that start together, and are repeated until they succeed.
type readBurst struct {
	*cluster
	pendingCount int
}

func (b *readBurst) startRead(node topology.NodeID, stream string, from, end protocol.Offset) {
	b.pendingCount++
	b.GetNode(node).Run(func() {
		b.engines[node].Egress.ReadPart(stream, from, end, func(_ []protocol.Chunk, err error) {
			if b.pendingCount--; err != nil {
				b.startRead(node, stream, from, end)
			}
		})
	})
}

func (b *readBurst) measureDuration() time.Duration {
	startedAt := b.Now()
	b.RunUntil(time.Minute, func() bool { return b.pendingCount == 0 })
	b.t.Logf("duration=%v, pending_count=%d, hedge_count=%d", b.Now()-startedAt, b.pendingCount, b.ListCounters()["baton_read_hedges_total"])
	return b.Now() - startedAt
}

func TestBusyNodesThatRelayForEachOtherDoNotDeadlock(t *testing.T) {
	const streamCount = 400
	c := startCluster(t, 4)
	var publishers []*publisher
	for index := range streamCount {
		p := c.startPublisher("a/1", fmt.Sprint("stream", index))
		p.endStream()
		publishers = append(publishers, p)
	}
	burst, nodes := readBurst{cluster: c}, c.listSiteNodes("e")
	for index, p := range publishers {
		burst.startRead(nodes[index%len(nodes)], p.stream, 0, p.acked)
	}
	require.Less(t, burst.measureDuration(), 2*time.Second)
}

func TestSaturatedLinkCarriesFewDuplicateReplies(t *testing.T) {
	const partBytes, partCount = 1000 * chunkBytes, 150
	const byteTransferTime = 80 * time.Nanosecond // 100 Mbit/s
	c := startCluster(t, 1)
	p := c.startPublisher("a/1", streamName)
	payload := make([]byte, partBytes/20)
	for current := p.connection; p.acked < partCount*partBytes; p.stopGenerating() {
		for range 20 {
			chunk := protocol.NewChunk(current.nextOffset, payload)
			current.nextOffset = chunk.End()
			current.node.Run(func() { current.owner.Write(chunk) })
		}
	}
	p.endStream()
	var idleAt time.Duration
	c.Network.Filter = func(packet world.Packet) world.Action {
		message, hasPayload := packet.Message.(env.PayloadMessage)
		if !hasPayload || packet.To != "e/1" {
			return world.Deliver
		}
		idleAt = max(idleAt, c.Now()) + time.Duration(message.CountPayloadBytes())*byteTransferTime
		c.AfterFunc(idleAt-c.Now(), func() { c.Network.Release(func(held world.Packet) bool { return held == packet }) })
		return world.Hold
	}
	burst := readBurst{cluster: c}
	for index := range protocol.Offset(partCount) {
		burst.startRead("e/1", streamName, index*partBytes, (index+1)*partBytes)
	}
	require.InEpsilon(t, partCount*partBytes*byteTransferTime, burst.measureDuration(), 0.5)
}
