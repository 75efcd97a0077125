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

// member is one connection of an attempt. The publisher's mutex guards its fields.
type member struct {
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

// addMember requires the mutex.
func (a *attempt) addMember(connection *uplink.Connection) *member {
	m := &member{Connection: connection, wakeups: make(chan struct{}, 1)}
	m.ctx, m.cancel = context.WithCancel(a.ctx)
	a.members[connection] = m
	return m
}

// removeMember closes m, which the scheduler no longer lists. It requires the mutex.
func (a *attempt) removeMember(m *member, cause error) {
	delete(a.members, m.Connection)
	hasOpenMember := false
	for _, other := range a.members {
		hasOpenMember = hasOpenMember || other.isOpen
	}
	if !hasOpenMember || m == a.first && !a.isResumed {
		a.fail(cause)
	}
	m.cancel()
}

// openMember starts to exchange frames on link. It requires the mutex.
func (a *attempt) openMember(m *member, link *dial.Link) {
	m.isOpen, m.token, m.link = true, link.Token, link
	if m.IsQUIC() {
		link.QUIC.RaiseRate(a.pathHistories[link.PathIndex].quic)
	} else {
		a.scheduler.SetTCPProperties(link.PathIndex, link.GetTCPProperties())
	}
	m.MarkOpen(a.getElapsed())
	link.CloseOnCancel(m.ctx)
	a.workers.Go(func() { a.sendFrames(m, link) })
	a.workers.Go(func() {
		defer link.Close()
		err := a.receiveFrames(m, link)
		a.handleMemberFailure(m, link.ExplainError(err))
	})
	a.wakeSender()
}

func (a *attempt) handleMemberFailure(m *member, err error) {
	p := a.publisher
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if a.members[m.Connection] == nil {
		return
	}
	if reported := findNodeError(err); reported != nil && (m.isAccepted || reported.Code == protocol.CodeLeaseLost && a.isResumed && a.scheduler.IsSilent(a.getElapsed())) {
		a.fail(err)
	}
	a.scheduler.RemoveConnection(a.getElapsed(), m.Connection)
	if !m.isAccepted {
		a.recordFailedJoin(m, err)
	}
	a.removeMember(m, err)
	a.wakeSender()
}

// createJoin requires the mutex.
func (a *attempt) createJoin(m *member) *protocol.Join {
	return &protocol.Join{ResumeToken: a.publisher.session.ResumeToken, Attempt: a.hello.Attempt, Connection: m.ID, Node: a.node}
}

// startDial requires the mutex.
func (a *attempt) startDial(m *member) {
	m.endpoint = a.getJoinEndpoint(m)
	endpoint, token, dialTimeout := m.endpoint, a.token, m.GetDialTimeout()
	a.workers.Go(func() {
		link, err := a.dialMember(m, endpoint, token, dialTimeout)
		if err != nil {
			a.handleMemberFailure(m, err)
			return
		}
		a.publisher.mutex.Lock()
		defer a.publisher.mutex.Unlock()
		if a.members[m.Connection] == nil { // The scheduler has closed it during the dial.
			link.Close()
			return
		}
		if !m.IsQUIC() {
			route := &a.routes[m.GetPathIndex()]
			route.endpoint, route.hasWorked, route.lastError = endpoint, true, nil
		}
		a.openMember(m, link)
	})
}

// dialMember returns once the node has accepted the Join, whose Receipt spares needless resends.
func (a *attempt) dialMember(m *member, endpoint dial.Endpoint, token string, dialTimeout time.Duration) (*dial.Link, error) {
	p := a.publisher
	ctx, cancel := context.WithTimeout(m.ctx, dialTimeout)
	defer cancel()
	dialLink := p.config.dialer.DialLink
	if m.IsQUIC() {
		dialLink = p.config.dialer.DialQUIC
	}
	link, err := dialLink(ctx, endpoint, token, m.GetPathIndex())
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	m.MarkConnected(a.getElapsed(), link.RoundTripTime)
	p.mutex.Unlock()
	err = a.joinLink(m, link)
	if err != nil {
		defer link.Close()
		return nil, link.ExplainError(err)
	}
	return link, nil
}

func (a *attempt) joinLink(m *member, link *dial.Link) error {
	p := a.publisher
	defer link.CloseOnTimeout(m.ctx, joinHandshakeTimeout+2*link.RoundTripTime)()
	err := link.StartTLS(m.ctx)
	if err != nil {
		return err
	}
	select {
	case <-a.numbered:
	case <-m.ctx.Done():
		return context.Cause(m.ctx)
	}
	p.mutex.Lock()
	join, isSwitch := a.createJoin(m), m.IsReplaced()
	p.mutex.Unlock()
	err = link.Upgrade(m.ctx, p.stream, join)
	if err != nil {
		return err
	}
	for !m.isAccepted { // Only this goroutine writes it.
		err := a.receiveFrame(m, link)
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
	case <-m.ctx.Done():
		return context.Cause(m.ctx)
	}
}

// enqueueFrame requires the mutex.
func (m *member) enqueueFrame(frame protocol.Frame) {
	m.queue = append(m.queue, frame)
	sendWakeup(m.wakeups)
}

func sendWakeup(wakeups chan<- struct{}) {
	select {
	case wakeups <- struct{}{}:
	default:
	}
}

// sendFrames does not report a failed write. The receiver fails too, after it has read the node's
// Refuse if there is one.
func (a *attempt) sendFrames(m *member, link *dial.Link) {
	ticker := time.NewTicker(protocol.EncoderHeartbeatInterval / 2)
	defer ticker.Stop()
	for hasSent := false; ; {
		frames := a.takeFrames(m)
		if len(frames) == 0 {
			select {
			case <-m.ctx.Done():
				return
			case <-m.wakeups:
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

func (a *attempt) takeFrames(m *member) (frames []protocol.Frame) {
	a.publisher.mutex.Lock()
	defer a.publisher.mutex.Unlock()
	frames, m.queue = m.queue, nil
	if len(frames) == 0 {
		m.MarkFlushed()
		if a.scheduler.HasUnsentBytes() {
			a.wakeSender()
		}
	}
	if m.IsQUIC() {
		m.link.QUIC.SetBacklog(len(frames) > 0 || a.scheduler.HasUnsentBytes() || a.sentPosition < a.publisher.sendablePosition)
	}
	return frames
}

func (a *attempt) receiveFrames(m *member, link *dial.Link) (err error) {
	for err == nil {
		err = a.receiveFrame(m, link)
	}
	return err
}

func (a *attempt) receiveFrame(m *member, link *dial.Link) error {
	frame, err := link.Socket.ReceiveFrame()
	if err != nil {
		return err
	}
	a.receiveMutex.Lock()
	defer a.receiveMutex.Unlock()
	if a.ctx.Err() != nil {
		return context.Cause(a.ctx)
	}
	return a.handleFrame(m, frame)
}
