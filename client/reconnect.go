package client

import (
	"context"
	"time"

	"github.com/covey-live/baton/protocol"
)

var errDrained = protocol.Errorf(protocol.CodeDraining, "the node asked its publishers to move")

// maintainConnection returns the error that stops the Publisher.
func (p *Publisher) maintainConnection() error {
	var draining *attempt
	for {
		next, err := p.openConnection()
		if draining != nil {
			// It has kept committing while the next connection was opened.
			draining.close(errDrained)
			p.reportDisconnect(errDrained)
			draining = nil
		}
		var failed *link
		if err == nil {
			if draining, err = p.serveLink(next); err == nil {
				continue
			}
			failed = next
		}
		if err := p.handleFailure(failed, err); err != nil {
			return err
		}
	}
}

func (p *Publisher) openConnection() (*link, error) {
	if p.options.OnAttempt != nil {
		p.options.OnAttempt()
	}
	return p.connector.openLink(p.ctx, func(ctx context.Context, link *link, isExclusive bool) (err error) {
		if !isExclusive || p.options.DisableHelloPipelining {
			return upgradeLink(ctx, link, p.stream, nil)
		}
		if link.hello, err = p.createHello(); err != nil {
			return err
		}
		return upgradeLink(ctx, link, p.stream, &link.hello.Hello)
	})
}

type sentHello struct {
	protocol.Hello
	// allowsEarlyData is fixed with the resume token. The session's first Resume may still arrive
	// from a draining node, but the next node judges by the token.
	allowsEarlyData bool
}

// createHello takes the next attempt number, which is durable before it is sent.
func (p *Publisher) createHello() (*sentHello, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.createHelloLocked()
}

func (p *Publisher) createHelloLocked() (*sentHello, error) {
	if p.session.ResumeToken == "" {
		return &sentHello{}, nil
	}
	p.session.Attempt++
	hello := protocol.Hello{ResumeToken: p.session.ResumeToken, Attempt: p.session.Attempt, AckedOffset: p.session.AckedOffset}
	return &sentHello{hello, p.hasConnected() && !p.isSessionUnused() && !p.options.DisableEarlyData}, p.saveSession()
}

// serveLink returns the error that ended the attempt, or the attempt if it still runs on a draining node.
func (p *Publisher) serveLink(first *link) (*attempt, error) {
	drainRequests := make(chan []string, 1)
	var alternatives []string
	var failover string
	first.transport.startMonitor(&p.connector.timeout)
	c := p.startAttempt([]*link{first}, func(frame protocol.Frame) {
		switch frame := frame.(type) {
		case *protocol.Session:
			failover = frame.Failover
		case *protocol.Resume:
			failover = frame.Failover
		case *protocol.Refuse:
			alternatives = frame.Alternatives
		case *protocol.Drain:
			select {
			case drainRequests <- frame.Alternatives:
			default:
			}
		}
	})
	select {
	case alternatives := <-drainRequests:
		p.connector.recordSuccess()
		p.connector.recordAlternatives(c.link, alternatives)
		p.connector.refusedAt[c.link.endpoint] = time.Now()
		return c, nil
	case <-c.ctx.Done():
	}
	err := context.Cause(c.ctx)
	c.close(err)
	if c.hasProgressed {
		p.connector.recordSuccess()
	}
	p.connector.recordAlternatives(c.link, alternatives)
	p.connector.recordFailover(c.link, failover)
	return nil, err
}

// handleFailure returns nil when it is time for the next round of attempts.
func (p *Publisher) handleFailure(failed *link, err error) error {
	p.reportDisconnect(addErrorCode(err))
	if !p.discardUnusedSession(err) && !p.connector.isRetryable(err) {
		return addErrorCode(err)
	}
	p.connector.recordFailure(failed, err)
	return p.connector.waitBeforeRetry(p.ctx)
}

// discardUnusedSession drops an obsolete session in which none of the unacked chunks was sent,
// so a new session can send them all.
func (p *Publisher) discardUnusedSession(err error) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isSessionUnused() || !isSessionRefused(err) {
		return false
	}
	p.session.reset()
	return true
}

func (p *Publisher) reportDisconnect(err error) {
	isRunning := p.Err() == nil
	p.mutex.Lock()
	p.status.IsConnected, p.current = false, nil
	if isRunning {
		p.status.LastError = err
	}
	p.updateStall()
	p.mutex.Unlock()
	if isRunning && p.options.OnDisconnect != nil {
		p.options.OnDisconnect(err)
	}
}
