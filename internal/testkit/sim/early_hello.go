package sim

import (
	"time"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/testkit/sim/oracle"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const (
	// EarlyHelloSeedBit is set in the seeds whose publishers send early Hellos.
	EarlyHelloSeedBit = 1 << 49
	// earlyHelloProbability applies to each tick of such a publisher during the fault phase.
	earlyHelloProbability = 0.15
	// maxAttachDelay exceeds the time for which an early takeover waits.
	maxAttachDelay = 1200 * time.Millisecond
)

// idleConnection is an encoder's connection to one boot of a standby, before its Hello.
type idleConnection struct {
	encoder *encoder
	node    *world.Node
	engine  *engine.Engine
	// The following fields belong to the node.
	early *ingest.EarlyTakeover
	// nextClaim is that of the attempt after the early Hello.
	nextClaim oracle.Claim
	// nextHello is the oracle's view at takeoverAt, the start of the early takeover, or nil before that.
	nextHello  *oracle.Hello
	takeoverAt time.Duration
}

func (e *encoder) openIdleConnection(node *world.Node) *idleConnection {
	opened := &idleConnection{encoder: e, node: node, engine: e.cluster.GetEngine(node)}
	if opened.engine != nil {
		opened.early = opened.engine.Ingest.NewEarlyTakeover()
	}
	return opened
}

// createEarlyHello takes the next attempt number, and returns the function with which the node receives that Hello.
func (c *idleConnection) createEarlyHello() (receive func()) {
	e := c.encoder
	e.attempt++
	hello := ingest.Hello{Stream: e.stream.Name, State: e.state, Attempt: e.attempt, AckedOffset: e.acked, IsIdle: e.isIdle(), ClockMilliseconds: e.readClock()}
	hello.Attributes.KeyGeneration = e.keyGeneration
	if e.state.Segment != nil {
		hello.WatchedOwner = e.state.Segment.Owner
	}
	nextClaim := oracle.Claim{Session: e.state.Session, FirstTokenEpoch: e.firstTokenEpoch, Attempt: e.attempt + 1, KeyGeneration: e.keyGeneration}
	return func() {
		e.cluster.Tracef("%s encoder: stream %s attempt=%d early Hello %d", c.node.ID, hello.Stream, hello.Attempt, hello.AckedOffset)
		if c.nextHello == nil {
			c.nextClaim = nextClaim
		}
		c.early.SetHello(hello)
	}
}

// handleOwnerState runs on the node.
func (c *idleConnection) handleOwnerState(state protocol.OwnerState, isUnusual bool) protocol.Notice {
	notice := c.early.HandleOwnerState(state, isUnusual)
	if notice.IsTakingOver && c.nextHello == nil {
		c.nextHello, c.takeoverAt = c.encoder.stream.ObserveHello(c.nextClaim), c.encoder.cluster.Now()
	}
	return notice
}

// sendConfirmedHello sends an early Hello to a node that has lost the owner, or wrongly thinks so.
func (c *idleConnection) sendConfirmedHello(latency time.Duration) {
	receive, cluster := c.createEarlyHello(), c.encoder.cluster
	cluster.AfterFunc(latency, func() {
		if c.isOpen() {
			c.node.Run(func() {
				receive()
				c.handleOwnerState(protocol.OwnerSilent, true)
			})
		}
	})
}

func (c *idleConnection) isOpen() bool {
	return c.node.IsRunning() && c.encoder.cluster.GetEngine(c.node) == c.engine
}

// mayAttach reports whether a Hello with claim, which arrives now on this connection, may get the result of the early takeover.
// Only such a Resume may omit what has happened since takeoverAt.
func (c *idleConnection) mayAttach(claim oracle.Claim) bool {
	return c.nextHello != nil && claim == c.nextClaim && c.encoder.cluster.Now() <= c.takeoverAt+maxAttachDelay
}

// drawEarlyHello may send one to any node, whatever the state of the owner. The publisher keeps its connection
// for a while, and then mostly moves to that node.
func (p *publisher) drawEarlyHello() {
	s := p.simulation
	if s.config.Seed&EarlyHelloSeedBit == 0 || s.Now() >= s.scenario.faultPhaseDuration || !p.hasResumed || !s.DrawBool(earlyHelloProbability) {
		return
	}
	standby, latency := p.openIdleConnection(s.drawClientNode()), s.DrawDuration(s.scenario.maxAccessLatency)
	standby.sendConfirmedHello(latency)
	s.AfterFunc(s.DrawDuration(drawElement(s.Random, maxAttachDelay/10, maxAttachDelay/3, maxAttachDelay)), func() {
		if p.isStopped || s.DrawBool(0.2) {
			return
		}
		if p.connection != nil {
			p.connection.close()
		}
		p.progressAt = s.Now()
		p.connection = p.connect(standby.node, connectionOptions{latency: latency, sendsEarlyData: s.DrawBool(0.5), onReply: p.handleReply, standby: standby})
	})
}

// sendEarlyHello makes the next command "connect" to the same node use its connection.
func (s *scriptStep) sendEarlyHello() {
	sender := s.encoders[s.takeOption("encoder", "")]
	sender.keyGeneration = s.takeKeyGeneration()
	standby := sender.openIdleConnection(s.getFirstNode())
	s.idleConnections[standby.node] = standby
	standby.sendConfirmedHello(0)
}
