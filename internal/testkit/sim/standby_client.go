package sim

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/core/handoff"
	"github.com/covey-live/baton/internal/core/standby"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// handshakeRoundTrips are those of TCP, TLS and the upgrade.
const handshakeRoundTrips = 3

// standbyClient is a publisher that moves only when a handoff.Detector says so, or its connection
// ends. In its frames, a node's URL is the node's ID.
type standbyClient struct {
	encoder
	run        *singleFaultRun
	home       *world.Node
	connection *connection
	moveCount  int
	// avoidedRegion is that of the last node that lacked a quorum, as in package client.
	avoidedRegion string
	// onAck runs after each reply.
	onAck func()

	// The rest belongs to connection.
	detector   *handoff.Detector
	receivedAt time.Duration
	timer      env.Timer
	standby    *standbyLink
	// dialCount identifies the latest round of dials, and dialed is its winner.
	dialCount int
	dialed    *world.Node
}

// standbyLink is an idle connection. watch belongs to the node.
type standbyLink struct {
	node   *world.Node
	isOpen bool
	watch  *standby.Watch
}

// exchange runs handle on node after one access latency. reply runs its argument after another.
func (c *standbyClient) exchange(node *world.Node, handle func(e *engine.Engine, reply func(func()))) {
	deliver := func(receive func()) {
		c.run.AfterFunc(c.run.getAccessLatency(c.home, node), func() {
			if !c.run.isCutFromClients[node] {
				receive()
			}
		})
	}
	deliver(func() { c.run.runOnEngine(node, func(e *engine.Engine) { handle(e, deliver) }) })
}

// dialNode calls done once a handshake with node is complete.
func (c *standbyClient) dialNode(node *world.Node, done func()) {
	c.run.AfterFunc(2*(handshakeRoundTrips-1)*c.run.getAccessLatency(c.home, node), func() {
		c.exchange(node, func(_ *engine.Engine, reply func(func())) { reply(done) })
	})
}

// dialOtherNodes calls done for the first that answers, unless dialCount has changed.
func (c *standbyClient) dialOtherNodes(done func()) {
	c.dialCount++
	dialCount := c.dialCount
	for _, node := range c.run.selectNodes(func(node *world.Node) bool { return node != c.connection.node && node.Region != c.avoidedRegion }) {
		c.dialNode(node, func() {
			if c.dialCount == dialCount {
				c.dialCount++
				c.dialed = node
				done()
			}
		})
	}
}

func (c *standbyClient) moveTo(node *world.Node) {
	options := connectionOptions{latency: c.run.getAccessLatency(c.home, node), sendsEarlyData: true, isOptimistic: true, onReply: c.handleReply}
	if c.connection != nil {
		c.moveCount++
		c.connection.close()
	}
	if c.standby != nil && c.standby.node == node {
		options.watchedOwner = c.connection.node.ID
	}
	options.onHello = c.serveSession
	c.closeStandby()
	c.dialCount++
	c.detector, c.receivedAt = handoff.NewDetector(c.run.Now(), 2*options.latency), c.run.Now()
	c.connection = c.connect(node, options)
	c.applyDecisions()
}

// serveSession is the node's side of a connection: advice and heartbeats.
func (c *standbyClient) serveSession(current *connection) {
	session := current.engine.Standby.OpenSession(current.server.owner, func(advice standby.Advice) {
		current.sendReply(func() { c.handleAdvice(advice) })
	})
	var sendHeartbeat func()
	sendHeartbeat = func() {
		if current.server.isClosed {
			session.Close()
			return
		}
		current.sendReply(func() {})
		current.engine.Env.AfterFunc(2*protocol.OwnerHeartbeatInterval, sendHeartbeat)
	}
	sendHeartbeat()
}

func (c *standbyClient) handleReply() {
	c.receivedAt = c.run.Now()
	c.onAck()
	if c.connection.err != nil {
		c.handleConnectionLoss()
		return
	}
	c.applyDecisions()
}

func (c *standbyClient) handleConnectionLoss() {
	c.connection.isAbandoned = true
	if protocol.GetCode(c.connection.err) == protocol.CodeNoQuorum {
		c.avoidedRegion = c.connection.node.Region
	}
	if c.detector.IsStandbyReady() {
		c.moveTo(c.standby.node)
		return
	}
	c.dialOtherNodes(func() { c.moveTo(c.dialed) })
}

func (c *standbyClient) handleAdvice(advice standby.Advice) {
	c.detector.HandleAdvice(protocol.Advice{Standby: string(advice.Standby), IsStalled: advice.IsStalled})
	if advice.Standby != "" && (c.standby == nil || c.standby.node.ID != advice.Standby) {
		c.openStandby(advice.Standby)
	}
	if current := c.connection; advice.MoveTo != "" {
		c.dialNode(c.run.GetNode(advice.MoveTo), func() {
			if c.connection == current {
				c.moveTo(c.run.GetNode(advice.MoveTo))
			}
		})
	}
}

func (c *standbyClient) openStandby(node topology.NodeID) {
	c.closeStandby()
	link := &standbyLink{node: c.run.GetNode(node)}
	c.standby = link
	c.dialNode(link.node, func() {
		link.isOpen = true
		c.sendWatch()
	})
}

func (c *standbyClient) closeStandby() {
	if link := c.standby; link != nil {
		c.standby = nil
		c.detector.HandleStandbyLoss()
		c.exchange(link.node, func(*engine.Engine, func(func())) {
			if link.watch != nil {
				link.watch.Close()
			}
		})
	}
}

func (c *standbyClient) sendWatch() {
	link, owner, sequence := c.standby, c.connection.node.ID, c.detector.GetSequence()
	if link == nil || !link.isOpen {
		return
	}
	c.exchange(link.node, func(e *engine.Engine, reply func(func())) {
		sendNotice := func(state protocol.OwnerState) {
			reply(func() {
				if c.standby == link {
					c.detector.HandleNotice(c.run.Now(), protocol.Notice{Owner: state, Sequence: sequence})
					c.applyDecisions()
				}
			})
		}
		if link.watch != nil {
			link.watch.Close()
		}
		var err error
		link.watch, err = e.Standby.WatchOwner(owner, sendNotice)
		if err != nil {
			panic(err)
		}
		sendNotice(link.watch.GetState())
	})
}

func (c *standbyClient) applyDecisions() {
	if c.timer != nil {
		c.timer.Stop()
	}
	for !c.connection.isAbandoned || c.run.isCutFromClients[c.connection.node] {
		action := c.detector.Decide(c.run.Now(), c.receivedAt)
		if action != handoff.Wait {
			c.run.Tracef("%s encoder: stream %s takes action=%d", c.connection.node.ID, c.stream.Name, action)
		}
		switch action {
		case handoff.Wait:
			c.timer = c.run.AfterFunc(c.detector.GetDeadline()-c.run.Now(), c.applyDecisions)
			return
		case handoff.Probe:
			c.sendWatch()
		case handoff.ReconnectStandby:
			c.openStandby(c.standby.node.ID)
		case handoff.StartDialing:
			c.dialOtherNodes(func() {
				c.detector.HandleDialed(c.run.Now(), c.run.Now())
				c.applyDecisions()
			})
		case handoff.StopDialing:
			c.dialCount++
		case handoff.MoveToStandby:
			c.moveTo(c.standby.node)
			return
		case handoff.MoveToDialed:
			c.moveTo(c.dialed)
			return
		}
	}
}
