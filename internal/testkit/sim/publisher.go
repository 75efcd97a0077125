package sim

import (
	"time"

	"github.com/covey-live/baton/internal/core/livefirst"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// maxUnackedChunks stands for the encoder's buffer. At the limit it produces nothing.
const maxUnackedChunks = 24

// publisher drives an encoder as the client library does: it produces chunks on a schedule, and
// reconnects after an error or a timeout.
type publisher struct {
	encoder
	simulation *simulation
	workload   *streamWorkload
	// connection is nil between a failure and the next attempt.
	connection *connection
	progressAt time.Duration
	isStopped  bool
	// backlogBytes remain to be produced as large chunks.
	backlogBytes int
	// tailCopyTime extends the timeout until tailEnd is acked. Promise 5 excludes that time.
	tailEnd      protocol.Offset
	tailCopyTime time.Duration
}

func (s *simulation) startPublisher(stream *streamWorkload) {
	p := &publisher{encoder: encoder{cluster: s.Cluster, stream: stream.Stream, keyGeneration: stream.GetKeyGeneration()}, simulation: s, workload: stream}
	if s.scenario.isLiveFirst && s.DrawBool(0.8) {
		p.planner = livefirst.NewPlanner(false)
	}
	stream.publishers = append(stream.publishers, p)
	p.handleTick()
}

func (p *publisher) handleTick() {
	s := p.simulation
	if p.isStopped {
		return
	}
	if p.connection != nil && p.connection.isResumed && p.acked == p.produced && !p.isEndRequested {
		p.progressAt = s.Now()
	}
	if p.isInputPaused() && p.connection != nil {
		p.connection.stopInput()
	} else if p.hasResumed && !p.isInputPaused() && !p.isEndRequested && len(p.listChunks(p.acked, p.produced)) < p.getBufferChunkCount() {
		for range 1 + s.Random.IntN(s.scenario.maxBurstChunks) {
			p.produceChunk(s.Random.IntN(s.scenario.maxChunkBytes))
		}
	}
	switch {
	case p.isOffline():
		p.progressAt = s.Now()
	case p.connection == nil:
		p.reconnect()
	case s.config.HasLinkEvents && p.connection.isBroken():
		p.abandonConnection("the connection was reset")
	case s.Now()-p.progressAt > p.getTimeout():
		p.abandonConnection("no reply before the timeout")
	default:
		p.connection.flush()
	}
	s.AfterFunc(s.DrawDuration(2*s.scenario.chunkInterval), p.handleTick)
}

func (p *publisher) getBufferChunkCount() int {
	if p.planner != nil {
		return maxLiveUnackedChunks
	}
	return maxUnackedChunks
}

func (p *publisher) getTimeout() time.Duration {
	if p.acked < p.tailEnd {
		return maxResumeTime + p.tailCopyTime
	}
	return maxResumeTime
}

// reconnect opens a connection to a random node. The caller disposes of the previous one.
func (p *publisher) reconnect() { p.connectTo(p.simulation.drawClientNode()) }

func (p *publisher) connectTo(node *world.Node) {
	s := p.simulation
	p.progressAt = s.Now()
	p.connection = p.connect(node, connectionOptions{
		latency:        s.DrawDuration(s.scenario.maxAccessLatency),
		sendsEarlyData: s.DrawBool(s.scenario.earlyDataProbability),
		isOptimistic:   s.DrawBool(0.5),
		onReply:        p.handleReply,
	})
}

func (p *publisher) handleReply() {
	p.progressAt = p.simulation.Now()
	err := p.connection.err
	switch {
	case p.connection.isEnded:
		p.isStopped = true
	case err != nil:
		// An encoder that missed a final refusal, or was restarted, sends another Hello.
		p.isStopped = p.hasResumed && !protocol.GetCode(err).IsRetryable() && !p.simulation.DrawBool(p.simulation.finalRetryProbability)
		if protocol.GetCode(err) == protocol.CodeTokenRevoked && !p.hasResumed {
			p.keyGeneration = 0 // The user replaces the key with a token.
		}
		if p.isStopped && p.simulation.hasDirectInput() {
			p.workload.remainderWriters = append(p.workload.remainderWriters, p.startRemainder(p.connection.node))
		}
		p.abandonConnection(err.Error())
	case p.backlogBytes > 0:
		p.produceBacklog()
		p.connection.flush()
	}
}

func (p *publisher) abandonConnection(cause string) {
	p.simulation.reportDisruption(p.stream, p.connection.node, cause)
	p.connection.close()
	p.connection = nil
}
