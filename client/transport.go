package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/covey-live/baton/client/internal/dial"
	"github.com/covey-live/baton/internal/core/uplink"
	"github.com/covey-live/baton/internal/quiclink"
)

// Transport says when a Publisher sends over QUIC. It always reaches a node over WebSocket first, and stays
// there behind a proxy, without TLS, and where UDP is blocked or slower.
type Transport string

const (
	// TransportAuto, or the zero value, uses QUIC on each path where TCP falls behind because of packet loss or a queue.
	TransportAuto Transport = "auto"
	// TransportQUIC uses it on a clean path too.
	TransportQUIC Transport = "quic"
	// TransportTCP never sends UDP.
	TransportTCP Transport = "tcp"
)

func (t Transport) validate() error {
	if t != "" && t != TransportAuto && t != TransportQUIC && t != TransportTCP {
		return fmt.Errorf("transport is %.20q, expected %s, %s or %s", t, TransportAuto, TransportQUIC, TransportTCP)
	}
	return nil
}

// pathHistory is what one path keeps between attempts, until the network changes.
type pathHistory struct {
	transport uplink.TransportHistory
	// quic is the progress of the path's last QUIC connection.
	quic quiclink.Progress
}

// findQUICPath returns the index of a path that works over QUIC, or -1.
func (p *Publisher) findQUICPath() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.IndexFunc(p.listPaths(), func(path PathStatus) bool { return path.IsQUIC && path.ConnectionCount > 0 })
}

// The remaining methods require the publisher's mutex.

// loadPathHistories precedes the attempt's first connection.
func (a *attempt) loadPathHistories() {
	p := a.publisher
	if p.pathHistories == nil {
		p.pathHistories = make([]pathHistory, len(a.routes))
	}
	a.pathHistories = p.pathHistories
	for index := range a.pathHistories {
		history := &a.pathHistories[index].transport
		history.AllowsQUIC = p.config.Transport != TransportTCP && p.config.dialer.AllowsQUIC(a.link.Endpoint, index)
		history.PrefersQUIC = p.config.Transport == TransportQUIC
		a.scheduler.SetTransportHistory(index, history)
	}
}

// reportTransportProgress precedes each Update of the scheduler.
func (a *attempt) reportTransportProgress(now time.Duration) {
	for _, c := range a.connections {
		switch {
		case c.link == nil:
		case c.IsQUIC():
			progress := c.link.QUIC.GetProgress()
			a.pathHistories[c.GetPathIndex()].quic = progress
			c.SetQUICProgress(now, progress.QUICProgress)
		case a.scheduler.NeedsTCPProgress(now, c.Connection):
			c.SetTCPProgress(c.link.GetTCPProgress())
		}
	}
}

// getJoinEndpoint alternates for QUIC between the endpoint of TCP and the node's own name, because a load
// balancer may pass no UDP.
func (a *attempt) getJoinEndpoint(c *attemptConnection) dial.Endpoint {
	route := a.routes[c.GetPathIndex()]
	if c.IsQUIC() && route.failedQUICCount%2 == 1 && a.ownEndpoint.URL != "" {
		return a.ownEndpoint
	}
	return route.endpoint
}
