package client

import (
	"context"
	"errors"
	"time"

	"github.com/covey-live/baton/client/internal/dial"
	"github.com/covey-live/baton/protocol"
)

// The target of a redirect gets redirectRoundTrips of the redirecting node for DNS, TCP, TLS and the upgrade,
// plus redirectMargin, since it may be in another site of the region. That is all that an unreachable one costs.
const (
	redirectRoundTrips = 4
	redirectMargin     = 250 * time.Millisecond
)

var errRedirected = errors.New("the node redirected the new session")

// startRedirect asks the node at targetURL for the session. If that fails, the attempt repeats its Hello.
// It requires the publisher's mutex.
func (a *attempt) startRedirect(targetURL string) {
	p := a.publisher
	if a.hello == nil || !a.hello.AcceptsRedirect || p.wasRedirected {
		return
	}
	p.wasRedirected, a.isRedirecting = true, true
	hello, token := protocol.Hello{IsOptimistic: a.hello.IsOptimistic}, a.token
	a.workers.Go(func() {
		target, resumeToken := a.requestSession(targetURL, token, &hello)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if target != nil {
			p.session.ResumeToken, a.redirectLink = resumeToken, target
			a.fail(errRedirected)
			return
		}
		a.isRedirecting, a.hello = false, nil
		a.wakeSender()
	})
}

// requestSession dials targetURL once. It returns nil unless that node sends a session.
func (a *attempt) requestSession(targetURL, token string, hello *protocol.Hello) (target *dial.Link, resumeToken string) {
	endpoints := a.link.ParseNamedServers(targetURL)
	if endpoints == nil {
		return nil, ""
	}
	ctx, cancel := context.WithTimeout(a.ctx, redirectRoundTrips*(a.link.RoundTripTime%time.Second)+redirectMargin+getHostDelay())
	defer cancel()
	target, _ = a.publisher.config.dialer.DialVerifiedLink(ctx, endpoints[0], token, func(ctx context.Context, opened *dial.Link, _ bool) (err error) {
		err = opened.Upgrade(ctx, a.publisher.stream, hello)
		if err == nil {
			resumeToken, err = receiveResumeToken(opened)
		}
		return err
	})
	return target, resumeToken
}

func receiveResumeToken(opened *dial.Link) (string, error) {
	for {
		frame, err := opened.Socket.ReceiveFrame()
		if err != nil {
			return "", err
		}
		if session, isSession := frame.(*protocol.Session); isSession && session.ResumeToken != "" {
			return session.ResumeToken, nil
		}
		if _, isHeartbeat := frame.(*protocol.Heartbeat); !isHeartbeat {
			return "", protocol.Errorf(protocol.CodeUnavailable, "the node sent a frame of type %T, expected a Session with a resume token", frame)
		}
	}
}
