package loadmodel

import (
	"time"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/eventqueue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

const (
	// frameBytes is the size of any frame without a payload.
	frameBytes = 100
	// windowSocketCount opens the window as far as a client's pool of sockets does.
	windowSocketCount = 16
)

// socket is a client's connection to one boot of one node.
type socket struct {
	node     *world.Node
	engine   *engine.Engine
	latency  time.Duration
	up, down *world.Connection
	isOpen   bool
	// isClosed is the client's view.
	isClosed bool
	// onClose runs on the node.
	onClose func()
}

// dial calls onOpen after the round trips of TCP, TLS and the upgrade, unless the node is silent.
func (c *Cluster) dial(home, node *world.Node, onOpen func(*socket)) *socket {
	latency := c.getLatency(home, node) + c.config.AccessRoundTrip/2
	s := &socket{
		node: node, engine: c.engines[node], latency: latency, onClose: func() {},
		up: c.NewConnection(nil, node, latency, windowSocketCount), down: c.NewConnection(node, nil, latency, 1),
	}
	c.AfterFunc(2*latency, func() {
		s.sendUp(frameBytes, func() {
			node.AcceptHandshake(func() bool { return s.isClosed }, func() {
				s.sendDown(func() {
					s.isOpen = true
					onOpen(s)
				})
			})
		})
	})
	return s
}

// sendUp runs handle on the node.
func (s *socket) sendUp(byteCount int, handle func()) {
	s.sendUpWithPriority(eventqueue.PriorityInProgress, byteCount, handle)
}

// sendRequest runs handle, which starts an operation, on the node.
func (s *socket) sendRequest(handle func()) {
	s.sendUpWithPriority(eventqueue.PriorityNew, frameBytes, handle)
}

func (s *socket) sendUpWithPriority(priority eventqueue.Priority, byteCount int, handle func()) {
	s.up.SendWithPriority(priority, byteCount, func() {
		if s.engine.Env == s.node.Env {
			handle()
		}
	})
}

// sendDown runs handle on the client.
func (s *socket) sendDown(handle func()) {
	s.down.Send(frameBytes, func() {
		if !s.isClosed {
			handle()
		}
	})
}

// close does nothing to a nil socket.
func (s *socket) close() {
	if s != nil && !s.isClosed {
		s.isClosed = true
		s.up.Close()
		s.sendUp(frameBytes, func() { s.onClose() })
	}
}
