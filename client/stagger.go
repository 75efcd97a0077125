package client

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
)

const (
	// roundTimeout covers TCP, TLS and the upgrade at a round trip of 1.5 s. A slower TCP handshake extends it.
	roundTimeout = 5 * time.Second
	// staggerMargin, plus the round trips that a dial or handshake needs, is the wait before the next dial.
	staggerMargin = 100 * time.Millisecond
	// outageDuration without any connection suggests that the access link is down.
	outageDuration = time.Second
)

// handshakeFunc makes one request on a link and reads the response. isExclusive is set if no
// other handshake is pending, so that this link is expected to win.
type handshakeFunc func(ctx context.Context, link *link, isExclusive bool) error

// dialResult ends a TCP dial, or with isHandshake the handshake that follows it.
type dialResult struct {
	index       int
	link        *link
	err         error
	isHandshake bool
	// isHandled is set only for a dial of a fan-out.
	isHandled chan struct{}
}

// staggeredDial returns the first node that completes a handshake. A failure starts the next listed
// endpoint. A timeout skips ahead, since silent nodes are usually neighbors, and repeats the first
// endpoint, since TCP retransmits a SYN only after 1 s.
type staggeredDial struct {
	connector *connector
	endpoints []Endpoint
	handshake handshakeFunc
	fanOut    fanOut
	// A node of avoidedRegion wins only if no other does within outageDuration.
	avoidedRegion string
	// unconnectedSince is the start of this round, or of earlier ones that connected to no node.
	unconnectedSince time.Time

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
	avoidedLink *link
	// dialError and handshakeError are the first of their kind.
	dialError, handshakeError error
	// wasRefused says that some host has reset a dial.
	wasRefused bool
}

func (d *staggeredDial) run(parent context.Context) (winner *link, err error) {
	ctx, cancel := context.WithCancel(parent)
	d.expiresAt, d.expiry = time.Now().Add(roundTimeout), time.AfterFunc(roundTimeout, cancel)
	defer d.expiry.Stop()
	stagger, startedAt := staggerMargin+d.connector.roundTrip, time.Now()
	advancedAt, redialedAt := startedAt, startedAt
	redials := time.NewTicker(max(staggerMargin, d.connector.roundTrip*5/4))
	defer redials.Stop()
	d.hasConnected, d.results, d.timer = map[int]bool{}, make(chan dialResult), time.NewTimer(stagger)
	defer func() {
		cancel()
		d.workers.Wait()
		if d.avoidedLink != nil && d.avoidedLink != winner {
			d.avoidedLink.close()
		}
	}()
	for index := range d.endpoints {
		d.undialed = append(d.undialed, index)
	}
	for d.startFirstDials(ctx); d.pendingCount > 0 && ctx.Err() == nil && (d.avoidedLink == nil || time.Since(startedAt) < outageDuration); {
		select {
		case result := <-d.results:
			if d.handleResult(ctx, result) {
				return result.link, nil
			}
			if result.err == nil {
				advancedAt = time.Now()
			}
		case dueAt := <-d.timer.C:
			d.connector.lateness.recordTimer(dueAt)
			if d.timer.Reset(stagger); time.Since(advancedAt) >= min(getHostDelay(), roundTimeout/2) {
				advancedAt = time.Now()
				d.skipAhead(ctx)
			} else { // The next round would start at the same silent endpoints.
				d.extendRound(d.expiresAt.Add(stagger + time.Since(dueAt)))
			}
		case <-redials.C:
			if !d.hasConnected[0] && time.Since(redialedAt) >= getHostDelay() {
				redialedAt = time.Now()
				d.startDial(ctx, 0)
			}
		case <-ctx.Done():
		}
	}
	if d.avoidedLink != nil && parent.Err() == nil {
		return d.avoidedLink, nil
	}
	return nil, cmp.Or(context.Cause(parent), d.handshakeError, d.dialError, fmt.Errorf("none of %d addresses answered within %v", len(d.endpoints), roundTimeout))
}

// extendRound lets the round last until deadline at least.
func (d *staggeredDial) extendRound(deadline time.Time) {
	if deadline.After(d.expiresAt) {
		d.expiresAt = deadline
		d.expiry.Reset(time.Until(deadline))
	}
}

// handleResult reports whether the link of result has won.
func (d *staggeredDial) handleResult(ctx context.Context, result dialResult) bool {
	if d.pendingCount--; result.isHandshake {
		d.handshakeCount--
	}
	d.wasRefused = d.wasRefused || errors.Is(result.err, syscall.ECONNREFUSED)
	switch {
	case !result.isHandshake && result.isHandled != nil && d.discardFanOutResult(result):
	case result.err != nil && result.isHandshake:
		d.handshakeError = cmp.Or(d.handshakeError, result.err)
		d.connector.recordAlternatives(result.link, result.link.alternatives)
		d.dialNext(ctx, 0)
	case result.err != nil:
		if isRepeat := d.dialError != nil && result.index == 0; !isRepeat || d.pendingCount == 0 {
			d.dialNext(ctx, 0)
		}
		d.dialError = cmp.Or(d.dialError, result.err)
	case !result.isHandshake && d.hasConnected[result.index]:
		result.link.close()
	case !result.isHandshake:
		d.startHandshake(ctx, result)
	case d.avoidedRegion == "" || result.link.region != d.avoidedRegion:
		return true
	default:
		if d.avoidedLink = cmp.Or(d.avoidedLink, result.link); d.avoidedLink != result.link {
			result.link.close()
		}
		d.skipAhead(ctx)
	}
	return false
}

// skipAhead dials the indexes 1, 4, 13 and 40, or the last, and then any. A DNS answer lists up to 24
// nodes of one region.
func (d *staggeredDial) skipAhead(ctx context.Context) {
	if last := len(d.endpoints) - 1; d.skipIndex < last {
		d.skipIndex = min(3*d.skipIndex+1, last)
		d.dialNext(ctx, d.skipIndex)
	} else if index := rand.IntN(len(d.endpoints)); len(d.undialed) > 0 {
		d.dialNext(ctx, index)
	} else if index > 0 && !d.hasConnected[index] { // The access link may have been down.
		d.startDial(ctx, index)
	}
}

// dialNext dials the first undialed endpoint from minIndex on, or else the last one.
func (d *staggeredDial) dialNext(ctx context.Context, minIndex int) {
	if len(d.undialed) > 0 {
		d.startDial(ctx, d.takeUndialed(minIndex))
	}
}

func (d *staggeredDial) takeUndialed(minIndex int) int {
	position, _ := slices.BinarySearch(d.undialed, minIndex)
	position = min(position, len(d.undialed)-1)
	index := d.undialed[position]
	d.undialed = slices.Delete(d.undialed, position, position+1)
	return index
}

func (d *staggeredDial) startDial(ctx context.Context, index int) {
	d.startWorker(ctx, func() dialResult {
		link, err := dialLink(ctx, d.connector.config, d.endpoints[index], d.connector.token, anyPath)
		return dialResult{index: index, link: link, err: err}
	})
}

func (d *staggeredDial) startHandshake(ctx context.Context, result dialResult) {
	link, delay := result.link, time.Duration(0)
	if isCompeting := d.fanOut == fanOutHandshakes && result.isHandled != nil; result.index > 0 && d.handshakeCount > 0 && !isCompeting {
		delay = max(0, time.Until(d.handshakeDeadline))
	}
	if result.index > 0 && !d.hasConnected[0] && time.Since(d.unconnectedSince) >= outageDuration {
		// The access link may have just returned, and the first endpoint should win then.
		delay = max(delay, d.connector.roundTrip+staggerMargin)
		d.startDial(ctx, 0)
	}
	isExclusive := d.handshakeCount == 0 && d.avoidedRegion == "" && delay == 0
	if len(d.hasConnected) == 0 {
		d.extendRound(time.Now().Add(link.getHandshakeTimeout()))
	}
	d.hasConnected[result.index] = true
	d.handshakeCount++
	// Overloaded nodes are slow too, so each further handshake waits longer.
	d.handshakeDeadline = time.Now().Add(delay + 2*(link.roundTrip%time.Second) + time.Duration(d.handshakeCount)*staggerMargin)
	d.timer.Reset(time.Until(d.handshakeDeadline))
	d.startWorker(ctx, func() dialResult {
		if result.isHandshake, result.err = true, sleepFor(ctx, delay); result.err == nil {
			result.link, result.err = completeHandshake(ctx, d.connector.config, link, d.handshake, isExclusive)
		}
		return result
	})
}

func (d *staggeredDial) startWorker(ctx context.Context, work func() dialResult) {
	d.pendingCount++
	d.workers.Go(func() {
		result := work()
		if ctx.Err() == nil {
			select {
			case d.results <- result:
				return
			case <-ctx.Done():
			}
		}
		if result.link != nil {
			result.link.close()
		}
	})
}
