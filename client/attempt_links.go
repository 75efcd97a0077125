package client

import (
	"context"
	"time"

	"github.com/covey-live/baton/client/internal/dial"
	"github.com/covey-live/baton/internal/core/uplink"
	"github.com/covey-live/baton/protocol"
)

// joinHandshakeTimeout covers TLS, the upgrade and the first Receipt behind a queue of a second.
const joinHandshakeTimeout = 4 * time.Second

// attemptConnection is one connection of an attempt. The publisher's mutex guards its fields.
type attemptConnection struct {
	*uplink.Connection
	ctx    context.Context
	cancel context.CancelFunc
	// endpoint is set if the attempt has dialed the connection.
	endpoint dial.Endpoint
	// link is set with isOpen.
	link *dial.Link
	// isOpen is set once the connection's Hello or Join is sent or queued, and isAccepted once the
	// node has answered that. Only then does a Refuse concern the whole attempt.
	isOpen, isAccepted bool
	token              string
	isEndSent          bool
	queue              []protocol.Frame
	wakeups            chan struct{}
}

// addConnection requires the mutex.
func (a *attempt) addConnection(connection *uplink.Connection) *attemptConnection {
	c := &attemptConnection{Connection: connection, wakeups: make(chan struct{}, 1)}
	c.ctx, c.cancel = context.WithCancel(a.ctx)
	a.connections[connection] = c
	return c
}

// removeConnection closes c, which the scheduler no longer lists. It requires the mutex.
func (a *attempt) removeConnection(c *attemptConnection, cause error) {
	delete(a.connections, c.Connection)
	hasOpenConnection := false
	for _, other := range a.connections {
		hasOpenConnection = hasOpenConnection || other.isOpen
	}
	if !hasOpenConnection || c == a.first && !a.isResumed {
		a.fail(cause)
	}
	c.cancel()
}

// openConnection starts to exchange frames on link. It requires the mutex.
func (a *attempt) openConnection(c *attemptConnection, link *dial.Link) {
	c.isOpen, c.token, c.link = true, link.Token, link
	if c.IsQUIC() {
		link.QUIC.RaiseRate(a.pathHistories[link.PathIndex].quic)
	} else {
		a.scheduler.SetTCPProperties(link.PathIndex, link.GetTCPProperties())
	}
	c.MarkOpen(a.getElapsed())
	link.CloseOnCancel(c.ctx)
	a.workers.Go(func() { a.sendFrames(c, link) })
	a.workers.Go(func() {
		defer link.Close()
		err := a.receiveFrames(c, link)
		a.handleConnectionFailure(c, link.ExplainError(err))
	})
	a.wakeSender()
}

func (a *attempt) handleConnectionFailure(c *attemptConnection, err error) {
	p := a.publisher
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if a.connections[c.Connection] == nil {
		return
	}
	reported := findNodeError(err)
	if reported != nil && (c.isAccepted || reported.Code == protocol.CodeLeaseLost && a.isResumed && a.scheduler.IsSilent(a.getElapsed())) {
		a.fail(err)
	}
	a.scheduler.RemoveConnection(a.getElapsed(), c.Connection)
	if !c.isAccepted {
		a.recordFailedJoin(c, err)
	}
	a.removeConnection(c, err)
	a.wakeSender()
}

// createJoin requires the mutex.
func (a *attempt) createJoin(c *attemptConnection) *protocol.Join {
	return &protocol.Join{ResumeToken: a.publisher.session.ResumeToken, Attempt: a.hello.Attempt, Connection: c.ID, Node: a.node}
}

// startDial requires the mutex.
func (a *attempt) startDial(c *attemptConnection) {
	c.endpoint = a.getJoinEndpoint(c)
	endpoint, token, dialTimeout := c.endpoint, a.token, c.GetDialTimeout()
	a.workers.Go(func() {
		link, err := a.dialConnection(c, endpoint, token, dialTimeout)
		if err != nil {
			a.handleConnectionFailure(c, err)
			return
		}
		a.publisher.mutex.Lock()
		defer a.publisher.mutex.Unlock()
		if a.connections[c.Connection] == nil { // The scheduler has closed it during the dial.
			link.Close()
			return
		}
		if !c.IsQUIC() {
			route := &a.routes[c.GetPathIndex()]
			route.endpoint, route.hasWorked, route.lastError = endpoint, true, nil
		}
		a.openConnection(c, link)
	})
}

// dialConnection returns once the node has accepted the Join, whose Receipt spares needless resends.
func (a *attempt) dialConnection(c *attemptConnection, endpoint dial.Endpoint, token string, dialTimeout time.Duration) (*dial.Link, error) {
	p := a.publisher
	ctx, cancel := context.WithTimeout(c.ctx, dialTimeout)
	defer cancel()
	dialLink := p.config.dialer.DialLink
	if c.IsQUIC() {
		dialLink = p.config.dialer.DialQUIC
	}
	link, err := dialLink(ctx, endpoint, token, c.GetPathIndex())
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	c.MarkConnected(a.getElapsed(), link.RoundTripTime)
	p.mutex.Unlock()
	err = a.joinLink(c, link)
	if err != nil {
		defer link.Close()
		return nil, link.ExplainError(err)
	}
	return link, nil
}

func (a *attempt) joinLink(c *attemptConnection, link *dial.Link) error {
	p := a.publisher
	defer link.CloseOnTimeout(c.ctx, joinHandshakeTimeout+2*link.RoundTripTime)()
	err := link.StartTLS(c.ctx)
	if err != nil {
		return err
	}
	select {
	case <-a.numbered:
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	}
	p.mutex.Lock()
	join, isSwitch := a.createJoin(c), c.IsReplaced()
	p.mutex.Unlock()
	err = link.Upgrade(c.ctx, p.stream, join)
	if err != nil {
		return err
	}
	for !c.isAccepted { // Only this goroutine writes it.
		err := a.receiveFrame(c, link)
		if err != nil {
			return err
		}
	}
	if !isSwitch {
		return nil
	}
	select { // It replaces the connection of the Hello, on which Resume arrives.
	case <-a.resumed:
		return nil
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	}
}

// enqueueFrame requires the mutex.
func (c *attemptConnection) enqueueFrame(frame protocol.Frame) {
	c.queue = append(c.queue, frame)
	sendWakeup(c.wakeups)
}

func sendWakeup(wakeups chan<- struct{}) {
	select {
	case wakeups <- struct{}{}:
	default:
	}
}

// sendFrames does not report a failed write. The receiver fails too, after it has read the node's
// Refuse if there is one.
func (a *attempt) sendFrames(c *attemptConnection, link *dial.Link) {
	ticker := time.NewTicker(protocol.EncoderHeartbeatInterval / 2)
	defer ticker.Stop()
	for hasSent := false; ; {
		frames := a.takeFrames(c)
		if len(frames) == 0 {
			select {
			case <-c.ctx.Done():
				return
			case <-c.wakeups:
				continue
			case <-ticker.C:
			}
			if hasSent {
				hasSent = false
				continue
			}
			frames = append(frames, &protocol.Heartbeat{})
		}
		err := link.Socket.SendFrame(frames...)
		if err != nil {
			return
		}
		hasSent = true
	}
}

func (a *attempt) takeFrames(c *attemptConnection) (frames []protocol.Frame) {
	a.publisher.mutex.Lock()
	defer a.publisher.mutex.Unlock()
	frames, c.queue = c.queue, nil
	if len(frames) == 0 {
		c.MarkFlushed()
		if a.scheduler.HasUnsentBytes() {
			a.wakeSender()
		}
	}
	if c.IsQUIC() {
		c.link.QUIC.SetBacklog(len(frames) > 0 || a.scheduler.HasUnsentBytes() || a.sentPosition < a.publisher.sendablePosition)
	}
	return frames
}

func (a *attempt) receiveFrames(c *attemptConnection, link *dial.Link) (err error) {
	for err == nil {
		err = a.receiveFrame(c, link)
	}
	return err
}

func (a *attempt) receiveFrame(c *attemptConnection, link *dial.Link) error {
	frame, err := link.Socket.ReceiveFrame()
	if err != nil {
		return err
	}
	a.receiveMutex.Lock()
	defer a.receiveMutex.Unlock()
	if a.ctx.Err() != nil {
		return context.Cause(a.ctx)
	}
	return a.handleFrame(c, frame)
}
