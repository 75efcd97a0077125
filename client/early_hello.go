package client

import "github.com/covey-live/baton/protocol"

// sendEarlyHello lets the standby start the takeover as soon as it has lost the owner too.
func (s *supervisor) sendEarlyHello() {
	if s.standby == nil || s.createEarlyHello == nil || !s.applied.isResumed {
		return
	}
	hello := s.createEarlyHello()
	if hello != nil {
		s.hasSentEarlyHello = true
		s.standby.sendEarlyHello(hello)
	}
}

// createEarlyHello returns nil if it has stopped the Publisher.
func (p *Publisher) createEarlyHello() *protocol.Hello {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hello, err := p.createHelloLocked()
	if err != nil {
		p.stop(err)
		return nil
	}
	return &hello.Hello
}
