// Package publish connects encoders to the ingest state machines, whatever their transport. It adds
// what real time requires: backpressure, memory limits, heartbeats and drain. Everything in it
// is safe for concurrent use, outside events.
//
// Invariants:
//   - A connection's unacked bytes exceed its window by at most one chunk (window.go).
//   - A chunk is allocated only within its session's allowance or the node's budget (buffer.go).
//   - No event waits for an encoder: observers run outside events (notifier.go).
//   - Service.mutex guards the service and all its connections. An event may take it, so its
//     holder never starts an event.
package publish

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/internal/serverkit/budget"
	"github.com/covey-live/baton/protocol"
)

const (
	// tickInterval batches the heartbeats of all connections.
	tickInterval   = protocol.OwnerHeartbeatInterval
	heartbeatTicks = tick(protocol.NodeHeartbeatInterval / tickInterval)
)

// tick counts tickIntervals. It stands still while the node has no connection or is paused.
type tick int64

var errDraining = protocol.Errorf(protocol.CodeDraining, "the node is draining")

// Config holds the dependencies of a Service.
type Config struct {
	Loop   *host.Loop
	Engine *engine.Engine
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// streamOwner is the part of *ingest.Owner that a connection uses.
type streamOwner interface {
	Write(chunk protocol.Chunk)
	End()
	ApplyReport(report *protocol.Report)
	RecordInput()
	DisconnectWithCause(cause error)
}

// Service holds the encoder connections of one node.
type Service struct {
	loop         *host.Loop
	engine       *engine.Engine
	connectOwner func(ingest.Hello, ingest.LiveEncoder) streamOwner
	metrics      metrics
	alternatives atomic.Pointer[alternativeCache]
	node         atomic.Pointer[topology.Node]
	workers      sync.WaitGroup
	bufferBudget *budget.Budget

	mutex       sync.Mutex
	connections map[*Connection]struct{}
	sockets     map[string]*streamSockets
	now         tick
	isTicking   bool
	isClosed    bool
	// drainContext ends at Drain, and CancelDrain replaces it.
	drainContext context.Context
	startDrain   context.CancelCauseFunc
	unackedBytes int
	notifier     notifier
	// unfilledBuffers holds the buffers whose bytes are still arriving.
	unfilledBuffers map[*Buffer]struct{}
}

// New returns a service without connections. The caller must call Close.
func New(config Config) *Service {
	s := &Service{
		loop: config.Loop, engine: config.Engine, metrics: newMetrics(config.Registerer),
		connectOwner: func(hello ingest.Hello, encoder ingest.LiveEncoder) streamOwner {
			if hello.RemainderEpoch != 0 {
				return config.Engine.Ingest.ConnectRemainder(hello, encoder)
			}
			if hello.IsLiveFirst {
				return config.Engine.Ingest.ConnectLiveFirst(hello, encoder)
			}
			return config.Engine.Ingest.Connect(hello, encoder)
		},
		connections:     map[*Connection]struct{}{},
		sockets:         map[string]*streamSockets{},
		bufferBudget:    budget.New("frame buffers", maxBufferBytes),
		unfilledBuffers: map[*Buffer]struct{}{},
	}
	s.drainContext, s.startDrain = context.WithCancelCause(context.Background())
	return s
}

// Open returns a connection that owns no stream yet. The caller must call its Close.
//
// observe, if not nil, gets the latest status after each change, and at least once per
// protocol.NodeHeartbeatInterval. Calls never overlap, and the last has IsClosed set. It may
// write to a socket that has a deadline.
func (s *Service) Open(observe func(Status)) *Connection {
	c := &Connection{service: s, observe: observe, done: make(chan struct{}), rateLimiter: newRateLimiter()}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.changed.L = &s.mutex
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.notifiedAt = s.now
	s.connections[c] = struct{}{}
	if !s.isTicking && (!s.isClosed || observe != nil) { // A detached direct session may retry while Close waits for the workers.
		s.isTicking = true
		s.workers.Go(s.runTicks)
	}
	return c
}

// Drain refuses every later session and asks the connected encoders to move. It closes the
// connections that remain when ctx ends. One without an observer has an encoder that cannot resend:
// it stays open, and its session can resume, so that it commits what it has received. See AfterDrain.
func (s *Service) Drain(ctx context.Context) {
	for _, c := range s.startDraining() {
		if c.observe == nil {
			continue
		}
		select {
		case <-c.done:
		case <-ctx.Done():
			c.Close(errDraining)
		}
	}
}

// CancelDrain admits sessions again.
func (s *Service) CancelDrain() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.drainContext.Err() != nil && !s.isClosed {
		s.drainContext, s.startDrain = context.WithCancelCause(context.Background())
	}
}

// AfterDrain calls disconnect on its own goroutine once a drain has started, unless stop was called.
func (s *Service) AfterDrain(disconnect func(cause error)) (stop func() bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return context.AfterFunc(s.drainContext, func() { disconnect(errDraining) })
}

// Close closes every connection, and waits for the last observer calls.
func (s *Service) Close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.CloseConnections()
	s.workers.Wait()
}

// CloseConnections ends a drain. A direct session then moves the input that it has not committed to its spool.
func (s *Service) CloseConnections() {
	for _, c := range s.startDraining() {
		c.Close(errDraining)
	}
}

func (s *Service) startDraining() (connections []*Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startDrain(errDraining)
	for c := range s.connections {
		c.status.IsDraining = true
		s.scheduleNotification(c)
		connections = append(connections, c)
	}
	return connections
}

func (s *Service) runTicks() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for range ticker.C {
		needsTick := s.handleTick()
		if !needsTick {
			return
		}
	}
}

// handleTick reports whether a further tick is needed.
func (s *Service) handleTick() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.now++
	s.startNotifications()
	s.preemptSlowSenders()
	for c := range s.connections {
		if c.isHeartbeatDue() {
			s.scheduleNotification(c)
		}
	}
	s.metrics.unackedBytes.Set(float64(s.unackedBytes))
	s.isTicking = len(s.connections) > 0
	return s.isTicking
}

// checkAdmission applies the limits that the state machines do not know.
func (s *Service) checkAdmission(isResuming, cannotResend bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.isClosed, s.drainContext.Err() != nil && (!isResuming || !cannotResend):
		return errDraining
	case !isResuming && s.unackedBytes >= maxNodeBytes:
		return protocol.Errorf(protocol.CodeOverloaded, "the node holds %d unacked bytes, and its limit is %d", s.unackedBytes, maxNodeBytes)
	default:
		return nil
	}
}
