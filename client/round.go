package client

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// pathRetryDelay separates the tries of a path that has failed, while another one is still trying.
const pathRetryDelay = 250 * time.Millisecond

// roundOptions say why a round is run.
type roundOptions struct {
	// targets, if not nil, are the only endpoints.
	targets []Endpoint
	// isOwnerSilent says that the current node is not heard, so the access link may be down.
	isOwnerSilent bool
	// isOwnerProbed, if set, reports whether the client is also trying to reach that node again.
	isOwnerProbed func() bool
}

// round is one search for a node. Every path runs its own, and the first to complete a handshake with
// a verified node wins: a portal answers a SYN sooner than any node.
type round struct {
	roundOptions
	handshake     handshakeFunc
	listEndpoints func(context.Context, *path) ([]Endpoint, error)
	token         string
	tls           *tls.Config
	roundTrip     time.Duration
	// isFanOut dials many endpoints at once. It follows the loss of a node that has named no standby.
	isFanOut bool
	// A node of avoidedRegion wins only if no other does within outageDuration.
	avoidedRegion string
	// unconnectedSince is the start of this round, or of earlier ones that connected to no node.
	unconnectedSince time.Time

	hasExclusiveHandshake atomic.Bool

	// The mutex guards the results, which the caller reads after run.
	mutex       sync.Mutex
	failedLinks []*link
	// connectedCount is the most nodes that answered one path's SYNs.
	connectedCount int
	// wasRefused says that some node's host has answered a dial with an error.
	wasRefused bool
}

func (r *round) run(ctx context.Context, paths []*path) (*link, error) {
	if len(paths) == 1 {
		return r.runPath(ctx, paths[0])
	}
	pathsCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var winner atomic.Pointer[link]
	var failedCount atomic.Int64
	var workers sync.WaitGroup
	failures := make([]error, len(paths))
	for index, p := range paths {
		workers.Go(func() {
			for {
				opened, err := r.runPath(pathsCtx, p)
				if err == nil {
					if cancel(); !winner.CompareAndSwap(nil, opened) {
						opened.close()
					}
				}
				if pathsCtx.Err() != nil {
					return
				}
				isFirstFailure := failures[index] == nil
				if failures[index] = err; isFirstFailure && failedCount.Add(1) == int64(len(paths)) {
					cancel()
				}
				_ = sleepFor(pathsCtx, pathRetryDelay)
			}
		})
	}
	if workers.Wait(); winner.Load() != nil {
		return winner.Load(), nil
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return nil, pathErrors(failures)
}

func (r *round) runPath(ctx context.Context, p *path) (*link, error) {
	endpoints, err := r.targets, context.Cause(ctx)
	if endpoints == nil && err == nil {
		endpoints, err = r.listEndpoints(ctx, p)
	}
	if err != nil {
		return nil, p.describeError(err)
	}
	dial := staggeredDial{round: r, path: p, endpoints: endpoints}
	opened, err := dial.run(ctx)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.connectedCount, r.wasRefused = max(r.connectedCount, len(dial.hasConnected)), r.wasRefused || dial.wasRefused
	return opened, err
}

// completeHandshake lets one handshake at a time be exclusive, over all paths.
func (r *round) completeHandshake(ctx context.Context, opened *link, isAlone bool) error {
	isExclusive := false
	err := opened.completeHandshake(ctx, r.handshake, func() bool {
		isExclusive = isAlone && r.hasExclusiveHandshake.CompareAndSwap(false, true)
		return isExclusive
	})
	if err == nil && r.avoidedRegion != "" {
		err = opened.waitForRegion(ctx)
	}
	if err != nil && isExclusive {
		r.hasExclusiveHandshake.Store(false)
	}
	return err
}

func (r *round) recordFailedLink(failed *link) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failedLinks = append(r.failedLinks, failed)
}

// pathErrors has the error of each path. Unlike errors.Join, it has one line.
type pathErrors []error

func (e pathErrors) Error() (text string) {
	for index, err := range e {
		if index > 0 {
			text += "; "
		}
		text += err.Error()
	}
	return text
}

func (e pathErrors) Unwrap() []error { return e }

// isUntrusted reports whether every path has reached something other than a node.
func isUntrusted(err error) bool {
	if failures, isBond := errors.AsType[pathErrors](err); isBond {
		for _, failure := range failures {
			if !isUntrusted(failure) {
				return false
			}
		}
		return true
	}
	return isError[*tls.CertificateVerificationError](err) || isError[tls.RecordHeaderError](err)
}
