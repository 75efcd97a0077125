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

// attempt runs the ingest protocol with one node, from a Hello on. A Publisher runs one at a time.
type attempt struct {
	publisher *Publisher
	link      *link

	ctx     context.Context
	fail    context.CancelCauseFunc
	workers sync.WaitGroup
	wakeups chan struct{}
	// onNotice gets the frames that concern the choice of a node. It must not block.
	onNotice func(protocol.Frame)

	// The receiver writes these. Others read them after close.
	hasProgressed bool

	// The publisher's mutex guards the rest.
	hello        *sentHello // The last one sent, or nil if one is due.
	isResumed    bool
	isEndSent    bool
	sentPosition position
	pendingToken string
	lastHeardAt  time.Time
}

// startAttempt takes over links, which are upgraded and lead to one node. The first carries Hello.
func (p *Publisher) startAttempt(links []*link, onNotice func(protocol.Frame)) *attempt {
	c := &attempt{publisher: p, link: links[0], hello: links[0].hello, wakeups: make(chan struct{}, 1), onNotice: onNotice, lastHeardAt: time.Now()}
	c.ctx, c.fail = context.WithCancelCause(p.ctx)
	for _, unused := range links[1:] {
		unused.close()
	}
	p.mutex.Lock()
	p.current = c
	p.mutex.Unlock()
	if p.options.OnConnect != nil {
		p.options.OnConnect(c.link.endpoint)
	}
	c.workers.Go(c.sendFrames)
	c.workers.Go(func() { c.fail(c.link.explainError(c.receiveFrames())) })
	if p.config.GetToken != nil {
		c.workers.Go(c.pollToken)
	}
	return c
}

// getLastHeardAt returns the time of the node's last frame, or that of the start.
func (c *attempt) getLastHeardAt() time.Time {
	c.publisher.mutex.Lock()
	defer c.publisher.mutex.Unlock()
	return c.lastHeardAt
}

func (c *attempt) close(cause error) {
	c.fail(cause)
	c.link.close()
	c.workers.Wait()
}

func (c *attempt) wakeSender() {
	select {
	case c.wakeups <- struct{}{}:
	default:
	}
}

func (c *attempt) pollToken() {
	p := c.publisher
	for current := c.link.token; ; {
		select {
		case <-time.After(tokenPollInterval):
		case <-c.ctx.Done():
			return
		}
		// After an error the current token stays in use, and the node reports its expiry.
		if token, err := p.config.GetToken(c.ctx); err == nil && token != current {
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
func (c *attempt) sendFrames() {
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
func (c *attempt) takeNextFrame() (frame protocol.Frame, err error) {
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

func (c *attempt) takeNextChunk() (protocol.Frame, error) {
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
	return &chunk, nil
}

func (c *attempt) receiveFrames() error {
	for {
		frame, err := c.link.socket.receiveFrame()
		if err == nil {
			err = c.handleFrame(frame)
		}
		if err != nil {
			return err
		}
		c.recordFrame()
	}
}

func (c *attempt) recordFrame() {
	c.publisher.mutex.Lock()
	defer c.publisher.mutex.Unlock()
	c.lastHeardAt = time.Now()
}

func (c *attempt) handleFrame(frame protocol.Frame) error {
	switch frame := frame.(type) {
	case *protocol.Heartbeat:
		return nil
	case *protocol.Session:
		c.handleSession(frame)
		c.onNotice(frame)
		return nil
	case *protocol.Resume:
		defer c.onNotice(frame)
		return c.handleResume(frame)
	case *protocol.Ack:
		return c.handleAck(frame.CommittedOffset)
	case *protocol.Ended:
		return c.handleEnded(frame)
	case *protocol.Refuse:
		c.onNotice(frame)
		return &frame.Error
	case *protocol.Hello, *protocol.Chunk, *protocol.End, *protocol.Authorize:
		return protocol.Errorf(protocol.CodeMalformedFrame, "a node must not send a frame of type %T", frame)
	default:
		c.onNotice(frame)
		return nil
	}
}

func (c *attempt) handleSession(session *protocol.Session) {
	p := c.publisher
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.session.ResumeToken = session.ResumeToken
	if c.hello != nil && c.hello.ResumeToken == "" {
		c.hello = nil
		c.wakeSender()
	}
}

func (c *attempt) handleResume(resume *protocol.Resume) error {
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

func (c *attempt) applyResume(resume *protocol.Resume) (ResumeEvent, error) {
	p := c.publisher
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.hello == nil {
		return ResumeEvent{}, protocol.Errorf(protocol.CodeMalformedFrame, "the node sent Resume before Hello")
	}
	if err := p.checkRecoveredEnd(resume.CommittedOffset); err != nil {
		return ResumeEvent{}, err
	}
	p.session.ResumeToken, p.isSpooledSessionIdle = resume.ResumeToken, false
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
func (c *attempt) handleAck(committed protocol.Offset) error {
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
	return nil
}

func (c *attempt) handleEnded(ended *protocol.Ended) error {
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
