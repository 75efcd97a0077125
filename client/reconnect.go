package client

import (
	"context"
	"time"

	"github.com/covey-live/baton/protocol"
)

var errDrained = protocol.Errorf(protocol.CodeDraining, "the node asked its publishers to move")

// maintainConnection returns the error that stops the Publisher.
func (p *Publisher) maintainConnection() error {
	var draining *connection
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
			if err = p.serveConnection(next); err == nil {
				draining = next
				continue
			}
			failed = next.link
		}
		if err := p.handleFailure(failed, err); err != nil {
			return err
		}
	}
}

func (p *Publisher) openConnection() (*connection, error) {
	if p.options.OnAttempt != nil {
		p.options.OnAttempt()
	}
	winner, err := p.connector.openLink(p.ctx, func(ctx context.Context, link *link, isExclusive bool) (err error) {
		if !isExclusive || p.options.DisableHelloPipelining {
			return upgradeLink(ctx, link, p.stream, nil)
		}
		if link.hello, err = p.createHello(); err != nil {
			return err
		}
		return upgradeLink(ctx, link, p.stream, &link.hello.Hello)
	})
	if err != nil {
		return nil, err
	}
	return newConnection(p, winner), nil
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

// serveConnection returns the error that ended c, or nil if c still runs on a draining node.
func (p *Publisher) serveConnection(c *connection) error {
	c.start()
	select {
	case alternatives := <-c.drainRequests:
		p.connector.recordSuccess()
		p.connector.recordAlternatives(c.link, alternatives)
		p.connector.refusedAt[c.link.endpoint] = time.Now()
		return nil
	case <-c.ctx.Done():
	}
	err := context.Cause(c.ctx)
	c.close(err)
	if c.hasProgressed {
		p.connector.recordSuccess()
	}
	p.connector.recordAlternatives(c.link, c.alternatives)
	p.connector.recordFailover(c.link, c.failover)
	return err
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
