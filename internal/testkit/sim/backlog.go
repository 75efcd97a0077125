package sim

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const (
	// maxBacklogBytes stays below the size at which a segment rolls.
	maxBacklogBytes = 124 << 20
	// backlogWindowBytes is the window of package publish, which one chunk may exceed.
	backlogWindowBytes = 2 << 20
	// backlogTimeout limits the time for which a backlog prolongs the fault phase.
	backlogTimeout = 30 * time.Second
	// minRecoveryBytesPerSecond extends each wait of a run that had a backlog. It is an eighth of the
	// lowest capacity, which three readers, a tail copy and repair may share.
	minRecoveryBytesPerSecond = 100 * megabit / 8
)

// listLargeChunks returns distinct chunks of 1 to 4 MiB. All runs share their payloads and
// checksums, so a large chunk costs a run no more than a small one.
var listLargeChunks = sync.OnceValue(func() (chunks []protocol.Chunk) {
	const chunkCount = 256
	buffer := make([]byte, protocol.MaxPayloadBytes+chunkCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(buffer) // It never fails.
	for index := range chunkCount {
		chunks = append(chunks, protocol.NewChunk(0, buffer[index:][:protocol.MaxPayloadBytes/(1+index%4)]))
	}
	return chunks
})

// produceBacklog produces large chunks as fast as they are acked, like an encoder that empties its spool.
func (p *publisher) produceBacklog() {
	for p.backlogBytes > 0 && p.hasResumed && !p.isEndRequested && p.produced-p.acked < backlogWindowBytes {
		p.backlogBytes -= p.produceLargeChunk()
	}
}

func (p *publisher) produceLargeChunk() (byteCount int) {
	s, chunks := p.simulation, listLargeChunks()
	chunk := chunks[s.largeChunkCount%len(chunks)]
	p.appendChunk(chunk)
	s.largeChunkCount++
	s.recoveryTimeout += time.Duration(len(chunk.Payload)) * time.Second / minRecoveryBytesPerSecond
	return len(chunk.Payload)
}

// runBacklog has an encoder send a backlog, often to a segment with two replicas. Its replicas then
// crash, and one loses its disk, which can leave all of the segment as the tail of a recovery (S4).
func (f *injector) runBacklog() {
	stream := f.drawStream()
	f.Tracef("phase: backlog of stream %s", stream.Name)
	fullNodes := f.selectNodes(func(node *world.Node) bool { return node.Site > "b" })
	if f.DrawBool(0.25) {
		fullNodes = nil
	}
	setFull := func(isFull bool) {
		for _, node := range fullNodes {
			node.Disk.IsFull = isFull
		}
	}
	setFull(true)
	f.RunFor(settlingTime)
	for _, p := range stream.listPublishers() {
		p.backlogBytes = drawElement(f.Random, maxBacklogBytes-protocol.MaxPayloadBytes, f.Random.IntN(maxBacklogBytes))
	}
	for deadline := f.Now() + backlogTimeout; f.Now() < deadline; f.RunFor(pollInterval) {
		if !slices.ContainsFunc(stream.listPublishers(), func(p *publisher) bool { return p.backlogBytes > 0 }) {
			break
		}
		if f.DrawBool(f.scenario.burstProbability / 16) {
			f.injectFault(f.drawTarget())
		}
	}
	for _, p := range stream.publishers {
		p.backlogBytes = 0
	}
	setFull(false)
	if open := stream.GetRecord().Open; open != nil {
		f.crashReplicas(open.Replicas)
	}
}

func (f *injector) crashReplicas(replicas []record.Replica) {
	f.wipeDisk(f.GetNode(drawElement(f.Random, replicas...).Node))
	for _, replica := range replicas {
		f.crashNodes(f.GetNode(replica.Node))
	}
}
