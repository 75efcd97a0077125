package sim

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

const (
	// slowTailDuration covers a takeover, and the stalls of the replicas, before which the owner writes no second page.
	slowTailDuration = 4 * time.Second
	slowTailBytes    = 4 * segment.TailPageBytes
	tailPollInterval = 10 * time.Millisecond
)

// slowTail is a sequence of delays that interrupts the copy of a tail (S4) between two pages:
//
//  1. An encoder sends several pages, which reach only the owner's replica.
//  2. A takeover gets the owner's fence reply before that of another replica, and starts the copy.
//  3. That other reply arrives, and the owner's later pages are late.
type slowTail struct {
	*injector
	stream             *streamWorkload
	owner, lateReplica topology.NodeID
	// promptPageCount pages are still to be delivered without a delay.
	promptPageCount int
	isCopying       bool
}

func (f *injector) delayTail(*world.Node) {
	stream := f.drawStream()
	chosen := stream.GetRecord()
	publisherIndex := slices.IndexFunc(stream.listPublishers(), func(p *publisher) bool {
		return p.connection != nil && p.connection.epoch == chosen.Revision.Epoch && !p.connection.isBroken() && !p.isEndRequested
	})
	if f.activeSlowTail != nil || chosen.Open == nil || publisherIndex < 0 {
		return
	}
	t := &slowTail{injector: f, stream: stream, owner: chosen.Owner, promptPageCount: drawElement(f.Random, 0, 1, 1, 1)}
	f.activeSlowTail = t
	f.scheduleReversalAfter(slowTailDuration, func() {
		f.activeSlowTail = nil
		f.Network.Release(func(packet world.Packet) bool { return packet.From.Node == t.owner || t.isLateReply(packet) })
	})
	p := stream.publishers[publisherIndex]
	for p.produced-p.acked < slowTailBytes {
		p.produceLargeChunk()
	}
	p.connection.flush()
	t.startTakeoverAtSecondPage()
}

func (t *slowTail) startTakeoverAtSecondPage() {
	chosen := t.stream.GetRecord()
	if t.activeSlowTail != t || chosen.Open == nil {
		return
	}
	chunks := t.GetNode(t.owner).Disk.ListChunks(record.SegmentKey{Stream: t.stream.Name, ID: chosen.Open.ID})
	if len(chunks) == 0 || chunks[len(chunks)-1].Offset < t.stream.GetAckedOffset()+segment.TailPageBytes {
		t.AfterFunc(tailPollInterval, t.startTakeoverAtSecondPage)
		return
	}
	others := slices.DeleteFunc(slices.Clone(chosen.Open.Replicas), func(replica record.Replica) bool { return replica.Node == t.owner })
	t.lateReplica = drawElement(t.Random, others...).Node
	drawElement(t.Random, t.addPublisher, t.resetConnections)(t.stream)
}

func (t *slowTail) isLateReply(packet world.Packet) bool {
	_, isFenceReply := packet.Message.(*segment.FenceReply)
	return isFenceReply && packet.From.Node == t.lateReplica
}

func (t *slowTail) shouldHoldPacket(packet world.Packet) bool {
	switch message := packet.Message.(type) {
	case *segment.Append:
		return message.Key.Stream == t.stream.Name && packet.From.Node == t.owner
	case *segment.ReadTail:
		if message.Key.Stream == t.stream.Name && !t.isCopying {
			t.isCopying = true
			t.Network.Release(t.isLateReply)
		}
	case *segment.ReadTailReply:
		if t.isCopying && packet.From.Node == t.owner {
			t.promptPageCount--
			if t.promptPageCount == -1 {
				t.oracle.Counters["delayed_tail_pages"]++
			}
			return t.promptPageCount < 0
		}
	}
	return !t.isCopying && t.isLateReply(packet)
}
