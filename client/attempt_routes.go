package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/covey-live/baton/protocol"
)

// The functions of this file require the publisher's mutex.

// joinRoute is how one path reaches the owner.
type joinRoute struct {
	endpoint Endpoint
	// hasWorked says that endpoint has served this path. lastError is the cause of its last failed dial.
	hasWorked bool
	lastError error
}

func (r *joinRoute) markWorking(opened *link) {
	r.endpoint, r.hasWorked = Endpoint{URL: opened.endpoint.URL, Address: opened.address}, true
}

// recordFailedJoin alternates between the address of the Hello, which may be of an IP version that the
// path lacks or lead to a load balancer, and the node's name. A timeout at an address that has worked is an outage.
func (a *attempt) recordFailedJoin(m *member, err error) {
	if m.IsSwitch() {
		return
	}
	route := &a.routes[m.GetPathIndex()]
	isTimeout := errors.Is(err, context.DeadlineExceeded) || isError[silenceError](err)
	if route.lastError = err; !isTimeout { // The access link may be down, and the node must then keep its grace period.
		a.dialFailedAt = time.Now()
	}
	byAddress := Endpoint{URL: a.link.endpoint.URL, Address: a.link.address}
	switch reported := findNodeError(err); {
	case reported != nil:
		isOtherNode := reported.Code == protocol.CodeUnavailable || reported.Code == protocol.CodeBadRequest // The latter is from version 1.
		if isOtherNode && a.ownEndpoint != (Endpoint{}) {
			route.endpoint, route.hasWorked = a.ownEndpoint, false
		}
	case route.hasWorked && isTimeout:
	case route.endpoint == byAddress:
		route.endpoint, route.hasWorked = cmp.Or(a.ownEndpoint, Endpoint{URL: byAddress.URL}), false
	default:
		route.endpoint, route.hasWorked = byAddress, false
	}
}

// updateRoutes passes on what the scheduler has learned. The standby stays on its path while that works.
func (a *attempt) updateRoutes(now time.Duration) {
	p, route := a.publisher, a.standbyRoute
	for index, transports := range p.transports {
		p.connector.paths[index].setTransports(transports)
	}
	if route.path == nil {
		route.path = a.link.path
	}
	status := a.scheduler.GetPathStatus(now, route.path.index)
	for _, other := range p.connector.paths {
		if status.ConnectionCount == 0 {
			route.path, status = other, a.scheduler.GetPathStatus(now, other.index)
		}
	}
	route.dial = route.path.chooseDial(false)
	if a.isResumed && status.ConnectionCount > 0 && route != a.standbyRoute {
		a.standbyRoute = route
		a.observer.setStandbyRoute(route)
	}
}
