package client

import (
	"errors"
	"strings"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// paddingBytes, with the headers of its frame, fills TCP's initial window of ten segments.
	paddingBytes = 13_500
	// paddingLifetime, plus a round trip, is the idle time after which Linux resets a congestion window.
	paddingLifetime = 200 * time.Millisecond
	// minPaddingInterval limits padding to 2% of a stream's bytes on a link that is often silent.
	minPaddingInterval = 10 * time.Second
)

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

// sendPadding doubles the congestion windows before the resend. It omits the first link, on which it could delay the Hello.
func (s *standby) sendPadding() (err error) {
	padded := &protocol.Watch{Padding: strings.Repeat("0", paddingBytes)}
	for _, link := range s.links[1:] {
		if time.Since(link.PaddedAt) >= minPaddingInterval {
			link.PaddedAt = time.Now()
			err = errors.Join(err, link.Socket.SendFrame(padded))
		}
	}
	return err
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
