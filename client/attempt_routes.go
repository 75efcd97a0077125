package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/covey-live/baton/client/internal/dial"
	"github.com/covey-live/baton/protocol"
)

// joinRoute is how one path reaches the node of an attempt.
type joinRoute struct {
	endpoint dial.Endpoint
	// hasWorked says that endpoint has served this path. lastError is the cause of its last failed dial.
	hasWorked       bool
	lastError       error
	failedQUICCount int
}

// recordFailedJoin moves a path to the node's own name if a load balancer has chosen another node.
// After a failure of the network, the path alternates between that name and the address of the Hello,
// whose IP version it may lack. In an outage of all paths, it keeps an endpoint that has worked. It requires the
// publisher's mutex.
func (a *attempt) recordFailedJoin(c *attemptConnection, err error) {
	route, reported := &a.routes[c.GetPathIndex()], findNodeError(err)
	if c.IsQUIC() { // That says nothing about TCP.
		route.failedQUICCount++
		return
	}
	route.lastError = err
	if !errors.Is(err, context.DeadlineExceeded) && !isError[dial.SilenceError](err) { // In an outage the node keeps its grace period.
		a.dialFailedAt = time.Now()
	}
	switch {
	case reported != nil:
		if reported.Code == protocol.CodeUnavailable {
			route.endpoint = cmp.Or(a.ownEndpoint, route.endpoint)
		}
	case c.endpoint != route.endpoint, route.hasWorked && a.scheduler.IsSilent(a.getElapsed()):
	case route.endpoint == a.link.Endpoint:
		route.endpoint, route.hasWorked = cmp.Or(a.ownEndpoint, dial.Endpoint{URL: a.link.Endpoint.URL}), false
	default:
		route.endpoint, route.hasWorked = a.link.Endpoint, false
	}
}
