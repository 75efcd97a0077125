package client

import (
	"context"
	"errors"
)

var errNetworkChanged = errors.New("the host has changed its network")

// NotifyNetworkChange replaces every connection at once, and ends the delay before a retry. Call it when
// the system has changed its default route. Without it, the Publisher first waits for the old connections' silence.
func (p *Publisher) NotifyNetworkChange() {
	if predecessor := p.predecessor.Load(); predecessor != nil {
		predecessor.NotifyNetworkChange()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.leaveNetwork(errNetworkChanged)
	p.pathHistories = nil
	p.network, p.leaveNetwork = context.WithCancelCause(p.ctx)
}

func (p *Publisher) getNetworkContext() context.Context {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.network
}

// failAfter ends the attempt with ctx, unless stop is called first.
func (a *attempt) failAfter(ctx context.Context) (stop func() bool) {
	return context.AfterFunc(ctx, func() { a.fail(context.Cause(ctx)) })
}
