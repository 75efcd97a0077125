package dial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/covey-live/baton/client/internal/clock"
)

const (
	// RoundTimeout covers TCP, TLS and the upgrade at a round trip of 1.5 s. A slower TCP handshake extends it.
	RoundTimeout = 5 * time.Second
	// StaggerMargin, plus the round trips that a dial or handshake needs, is the wait before the next dial.
	StaggerMargin = 100 * time.Millisecond
	// outageDuration without any connection suggests that the access link is down.
	outageDuration = time.Second
)

// HandshakeFunc makes one request on a link and reads the response. isExclusive is set if no
// other handshake is pending, so that this link is expected to win.
type HandshakeFunc func(ctx context.Context, link *Link, isExclusive bool) error

// dialResult ends a TCP dial, or with isHandshake the handshake that follows it.
type dialResult struct {
	index       int
	link        *Link
	err         error
	isHandshake bool
	// isHandled is set only for a dial of a fan-out.
	isHandled chan struct{}
}

// Round finds the first node that completes a handshake. A failure starts the next listed
// endpoint. A timeout skips ahead, since silent nodes are usually neighbors, and repeats the first
// endpoint, since TCP retransmits a SYN only after 1 s.
type Round struct {
	Dialer    *Dialer
	Endpoints []Endpoint
	Token     string
	Handshake HandshakeFunc
	// RoundTripTime is the expected one.
	RoundTripTime time.Duration
	FanOut        FanOut
	// A node of AvoidedRegion wins only if no other does within outageDuration.
	AvoidedRegion string
	// UnconnectedSince is the start of this round, or of earlier ones that connected to no node.
	UnconnectedSince time.Time
	// GetHostDelay returns what a lack of CPU time adds to every answer. OnTimer gets the due time of each expired timer.
	GetHostDelay func() time.Duration
	OnTimer      func(dueAt time.Time)
	// OnAlternatives gets the nodes that a failed handshake's response has named.
	OnAlternatives func(sender *Link, servers []string)
	// WasRefused is a result: some host has reset a dial.
	WasRefused bool

	undialed                     []int
	skipIndex                    int
	hasConnected                 map[int]bool
	pendingCount, handshakeCount int
	// handshakeDeadline is when the latest handshake counts as stalled.
	handshakeDeadline time.Time
	timer             *time.Timer
	// expiry ends the round at expiresAt.
	expiry      *time.Timer
	expiresAt   time.Time
	results     chan dialResult
	workers     sync.WaitGroup
	avoidedLink *Link
	// dialError and handshakeError are the first of their kind.
	dialError, handshakeError error
}

// CountConnected returns the number of endpoints that have accepted a connection.
func (r *Round) CountConnected() int { return len(r.hasConnected) }

// Run may be called once.
func (r *Round) Run(parent context.Context) (winner *Link, err error) {
	ctx, cancel := context.WithCancel(parent)
	r.expiresAt, r.expiry = time.Now().Add(RoundTimeout), time.AfterFunc(RoundTimeout, cancel)
	defer r.expiry.Stop()
	stagger, startedAt := StaggerMargin+r.RoundTripTime, time.Now()
	advancedAt, redialedAt := startedAt, startedAt
	redials := time.NewTicker(max(StaggerMargin, r.RoundTripTime*5/4))
	defer redials.Stop()
	r.hasConnected, r.results, r.timer = map[int]bool{}, make(chan dialResult), time.NewTimer(stagger)
	defer func() {
		cancel()
		r.workers.Wait()
		if r.avoidedLink != nil && r.avoidedLink != winner {
			r.avoidedLink.Close()
		}
	}()
	for index := range r.Endpoints {
		r.undialed = append(r.undialed, index)
	}
	for r.startFirstDials(ctx); r.pendingCount > 0 && ctx.Err() == nil && (r.avoidedLink == nil || time.Since(startedAt) < outageDuration); {
		select {
		case result := <-r.results:
			hasWon := r.handleResult(ctx, result)
			if hasWon {
				return result.link, nil
			}
			if result.err == nil {
				advancedAt = time.Now()
			}
		case dueAt := <-r.timer.C:
			r.OnTimer(dueAt)
			r.timer.Reset(stagger)
			if time.Since(advancedAt) >= min(r.GetHostDelay(), RoundTimeout/2) {
				advancedAt = time.Now()
				r.skipAhead(ctx)
			} else { // The next round would start at the same silent endpoints.
				r.extendRound(r.expiresAt.Add(stagger + time.Since(dueAt)))
			}
		case <-redials.C:
			if !r.hasConnected[0] && time.Since(redialedAt) >= r.GetHostDelay() {
				redialedAt = time.Now()
				r.startDial(ctx, 0)
			}
		case <-ctx.Done():
		}
	}
	if r.avoidedLink != nil && parent.Err() == nil {
		return r.avoidedLink, nil
	}
	return nil, cmp.Or(context.Cause(parent), r.handshakeError, r.dialError, fmt.Errorf("none of %d addresses answered within %v", len(r.Endpoints), RoundTimeout))
}

// extendRound lets the round last until deadline at least.
func (r *Round) extendRound(deadline time.Time) {
	if deadline.After(r.expiresAt) {
		r.expiresAt = deadline
		r.expiry.Reset(time.Until(deadline))
	}
}

// handleResult reports whether the link of result has won.
func (r *Round) handleResult(ctx context.Context, result dialResult) bool {
	r.pendingCount--
	if result.isHandshake {
		r.handshakeCount--
	}
	r.WasRefused = r.WasRefused || errors.Is(result.err, syscall.ECONNREFUSED)
	switch {
	case !result.isHandshake && result.isHandled != nil && r.discardFanOutResult(result):
	case result.err != nil && result.isHandshake:
		r.handshakeError = cmp.Or(r.handshakeError, result.err)
		r.OnAlternatives(result.link, result.link.alternatives)
		r.dialNext(ctx, 0)
	case result.err != nil:
		if isRepeat := r.dialError != nil && result.index == 0; !isRepeat || r.pendingCount == 0 {
			r.dialNext(ctx, 0)
		}
		r.dialError = cmp.Or(r.dialError, result.err)
	case !result.isHandshake && r.hasConnected[result.index]:
		result.link.Close()
	case !result.isHandshake:
		r.startHandshake(ctx, result)
	case r.AvoidedRegion == "" || result.link.Region != r.AvoidedRegion:
		return true
	default:
		r.avoidedLink = cmp.Or(r.avoidedLink, result.link)
		if r.avoidedLink != result.link {
			result.link.Close()
		}
		r.skipAhead(ctx)
	}
	return false
}

// skipAhead dials the indexes 1, 4, 13 and 40, or the last, and then any. A DNS answer lists up to 24
// nodes of one region.
func (r *Round) skipAhead(ctx context.Context) {
	if last := len(r.Endpoints) - 1; r.skipIndex < last {
		r.skipIndex = min(3*r.skipIndex+1, last)
		r.dialNext(ctx, r.skipIndex)
	} else if index := rand.IntN(len(r.Endpoints)); len(r.undialed) > 0 {
		r.dialNext(ctx, index)
	} else if index > 0 && !r.hasConnected[index] { // The access link may have been down.
		r.startDial(ctx, index)
	}
}

// dialNext dials the first undialed endpoint from minIndex on, or else the last one.
func (r *Round) dialNext(ctx context.Context, minIndex int) {
	if len(r.undialed) > 0 {
		r.startDial(ctx, r.takeUndialed(minIndex))
	}
}

func (r *Round) takeUndialed(minIndex int) int {
	position, _ := slices.BinarySearch(r.undialed, minIndex)
	position = min(position, len(r.undialed)-1)
	index := r.undialed[position]
	r.undialed = slices.Delete(r.undialed, position, position+1)
	return index
}

func (r *Round) startDial(ctx context.Context, index int) {
	r.startWorker(ctx, func() dialResult {
		link, err := r.Dialer.DialLink(ctx, r.Endpoints[index], r.Token, anyPath)
		return dialResult{index: index, link: link, err: err}
	})
}

func (r *Round) startHandshake(ctx context.Context, result dialResult) {
	link, delay := result.link, time.Duration(0)
	if isCompeting := r.FanOut == FanOutHandshakes && result.isHandled != nil; result.index > 0 && r.handshakeCount > 0 && !isCompeting {
		delay = max(0, time.Until(r.handshakeDeadline))
	}
	if result.index > 0 && !r.hasConnected[0] && time.Since(r.UnconnectedSince) >= outageDuration {
		// The access link may have just returned, and the first endpoint should win then.
		delay = max(delay, r.RoundTripTime+StaggerMargin)
		r.startDial(ctx, 0)
	}
	isExclusive := r.handshakeCount == 0 && r.AvoidedRegion == "" && delay == 0
	if len(r.hasConnected) == 0 {
		r.extendRound(time.Now().Add(link.getHandshakeTimeout()))
	}
	r.hasConnected[result.index] = true
	r.handshakeCount++
	// Overloaded nodes are slow too, so each further handshake waits longer.
	r.handshakeDeadline = time.Now().Add(delay + 2*(link.RoundTripTime%time.Second) + time.Duration(r.handshakeCount)*StaggerMargin)
	r.timer.Reset(time.Until(r.handshakeDeadline))
	r.startWorker(ctx, func() dialResult {
		result.isHandshake, result.err = true, clock.Wait(ctx, delay)
		if result.err == nil {
			result.link, result.err = r.Dialer.completeHandshake(ctx, link, r.Handshake, isExclusive)
		}
		return result
	})
}

func (r *Round) startWorker(ctx context.Context, work func() dialResult) {
	r.pendingCount++
	r.workers.Go(func() {
		result := work()
		if ctx.Err() == nil {
			select {
			case r.results <- result:
				return
			case <-ctx.Done():
			}
		}
		if result.link != nil {
			result.link.Close()
		}
	})
}
