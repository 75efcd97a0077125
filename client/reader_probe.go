package client

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/covey-live/baton/client/internal/clock"
	"github.com/covey-live/baton/client/internal/dial"
)

// responseProbeDelay, plus two round trips, exceeds the quorum read that precedes the response to a read. It doubles with each probe.
const responseProbeDelay = 400 * time.Millisecond

// awaitResponse is requestData, but sets Reader.successor and fails if the node stops answering and another one answers.
// A node sends no heartbeat before its response, which may wait for a takeover.
func (r *Reader) awaitResponse(ctx context.Context) (*http.Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	link, startedAt, successors := r.link, time.Now(), make(chan *dial.Link)
	go func() {
		successor := r.connector.findSuccessor(ctx, link.Endpoint, responseProbeDelay+2*link.RoundTripTime)
		if successor != nil {
			link.CloseWithCause(dial.SilenceError{Duration: time.Since(startedAt)})
		}
		successors <- successor
	}()
	response, err := r.requestData()
	cancel()
	r.successor = <-successors
	if r.successor != nil {
		return nil, dial.SilenceError{Duration: time.Since(startedAt)}
	}
	return response, err
}

// findSuccessor runs rounds that start at current, after delay and then ever less often, until another
// node wins one. It returns nil once ctx ends.
func (c *connector) findSuccessor(ctx context.Context, current dial.Endpoint, delay time.Duration) *dial.Link {
	for ; clock.Wait(ctx, delay+getHostDelay()) == nil; delay *= 2 {
		listed, _ := c.listEndpoints(ctx) // Without an answer there is no other node to try.
		others := slices.DeleteFunc(listed, func(endpoint dial.Endpoint) bool { return endpoint == current })
		if len(others) == 0 {
			continue
		}
		winner, err := c.openLinkTo(ctx, slices.Insert(others, 0, current), probeLiveness)
		switch {
		case err != nil:
		case winner.Endpoint == current:
			winner.Close()
		default:
			c.refusedAt[current] = time.Now()
			return winner
		}
	}
	return nil
}
