package sim

import (
	"slices"
	"time"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/core/standby"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// pinnedStream has a publisher that follows no advice and never reconnects, so no takeover reveals its last chunks.
// On a cut lane it must get each ack, or a refusal, within maxResumeTime. Every node has a reader of it.
type pinnedStream struct {
	encoder
	run        *laneFaultRun
	connection *connection
	// waitingSince has the time of each chunk, and openedAt that of the connection.
	waitingSince []time.Duration
	openedAt     time.Duration
	readers      []*pinnedReader
}

// pinnedReader leaves its node for a healthy one after an error or an advice.
type pinnedReader struct {
	stream *pinnedStream
	node   *world.Node
	offset protocol.Offset
}

func (r *laneFaultRun) startPinnedStream(name string, node *world.Node) {
	s := &pinnedStream{encoder: encoder{cluster: r.Cluster, stream: r.oracle.GetStream(name)}, run: r, openedAt: r.Now()}
	s.connection = s.connect(node, connectionOptions{latency: accessLatency})
	s.handleTick()
}

func (s *pinnedStream) handleTick() {
	now, waitingSince := s.run.Now(), s.openedAt
	if s.hasResumed && s.connection.err == nil {
		s.produceChunk(drawElement(s.run.Random, 100, 12_000))
		s.connection.flush()
		s.waitingSince = append(s.waitingSince, now)
		waitingSince = s.waitingSince[len(s.listChunks(0, s.acked))]
	}
	if s.connection.err == nil && !s.run.fault.isSlow && now-waitingSince > maxResumeTime {
		oracle.Failf(oracle.Resumption, "stream %q has had neither an ack nor a refusal since %v", s.stream.Name, waitingSince)
	}
	if s.hasResumed && s.readers == nil {
		s.startReaders()
	}
	for _, reader := range s.readers {
		if acked := s.stream.GetAckedOffsetAt(now - maxReadLag); reader.offset < acked {
			oracle.Failf(oracle.CommittedReads, "stream %q: the reader on %s is at offset %d, but %d was acked %v ago", s.stream.Name, reader.node.ID, reader.offset, acked, maxReadLag)
		}
	}
	s.run.AfterFunc(liveChunkInterval, s.handleTick)
}

func (s *pinnedStream) startReaders() {
	for _, node := range s.run.Nodes {
		reader := &pinnedReader{stream: s, node: node}
		s.readers = append(s.readers, reader)
		s.run.runOnEngine(node, func(e *engine.Engine) {
			e.AdviseReader(s.stream.Name, func() protocol.Offset { return reader.offset }, func(advice standby.Advice) {
				if advice.MoveTo != "" && reader.node == node {
					reader.moveTo(s.run.GetNode(advice.MoveTo))
				}
			})
		})
		reader.sendRequest()
	}
}

func (r *pinnedReader) moveTo(node *world.Node) {
	r.node = node
	r.stream.run.AfterFunc(2*handshakeRoundTrips*accessLatency, r.sendRequest)
}

func (r *pinnedReader) sendRequest() {
	run, node := r.stream.run, r.node
	run.readChunks(node, r.stream.stream, r.offset, read.NoEnd, func(chunks []protocol.Chunk, err error) {
		switch {
		case r.node != node:
		case err != nil:
			r.moveTo(drawElement(run.Random, run.selectNodes(func(other *world.Node) bool { return other != node && !slices.Contains(run.failed, other) })...))
		default:
			if len(chunks) > 0 {
				r.offset = chunks[len(chunks)-1].End()
			}
			run.AfterFunc(time.Millisecond, r.sendRequest)
		}
	})
}
