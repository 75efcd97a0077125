package client

import (
	"context"
	"time"

	"github.com/covey-live/baton/internal/core/uplink"
	"github.com/covey-live/baton/internal/quiclink"
	"github.com/covey-live/baton/protocol"
)

// joinHandshakeTimeout covers TLS, the upgrade and the first Receipt behind a queue of a second.
const joinHandshakeTimeout = 4 * time.Second

// member is one connection of an attempt. The publisher's mutex guards its fields.
type member struct {
	*uplink.Connection
	ctx    context.Context
	cancel context.CancelFunc
	// isOpen is set once the connection's Hello or Join is sent or queued, and isAccepted once the
	// node has answered that. Only then does a Refuse concern the whole attempt.
	isOpen, isAccepted bool
	// quic is set once a QUIC connection is open.
	quic      *quiclink.Conn
	token     string
	isEndSent bool
	queue     []protocol.Frame
	wakeups   chan struct{}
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
	if m.quic != nil {
		a.publisher.lastProgress[m.GetPathIndex()] = m.quic.GetProgress()
	}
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
func (a *attempt) openMember(m *member, link *link) {
	if m.isOpen, m.token, m.quic = true, link.token, link.quic; m.quic != nil {
		m.quic.RaiseRate(a.publisher.lastProgress[link.path.index])
	} else {
		a.scheduler.SetTCPProperties(link.path.index, link.tcp)
	}
	m.MarkOpen(a.getElapsed(), m.quic != nil)
	a.routes[link.path.index].markWorking(link)
	link.closeOnCancel(m.ctx)
	a.workers.Go(func() { a.sendFrames(m, link) })
	a.workers.Go(func() {
		defer link.close()
		err := a.receiveFrames(m, link)
		a.handleMemberFailure(m, link.explainError(err))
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
	switch reported := findNodeError(err); {
	case reported == nil:
	case m.isAccepted || reported.Code == protocol.CodeLeaseLost && a.isResumed && a.scheduler.IsSilent(a.getElapsed()):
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
	p, dialTimeout := a.publisher, m.GetDialTimeout()
	request := dialRequest{
		path: p.connector.paths[m.GetPathIndex()], endpoint: a.routes[m.GetPathIndex()].endpoint, token: a.token, tls: p.config.TLS, dial: m.Dial, roundTrip: m.GetRoundTrip(),
	}
	if m.IsSwitch() && m.Dial == uplink.DialQUIC && a.ownEndpoint.URL != "" && a.ownEndpoint.URL != request.endpoint.URL {
		request.endpoint = a.ownEndpoint // A load balancer may pass only TCP.
	}
	a.workers.Go(func() {
		link, err := a.dialMember(m, request, dialTimeout)
		if err != nil {
			a.handleMemberFailure(m, err)
			return
		}
		a.publisher.mutex.Lock()
		defer a.publisher.mutex.Unlock()
		if a.members[m.Connection] == nil {
			link.close()
			return
		}
		a.openMember(m, link)
	})
}

// dialMember returns once the node has accepted the Join, whose Receipt spares needless resends.
func (a *attempt) dialMember(m *member, request dialRequest, dialTimeout time.Duration) (*link, error) {
	p := a.publisher
	ctx, cancel := context.WithTimeout(m.ctx, dialTimeout)
	defer cancel()
	link, err := dialLink(ctx, request)
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	m.MarkConnected(a.getElapsed(), link.roundTrip)
	p.mutex.Unlock()
	if err := a.joinLink(m, link); err != nil {
		defer link.close()
		return nil, link.explainError(err)
	}
	return link, nil
}

func (a *attempt) joinLink(m *member, link *link) error {
	p := a.publisher
	timeout := joinHandshakeTimeout + 2*link.roundTrip
	ctx, cancel := context.WithTimeoutCause(m.ctx, timeout, silenceError{timeout})
	defer cancel()
	if err := link.secure(ctx); err != nil {
		return err
	}
	defer link.closeOnCancel(ctx)()
	select {
	case <-a.numbered:
	case <-m.ctx.Done():
		return context.Cause(m.ctx)
	}
	p.mutex.Lock()
	join := a.createJoin(m)
	p.mutex.Unlock()
	if err := upgradeLink(m.ctx, link, p.stream, join); err != nil {
		return err
	}
	for !m.isAccepted { // Only this goroutine writes it.
		if err := a.receiveFrame(m, link); err != nil {
			return err
		}
	}
	return nil
}

// reportQUICProgress requires the mutex.
func (m *member) reportQUICProgress(now time.Duration) {
	if m.quic != nil {
		m.SetQUICProgress(now, m.quic.GetProgress().QUICProgress)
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
func (a *attempt) sendFrames(m *member, link *link) {
	const heartbeatDelay = protocol.EncoderHeartbeatInterval * 3 / 4
	timer := time.NewTimer(heartbeatDelay)
	defer timer.Stop()
	for {
		frames := a.takeFrames(m)
		if len(frames) == 0 {
			select {
			case <-m.ctx.Done():
				return
			case <-m.wakeups:
				continue
			case <-timer.C:
				frames = append(frames, &protocol.Heartbeat{})
			}
		}
		if link.socket.sendFrame(frames...) != nil {
			return
		}
		timer.Reset(heartbeatDelay)
	}
}

func (a *attempt) takeFrames(m *member) (frames []protocol.Frame) {
	a.publisher.mutex.Lock()
	defer a.publisher.mutex.Unlock()
	if frames, m.queue = m.queue, nil; len(frames) == 0 {
		if m.MarkFlushed(); a.scheduler.HasUnsentBytes() {
			a.wakeSender()
		}
	}
	if m.quic != nil {
		m.quic.SetBacklog(len(frames) > 0 || a.scheduler.HasUnsentBytes() || a.sentPosition < a.publisher.sendablePosition)
	}
	return frames
}

func (a *attempt) receiveFrames(m *member, link *link) (err error) {
	for err == nil {
		err = a.receiveFrame(m, link)
	}
	return err
}

func (a *attempt) receiveFrame(m *member, link *link) error {
	frame, err := link.socket.receiveFrame()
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
