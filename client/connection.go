package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/covey-live/baton/protocol"
)

const tokenPollInterval = time.Second

var errSessionFinished = protocol.Errorf(protocol.CodeLeaseLost, "the spooled session had already ended; starting a new session")

// connection runs the ingest protocol on one link, with a sending and a receiving goroutine.
// A Publisher runs one connection at a time.
type connection struct {
	publisher *Publisher
	link      *link

	ctx           context.Context
	fail          context.CancelCauseFunc
	workers       sync.WaitGroup
	wakeups       chan struct{}
	drainRequests chan []string

	// The receiver writes these. Others read them after close.
	hasProgressed bool
	alternatives  []string
	failover      string

	// The publisher's mutex guards the rest.
	hello        *sentHello // The last one sent, or nil if one is due.
	isResumed    bool
	isEndSent    bool
	sentPosition position
	pendingToken string
}

func newConnection(publisher *Publisher, link *link) *connection {
	c := &connection{publisher: publisher, link: link, hello: link.hello, wakeups: make(chan struct{}, 1), drainRequests: make(chan []string, 1)}
	c.ctx, c.fail = context.WithCancelCause(publisher.ctx)
	return c
}

func (c *connection) start() {
	p := c.publisher
	p.mutex.Lock()
	p.current = c
	p.uplink.discardSample()
	p.mutex.Unlock()
	if p.options.OnConnect != nil {
		p.options.OnConnect(c.link.endpoint)
	}
	c.link.transport.startMonitor(&p.connector.timeout)
	c.workers.Go(c.sendFrames)
	c.workers.Go(func() { c.fail(c.link.explainError(c.receiveFrames())) })
	if p.connector.config.GetToken != nil {
		c.workers.Go(c.pollToken)
	}
}

func (c *connection) close(cause error) {
	c.fail(cause)
	c.link.close()
	c.workers.Wait()
}

func (c *connection) wakeSender() {
	select {
	case c.wakeups <- struct{}{}:
	default:
	}
}

func (c *connection) pollToken() {
	p := c.publisher
	for current := c.link.token; ; {
		select {
		case <-time.After(tokenPollInterval):
		case <-c.ctx.Done():
			return
		}
		// After an error the current token stays in use, and the node reports its expiry.
		if token, err := p.connector.config.GetToken(c.ctx); err == nil && token != current {
			current = token
			p.mutex.Lock()
			c.pendingToken = token
			p.mutex.Unlock()
			c.wakeSender()
		}
	}
}

// sendFrames does not report a failed write. The receiver fails too, after it has read the node's
// Refuse if there is one.
func (c *connection) sendFrames() {
	ticker := time.NewTicker(protocol.EncoderHeartbeatInterval / 2)
	defer ticker.Stop()
	for hasSent := false; c.ctx.Err() == nil; {
		frame, err := c.takeNextFrame()
		if err != nil {
			c.publisher.stop(err)
			return
		}
		if frame == nil {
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
			frame = &protocol.Heartbeat{}
		}
		if chunk, isChunk := frame.(*protocol.Chunk); isChunk && c.publisher.options.OnSend != nil {
			c.publisher.options.OnSend(chunk.ChunkHeader)
		}
		if c.link.socket.sendFrame(frame) != nil {
			return
		}
		hasSent = true
	}
}

// takeNextFrame returns nil if nothing may be sent now.
func (c *connection) takeNextFrame() (frame protocol.Frame, err error) {
	p := c.publisher
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c.sentPosition = max(c.sentPosition, p.session.AckedPosition)
	switch {
	case p.Err() != nil: // The session state may not be durable.
		return nil, p.Err()
	case c.hello == nil:
		c.hello, err = p.createHelloLocked()
		return &c.hello.Hello, err
	case c.pendingToken != "":
		frame, c.pendingToken = &protocol.Authorize{Token: c.pendingToken}, ""
		return frame, nil
	case !c.isResumed && !c.hello.allowsEarlyData:
		return nil, nil
	case c.sentPosition < p.sendablePosition:
		return c.takeNextChunk()
	case p.isEnding && !c.isEndSent && c.sentPosition == p.writtenPosition:
		c.isEndSent = true
		return &protocol.End{}, nil
	default:
		return nil, nil
	}
}

func (c *connection) takeNextChunk() (protocol.Frame, error) {
	session := &c.publisher.session
	chunk, err := c.publisher.store.readChunk(c.sentPosition)
	if errors.Is(err, ErrSpoolDamaged) && (!c.isResumed || c.sentPosition > session.AckedPosition) {
		return nil, nil // The node may have this chunk, and the earlier ones are still to be acked.
	}
	if err != nil {
		return nil, err
	}
	c.sentPosition = chunk.End()
	chunk.Offset = session.AckedOffset + (chunk.Offset - session.AckedPosition)
	chunk.Attempt = c.hello.Attempt
	if c.isResumed {
		c.publisher.uplink.recordSend(session.AckedPosition, c.sentPosition)
	}
	return &chunk, nil
}

func (c *connection) receiveFrames() error {
	for {
		frame, err := c.link.socket.receiveFrame()
		if err == nil {
			err = c.handleFrame(frame)
		}
		if err != nil {
			return err
		}
		c.allowForQueueDelay()
	}
}

// allowForQueueDelay extends the wait for the next frame. The node's TCP may hold that frame until
// the last one is acknowledged, and the acknowledgement queues behind the chunks in flight.
func (c *connection) allowForQueueDelay() {
	p := c.publisher
	p.mutex.Lock()
	delay := p.uplink.estimateQueueDelay(p.session.AckedPosition, c.sentPosition)
	p.mutex.Unlock()
	c.link.transport.setMinTimeout(2*protocol.NodeHeartbeatInterval + delay)
}

func (c *connection) handleFrame(frame protocol.Frame) error {
	switch frame := frame.(type) {
	case *protocol.Heartbeat:
		return nil
	case *protocol.Session:
		c.handleSession(frame)
		return nil
	case *protocol.Resume:
		return c.handleResume(frame)
	case *protocol.Ack:
		return c.handleAck(frame.CommittedOffset)
	case *protocol.Ended:
		return c.handleEnded(frame)
	case *protocol.Drain:
		select {
		case c.drainRequests <- frame.Alternatives:
		default:
		}
		return nil
	case *protocol.Refuse:
		c.alternatives = frame.Alternatives
		return &frame.Error
	default:
		return protocol.Errorf(protocol.CodeMalformedFrame, "a node must not send a frame of type %T", frame)
	}
}

func (c *connection) handleSession(session *protocol.Session) {
	p := c.publisher
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.session.ResumeToken, c.failover = session.ResumeToken, session.Failover
	if c.hello != nil && c.hello.ResumeToken == "" {
		c.hello = nil
		c.wakeSender()
	}
}

func (c *connection) handleResume(resume *protocol.Resume) error {
	event, err := c.applyResume(resume)
	if err != nil {
		return err
	}
	if onResume := c.publisher.options.OnResume; onResume != nil {
		onResume(event)
	}
	if err := c.handleAck(resume.CommittedOffset); err != nil {
		return err
	}
	c.publisher.mutex.Lock()
	defer c.publisher.mutex.Unlock()
	c.isResumed = true
	c.wakeSender()
	return nil
}

func (c *connection) applyResume(resume *protocol.Resume) (ResumeEvent, error) {
	p := c.publisher
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.hello == nil {
		return ResumeEvent{}, protocol.Errorf(protocol.CodeMalformedFrame, "the node sent Resume before Hello")
	}
	if err := p.checkRecoveredEnd(resume.CommittedOffset); err != nil {
		return ResumeEvent{}, err
	}
	p.session.ResumeToken, p.isSpooledSessionIdle, c.failover = resume.ResumeToken, false, resume.Failover
	if !p.session.HasResumed {
		p.session.HasResumed, p.session.AckedOffset = true, resume.CommittedOffset
		if err := p.saveSession(); err != nil {
			return ResumeEvent{}, err
		}
	}
	c.hasProgressed = p.countUnackedBytes() == 0
	p.status.IsConnected = true
	p.status.LastResume = ResumeEvent{Node: resume.Node, Endpoint: c.link.endpoint, Epoch: resume.Epoch, Offset: resume.CommittedOffset, Attempt: c.hello.Attempt}
	p.updateStall()
	return p.status.LastResume, nil
}

// handleAck calls OnAck before it releases Flush and End, so their callers have seen every ack.
func (c *connection) handleAck(committed protocol.Offset) error {
	p := c.publisher
	p.mutex.Lock()
	isConnected, isDuplicate, err := p.status.IsConnected, committed == p.session.AckedOffset, p.checkAck(committed)
	p.mutex.Unlock()
	if !isConnected {
		return protocol.Errorf(protocol.CodeMalformedFrame, "the node acked offset %d before Resume", committed)
	}
	if err != nil || isDuplicate {
		return err
	}
	if p.options.OnAck != nil {
		p.options.OnAck(committed)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.applyAck(committed)
	c.hasProgressed = true
	p.uplink.recordAck(p.session.AckedPosition)
	return nil
}

func (c *connection) handleEnded(ended *protocol.Ended) error {
	if err := c.handleAck(ended.EndOffset); err != nil {
		return err
	}
	p := c.publisher
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isEnding && p.countUnackedBytes() == 0 {
		p.stop(errEnded)
		return errEnded
	}
	// An earlier process ended this session, and stopped before it cleared the spool directory.
	// Nothing was committed after that End, so the unacked chunks belong to a new session.
	p.session.reset()
	c.isResumed = false
	return errSessionFinished
}
