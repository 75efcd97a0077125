package sim

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// connectionOptions describe the link and the behavior of one connection.
type connectionOptions struct {
	latency        time.Duration
	sendsEarlyData bool
	isOptimistic   bool
	// onReply, if not nil, runs after each reply has been applied.
	onReply func()
	// onHello, if not nil, runs on the node once it has received a Hello with a resume token.
	onHello func(*connection)
	// editHello may be nil.
	editHello func(*ingest.Hello)
	// watchedOwner is as in ingest.Hello.
	watchedOwner topology.NodeID
}

// connection is an encoder's ordered byte stream to one boot of one node.
type connection struct {
	connectionOptions
	encoder *encoder
	node    *world.Node
	engine  *engine.Engine
	server  serverSide
	live    liveConnection

	// uplink holds the frames that the node has not received.
	uplink []func()
	// isStalled stops the uplink, and stalledCount is the number of frames that it has delayed.
	isStalled    bool
	stalledCount int

	// hasGap is set once the encoder has deliberately skipped a chunk.
	hasGap bool

	// The following fields are the encoder's view. It ignores replies once isAbandoned is set.
	isAbandoned                             bool
	maySend, hasSentEnd, isResumed, isEnded bool
	epoch                                   protocol.Epoch
	resumeOffset, sent, acked               protocol.Offset
	err                                     error
}

// connect opens a connection, and sends a Hello as soon as the session has a token.
func (e *encoder) connect(node *world.Node, options connectionOptions) *connection {
	c := &connection{connectionOptions: options, encoder: e, node: node, engine: e.cluster.GetEngine(node)}
	c.server.connection = c
	if e.state.Session == 0 {
		c.sendFrame(c.server.handleTokenRequest)
	} else {
		c.sendHello()
	}
	return c
}

func (c *connection) sendHello() {
	e := c.encoder
	e.attempt++
	hello := ingest.Hello{Stream: e.stream.Name, State: e.state, Attempt: e.attempt, AckedOffset: e.acked, WatchedOwner: c.watchedOwner, IsIdle: e.isIdle()}
	c.server.claim = oracle.Claim{Session: e.state.Session, FirstTokenEpoch: e.firstTokenEpoch, Attempt: e.attempt, KeyGeneration: e.keyGeneration}
	hello.Attributes.KeyGeneration, hello.ClockMilliseconds = e.keyGeneration, e.readClock()
	if e.planner != nil {
		hello.IsLiveFirst = true
		e.planner.StartAttempt(e.readWriteClock(), e.attempt)
	}
	if c.editHello != nil {
		c.editHello(&hello)
	}
	c.sendFrame(func() { c.server.handleHello(hello) })
	c.sent, c.maySend = e.acked, c.sendsEarlyData && e.hasResumed
	c.flush()
}

// receiveChunk pools the payload as a node does, except in a backlog, whose large payloads share their memory.
func receiveChunk(chunk protocol.Chunk) protocol.Chunk {
	if len(chunk.Payload) > 16<<10 {
		return chunk
	}
	return world.CopyToPool(chunk)
}

// flush sends the chunks and the end that this connection has not sent, if it may.
func (c *connection) flush() {
	e := c.encoder
	if !c.maySend || c.isAbandoned {
		return
	}
	if e.planner != nil {
		c.flushLiveFirst()
		return
	}
	for _, chunk := range e.listChunks(c.sent, e.produced) {
		chunk.Attempt = c.server.claim.Attempt
		c.sendFrame(func() {
			e.stream.ObserveArrival(chunk.ChunkHeader, c.engine.Ingest.GetTime())
			c.server.owner.Write(receiveChunk(chunk))
		})
	}
	c.sent = e.produced
	if e.isEndRequested && !c.hasSentEnd {
		c.hasSentEnd = true
		c.sendFrame(func() { c.server.owner.End() })
	}
}

// close abandons the connection. The node notices after the frames in flight.
func (c *connection) close() {
	c.isAbandoned = true
	c.sendFrame(c.server.handleDisconnect)
}

// resumeUplink ends a stall. The delayed frames arrive at once.
func (c *connection) resumeUplink() {
	c.isStalled = false
	for ; c.stalledCount > 0; c.stalledCount-- {
		c.deliverFrame()
	}
}

// discardUplink loses the frames in flight.
func (c *connection) discardUplink() {
	for index := range c.uplink {
		c.uplink[index] = func() {}
	}
}

// isBroken reports whether the boot that accepted the connection has crashed.
func (c *connection) isBroken() bool {
	return !c.node.IsRunning() || c.encoder.cluster.GetEngine(c.node) != c.engine
}

func (c *connection) sendFrame(handle func()) {
	c.uplink = append(c.uplink, handle)
	c.encoder.cluster.AfterFunc(c.latency, c.deliverFrame)
}

func (c *connection) deliverFrame() {
	if c.isStalled {
		c.stalledCount++
	} else if !c.isBroken() {
		c.node.Run(func() {
			handle := c.uplink[0]
			c.uplink = c.uplink[1:]
			handle()
		})
	}
}

func (c *connection) sendReply(apply func()) {
	c.encoder.cluster.AfterFunc(c.latency, func() {
		if c.isAbandoned {
			return
		}
		apply()
		if c.onReply != nil {
			c.onReply()
		}
	})
}

func (c *connection) handleToken(state ingest.ResumeState, err error) {
	c.err = err
	if err == nil {
		c.encoder.state, c.encoder.firstTokenEpoch, c.encoder.attempt = state, state.Epoch, 0
		c.sendHello()
	}
}

func (c *connection) handleResume(state ingest.ResumeState, offset protocol.Offset) {
	e := c.encoder
	if !e.hasResumed {
		e.hasResumed, e.produced = true, offset
	}
	c.isResumed, c.maySend, c.epoch, c.resumeOffset, c.sent = true, true, state.Epoch, offset, max(c.sent, offset)
	c.handleState(state)
	c.handleAck(offset)
	if e.planner != nil {
		e.planner.HandleResume(c.live.isGranted)
	}
	c.flush()
}

func (c *connection) handleState(state ingest.ResumeState) {
	if state.Epoch >= c.encoder.state.Epoch {
		c.encoder.state = state
	}
}

func (c *connection) handleAck(offset protocol.Offset) {
	c.acked, c.encoder.acked = offset, max(c.encoder.acked, offset)
}

func (c *connection) handleClose(err error) {
	c.isEnded, c.err, c.maySend = err == nil, err, false
	if protocol.GetCode(err) == protocol.CodeCopyFailed {
		c.encoder.planner.HandleCopyFailure(c.encoder.acked)
	}
	if !c.encoder.hasResumed {
		c.encoder.state = ingest.ResumeState{} // A new session that is refused asks for a new token.
	}
}

// serverSide is the node's end of a connection. It implements ingest.Encoder, and checks each
// reply as the node sends it, whether or not the encoder receives it.
type serverSide struct {
	connection *connection
	claim      oracle.Claim
	hello      *oracle.Hello
	owner      *ingest.Owner
	acked      protocol.Offset
	epoch      protocol.Epoch
	isClosed   bool
	// isDirect is set for an encoder whose node sends another Hello after lease_lost, and keeps the connection.
	isDirect bool
}

func (s *serverSide) handleTokenRequest() {
	c := s.connection
	hello := ingest.Hello{Stream: c.encoder.stream.Name, IsOptimistic: c.isOptimistic, Attributes: record.SessionAttributes{KeyGeneration: c.encoder.keyGeneration}}
	c.engine.Ingest.CreateSessionFor(hello, func(state ingest.ResumeState, _ record.Record, err error) {
		c.sendReply(func() { c.handleToken(state, err) })
	})
}

func (s *serverSide) handleHello(hello ingest.Hello) {
	s.traceFrame("Hello", hello.AckedOffset)
	s.hello, s.acked = s.connection.encoder.stream.ObserveHello(s.claim), hello.AckedOffset
	s.isDirect = hello.Attributes.ReconnectWindow > 0
	if s.isDirect {
		s.connection.engine.Ingest.DirectInputs.AddSession(s.claim.Session, s.connection.encoder.answerInputProbe)
	}
	if c := s.connection; hello.IsLiveFirst {
		c.live.session = c.engine.Ingest.ConnectLiveFirst(hello, s)
		s.owner = c.live.session.Owner
	} else {
		s.owner = c.engine.Ingest.Connect(hello, s)
	}
	if onHello := s.connection.onHello; onHello != nil {
		onHello(s.connection)
	}
}

func (s *serverSide) handleDisconnect() {
	if s.owner != nil {
		s.traceFrame("Disconnect", s.acked)
		s.isClosed = true
		s.connection.engine.Ingest.DirectInputs.RemoveSession(s.claim.Session)
		if session := s.connection.live.session; session != nil {
			session.DisconnectWithCause(nil)
		} else {
			s.owner.Disconnect()
		}
	}
}

func (s *serverSide) Resume(state ingest.ResumeState, committed protocol.Offset) {
	s.beginReply("Resume", committed)
	s.hello.CheckResume(state.Epoch, committed)
	s.epoch = state.Epoch
	s.checkAck(committed)
	s.connection.sendReply(func() { s.connection.handleResume(state, committed) })
}

func (s *serverSide) Ack(committed protocol.Offset) {
	s.beginReply("Ack", committed)
	if s.connection.live.isDivided { // It counts the bytes of the attempt.
		return
	}
	s.checkAck(committed)
	s.connection.sendReply(func() { s.connection.handleAck(committed) })
}

func (s *serverSide) UpdateState(state ingest.ResumeState) {
	s.beginReply("UpdateState", state.Epoch)
	if state.Epoch > s.epoch {
		s.epoch = state.Epoch
		s.hello.CheckNewEpoch(state.Epoch, s.acked)
	}
	s.connection.sendReply(func() { s.connection.handleState(state) })
}

func (s *serverSide) Close(err error) {
	s.beginReply("Close", err)
	s.isClosed = true
	if err == nil {
		s.hello.CheckEnd(s.connection.encoder.produced)
		s.hello.CheckEnd(s.acked) // Ended carries this offset.
	} else if !s.connection.hasGap || protocol.GetCode(err) != protocol.CodeOffsetGap {
		s.hello.CheckRefusal(err)
	}
	if protocol.GetCode(err) == protocol.CodeLeaseLost && !s.isDirect && s.connection.node.Env.HasMinRelease(topology.Release5) {
		s.hello.CheckLeaseLoss()
	}
	s.connection.sendReply(func() { s.connection.handleClose(err) })
}

func (s *serverSide) checkAck(offset protocol.Offset) {
	e := s.connection.encoder
	var covered []protocol.Chunk
	if e.hasResumed && e.state.Session == s.claim.Session {
		if offset < s.acked || offset > e.produced {
			oracle.Failf(oracle.Contiguity, "stream %q: offset %d was acked, expected %d to %d", e.stream.Name, offset, s.acked, e.produced)
		}
		covered = e.listChunks(s.acked, offset)
	}
	s.hello.CheckAck(offset, covered)
	s.acked = offset
}

func (s *serverSide) beginReply(frame string, detail any) {
	s.traceFrame(frame, detail)
	if s.isClosed {
		oracle.Failf(oracle.Resumption, "stream %q: attempt %d got %s after its connection closed", s.connection.encoder.stream.Name, s.claim.Attempt, frame)
	}
}

func (s *serverSide) traceFrame(frame string, detail any) {
	if e := s.connection.encoder; e.cluster.config.Trace != nil {
		e.cluster.Tracef("%s encoder: stream %s session=%04x attempt=%d %s %v", s.connection.node.ID, e.stream.Name, uint16(s.claim.Session), s.claim.Attempt, frame, detail)
	}
}
