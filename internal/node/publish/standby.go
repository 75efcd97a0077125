package publish

import (
	"context"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/standby"
	"github.com/covey-live/baton/internal/node/host"
	"github.com/covey-live/baton/protocol"
)

// standbyState is a connection's part in package standby. It is used only inside events.
type standbyState struct {
	// watch is set while this node is the encoder's standby, and session while it is its owner.
	watch   *standby.Watch
	session *standby.Session
	// watchedOwner outlives watch.
	watchedOwner topology.NodeID
}

// Watch makes the connection idle: it gets no heartbeats, and Status.Notice follows the owner that
// request names, if any. An invalid owner closes the connection. Watch does not wait for the loop, because a Hello may follow.
func (c *Connection) Watch(request protocol.Watch) error {
	s := c.service
	s.mutex.Lock()
	c.isIdle = true
	isDraining := s.drainContext.Err() != nil
	s.mutex.Unlock()
	if isDraining {
		return errDraining
	}
	if request.Node == "" {
		return nil
	}
	s.loop.Submit(len(request.Node), func() {
		var err error
		if owner := topology.NodeID(request.Node); owner != c.standby.watchedOwner && c.ctx.Err() == nil {
			c.standby.close()
			c.standby.watchedOwner = owner
			c.standby.watch, err = s.engine.Standby.WatchOwner(owner, func(state protocol.OwnerState) {
				c.updateStatus(func(status *Status) { status.Notice.Owner = state })
			})
		}
		if err != nil {
			c.markClosed(err)
		} else if watch := c.standby.watch; watch != nil {
			c.updateStatus(func(status *Status) {
				status.Notice = protocol.Notice{Owner: watch.GetState(), Sequence: request.Sequence}
				status.WatchCount++
			})
		}
	})
	return nil
}

// StopWatching reverses Watch.
func (c *Connection) StopWatching() {
	c.service.mutex.Lock()
	wasIdle := c.isIdle
	c.isIdle = false
	c.service.mutex.Unlock()
	if wasIdle {
		c.service.loop.Submit(0, c.standby.close)
	}
}

// RequestAdvice makes the node keep Status.Advice current, and call the observer at
// protocol.OwnerHeartbeatInterval. It follows Start.
func (c *Connection) RequestAdvice() {
	s := c.service
	s.mutex.Lock()
	c.hasFastHeartbeats = true
	s.mutex.Unlock()
	s.loop.Submit(0, func() {
		if publisher, isOpen := c.owner.(standby.Publisher); isOpen {
			c.standby.session = s.engine.Standby.OpenSession(publisher, func(advice standby.Advice) {
				c.updateStatus(func(status *Status) { status.Advice = s.encodeAdvice(advice) })
			})
		}
	})
}

// isHeartbeatDue requires the mutex.
func (c *Connection) isHeartbeatDue() bool {
	elapsed := c.service.now - c.notifiedAt
	return !c.isIdle && (elapsed >= heartbeatTicks || elapsed > 1 && c.hasFastHeartbeats && !c.status.Advice.IsSparse)
}

func (s *standbyState) close() {
	if s.watch != nil {
		s.watch.Close()
	}
	if s.session != nil {
		s.session.Close()
	}
	s.watch, s.session = nil, nil
}

// encodeAdvice runs inside an event.
func (s *Service) encodeAdvice(advice standby.Advice) protocol.Advice {
	monitor := s.engine.Peers
	return protocol.Advice{
		Node: string(s.engine.Env.Self), IsStalled: advice.IsStalled, IsSparse: advice.IsSparse, ReaderID: advice.ReaderID,
		Standby: monitor.GetNode(advice.Standby).ClientURL, MoveTo: monitor.GetNode(advice.MoveTo).ClientURL,
	}
}

// AdviseReader calls onAdvice, which must not block, with the advice for a reader of stream until stop is called.
// getOffset is that of engine.Engine.AdviseReader, and is called from other goroutines.
func (s *Service) AdviseReader(stream string, getOffset func() protocol.Offset, onAdvice func(*protocol.Advice)) (stop func()) {
	var state standbyState
	s.loop.Run(func() {
		state.session = s.engine.AdviseReader(stream, getOffset, func(advice standby.Advice) { onAdvice(new(s.encodeAdvice(advice))) })
	})
	return func() { s.loop.Run(state.close) }
}

// WaitForReaderNotice returns once node is silent, or advises the reader readerID of stream to move.
func (s *Service) WaitForReaderNotice(ctx context.Context, stream string, node topology.NodeID, readerID uint32) (protocol.Notice, error) {
	var state standbyState
	defer s.loop.Run(state.close)
	return host.Await(ctx, s.loop, func(done func(protocol.Notice, error)) {
		checkState := func(owner protocol.OwnerState) {
			if owner == protocol.OwnerSilent {
				state.close()
				s.engine.Reads.PrepareRead(stream)
				done(protocol.Notice{Owner: owner}, nil)
			}
		}
		var err error
		state.watch, err = s.engine.Standby.WatchReaderNode(node, readerID, checkState, func(target topology.NodeID) {
			state.close()
			done(protocol.Notice{Owner: protocol.OwnerAlive, MoveTo: s.engine.Peers.GetNode(target).ClientURL}, nil)
		})
		if err != nil {
			done(protocol.Notice{}, err)
			return
		}
		checkState(state.watch.GetState())
	})
}
