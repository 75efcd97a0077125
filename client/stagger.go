package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/covey-live/baton/internal/core/uplink"
)

const (
	// roundTimeout covers TCP, TLS and the upgrade at a round trip of 1.5 s.
	roundTimeout = 5 * time.Second
	// staggerMargin, plus the round trips that a dial or handshake needs, is the wait before the next dial.
	staggerMargin = 100 * time.Millisecond
	// outageDuration without any connection suggests that the access link is down.
	outageDuration = time.Second
	// probeInterval separates the SYNs that wait for the access link. TCP repeats one only after 1 s.
	probeInterval = 50 * time.Millisecond
	// dialWakeupCount is how many goroutine wake-ups a dial and its handshake need. On a host that is short
	// of CPU time each is as late as a timer, which says nothing about the node.
	dialWakeupCount = 8

	// A fan-out dials the first denseFanOutCount endpoints, and every fanOutStride-th up to lastFanOutIndex
	// and the last, fanOutInterval apart. A DNS answer lists up to 4 nodes of a site and 24 of a region.
	denseFanOutCount, fanOutStride, lastFanOutIndex = 8, 4, 32
	fanOutInterval                                  = 4 * time.Millisecond
	// preferenceMargin is how much longer the round trip to an earlier endpoint of a fan-out may be than
	// that to a later one. It exceeds the longest round trip between sites.
	preferenceMargin = 150 * time.Millisecond
)

// handshakeFunc makes one request on a link and reads the response. isExclusive is set if no
// other handshake is pending, so that this link is expected to win.
type handshakeFunc func(ctx context.Context, link *link, isExclusive bool) error

// candidate is one dial of one endpoint, and the handshake that follows it.
type candidate struct {
	index     int
	startedAt time.Time
	cancel    context.CancelFunc
	// A later endpoint that has connected waits for this dial until its own round trip and headStart have passed.
	headStart   time.Duration
	link        *link
	err         error
	isHandshake bool
}

// staggeredDial returns the first node that completes a handshake over one path. A failure starts the
// next listed endpoint. A timeout skips ahead, since silent nodes are usually neighbors. Dials are
// SYNs, which cost a node little, and handshakes run one at a time until one stalls.
type staggeredDial struct {
	*round
	path      *path
	endpoints []Endpoint

	undialed, fanOutQueue []int
	skipIndex             int
	// probeIndex is the first endpoint whose dial has not failed.
	probeIndex              int
	hasConnected, hasFailed map[int]bool
	dialing, connected      []*candidate
	handshakeCount          int
	// handshakeDeadline is when the latest handshake counts as stalled.
	handshakeDeadline         time.Time
	skipAt, probeAt, fanOutAt time.Time
	// timerLateness is the most by which run has woken after its deadline.
	timerLateness time.Duration
	// timeout restarts at the first connection, since the access link may return at the end of a round.
	timeout     *time.Timer
	results     chan *candidate
	workers     sync.WaitGroup
	avoidedLink *link
	// dialError and handshakeError are the first of their kind.
	dialError, handshakeError error
	wasRefused                bool
}

func (d *staggeredDial) run(parent context.Context) (winner *link, err error) {
	ctx, cancel := context.WithCancel(parent)
	startedAt, timer := time.Now(), time.NewTimer(roundTimeout)
	d.timeout = time.AfterFunc(roundTimeout, cancel)
	defer func() {
		d.timeout.Stop()
		cancel()
		d.workers.Wait()
		for _, waiting := range d.connected {
			waiting.link.close()
		}
		if d.avoidedLink != nil && d.avoidedLink != winner {
			d.avoidedLink.close()
		}
	}()
	for d.start(ctx, startedAt); d.hasWork() && ctx.Err() == nil && (d.avoidedLink == nil || time.Since(startedAt) < outageDuration); {
		wakeAt := d.advance(ctx, time.Now())
		timer.Reset(time.Until(wakeAt))
		select {
		case result := <-d.results:
			if d.handleResult(ctx, result) {
				return result.link, nil
			}
		case <-timer.C:
			runtime.Gosched() // A timer's goroutine skips the run queue, in which a finished dial may be waiting.
			d.timerLateness = max(d.timerLateness, time.Since(wakeAt))
		case <-ctx.Done():
		}
	}
	if d.avoidedLink != nil && parent.Err() == nil {
		return d.avoidedLink, nil
	}
	return nil, cmp.Or(context.Cause(parent), d.handshakeError, d.dialError, d.path.describeError(fmt.Errorf("none of %d addresses answered within %v", len(d.endpoints), roundTimeout)))
}

func (d *staggeredDial) start(ctx context.Context, now time.Time) {
	d.hasConnected, d.hasFailed, d.results = map[int]bool{}, map[int]bool{}, make(chan *candidate)
	for index := 1; index < len(d.endpoints); index++ {
		if d.isFanOut && (index < denseFanOutCount || index <= lastFanOutIndex && index%fanOutStride == 0 || index == len(d.endpoints)-1) {
			d.fanOutQueue = append(d.fanOutQueue, index)
		} else {
			d.undialed = append(d.undialed, index)
		}
	}
	d.skipAt, d.probeAt, d.fanOutAt = now.Add(staggerMargin+d.roundTrip), now.Add(d.getFirstProbeDelay()), now.Add(fanOutInterval)
	if now.Sub(d.unconnectedSince) >= outageDuration {
		d.probeAt = now.Add(d.getProbeInterval(now))
	}
	if first := d.startDial(ctx, 0, d.isOwnerSilent); d.isFanOut {
		first.headStart, d.skipAt = preferenceMargin, d.skipAt.Add(preferenceMargin+time.Duration(len(d.fanOutQueue))*fanOutInterval)
		d.probeAt = d.skipAt
	}
}

// getFirstProbeDelay lets a node that works answer a single dial.
func (d *staggeredDial) getFirstProbeDelay() time.Duration {
	return max(staggerMargin, d.roundTrip*5/4)
}

func (d *staggeredDial) hasWork() bool {
	return len(d.dialing)+len(d.connected)+len(d.fanOutQueue)+d.handshakeCount > 0
}

// advance starts the dials and handshakes that are due, and returns when the next one is.
func (d *staggeredDial) advance(ctx context.Context, now time.Time) (wakeAt time.Time) {
	wakeAt = now.Add(roundTimeout)
	isDue := func(at time.Time) bool {
		if at.After(now) && at.Before(wakeAt) {
			wakeAt = at
		}
		return !at.After(now)
	}
	for len(d.connected) > 0 && isDue(d.getHandshakeTime(d.connected[0])) {
		d.startHandshake(ctx, now)
	}
	// A busy host learns of a connection before it dials more, since each wake-up starts one dial.
	for len(d.fanOutQueue) > 0 && (len(d.hasConnected) == 0 || d.isOwnerSilent) && isDue(d.fanOutAt) {
		d.startDial(ctx, d.fanOutQueue[0], true).headStart = preferenceMargin
		d.fanOutQueue, d.fanOutAt = d.fanOutQueue[1:], now.Add(fanOutInterval)
	}
	if len(d.fanOutQueue) > 0 && len(d.hasConnected) > 0 && !d.isOwnerSilent {
		d.undialed, d.fanOutQueue = slices.Sorted(slices.Values(append(d.undialed, d.fanOutQueue...))), nil
	}
	localDelay := min(dialWakeupCount*d.timerLateness, outageDuration)
	for isDue(d.skipAt.Add(localDelay)) {
		d.skipAt = now.Add(staggerMargin + d.roundTrip + now.Sub(d.unconnectedSince)/10)
		d.skipAhead(ctx)
	}
	for d.probeIndex < len(d.endpoints) && !d.hasConnected[d.probeIndex] && isDue(d.probeAt.Add(localDelay)) {
		d.probeAt = now.Add(d.getProbeInterval(now))
		d.startDial(ctx, d.probeIndex, true)
	}
	return wakeAt
}

// getProbeInterval is short only while nothing else would notice the return of the access link.
func (d *staggeredDial) getProbeInterval(now time.Time) time.Duration {
	if len(d.hasConnected) > 0 || d.path.chooseDial(true) == uplink.DialQUIC || d.isOwnerProbed != nil && d.isOwnerProbed() {
		return 4*staggerMargin + d.roundTrip
	}
	return getProbeInterval(now.Sub(d.unconnectedSince))
}

// getProbeInterval grows after 10 s, by 1% of the further outage.
func getProbeInterval(outage time.Duration) time.Duration {
	return min(probeInterval+max(0, outage-10*time.Second)/100, maxRetryDelay)
}

// getHandshakeTime returns when the first connected candidate may start its handshake.
func (d *staggeredDial) getHandshakeTime(next *candidate) (at time.Time) {
	// Paused nodes answer SYNs, and only their handshakes tell them from the others.
	if next.link.quic != nil && next.index == 0 || d.isFanOut && d.isOwnerSilent {
		return at
	}
	if next.index > 0 && d.handshakeCount > 0 {
		at = d.handshakeDeadline
	}
	if d.isOwnerProbed != nil && d.isOwnerProbed() { // If the access link has returned, the owner answers first.
		at = later(at, next.link.connectedAt.Add(staggerMargin))
	}
	for _, earlier := range d.dialing {
		if earlier.index < next.index && earlier.headStart > 0 {
			at = later(at, earlier.startedAt.Add(next.link.roundTrip+earlier.headStart))
		}
	}
	return at
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// handleResult reports whether the link of result has won.
func (d *staggeredDial) handleResult(ctx context.Context, result *candidate) bool {
	if !result.isHandshake {
		d.handleDialResult(ctx, result)
		return false
	}
	switch d.handshakeCount--; {
	case result.err != nil:
		d.handshakeError = cmp.Or(d.handshakeError, result.link.explainError(result.err))
		d.recordFailedLink(result.link)
		result.link.close()
		d.dialNext(ctx, 0, false)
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

func (d *staggeredDial) handleDialResult(ctx context.Context, result *candidate) {
	d.dialing = slices.DeleteFunc(d.dialing, func(listed *candidate) bool { return listed == result })
	switch {
	case d.hasConnected[result.index]:
		if result.link != nil {
			result.link.close()
		}
	case errors.Is(result.err, context.Canceled):
	case result.err != nil:
		if !d.hasFailed[result.index] && !d.isFanOut || len(d.dialing)+len(d.fanOutQueue)+len(d.connected)+d.handshakeCount == 0 {
			d.dialNext(ctx, 0, false)
		}
		d.dialError, d.wasRefused = cmp.Or(d.dialError, result.err), d.wasRefused || errors.Is(result.err, syscall.ECONNREFUSED)
		for d.hasFailed[result.index] = true; d.hasFailed[d.probeIndex]; {
			d.probeIndex, d.probeAt = d.probeIndex+1, later(d.probeAt, time.Now().Add(d.getFirstProbeDelay()))
		}
	default:
		d.addConnected(ctx, result)
	}
}

func (d *staggeredDial) addConnected(ctx context.Context, added *candidate) {
	if added.index > 0 && len(d.hasConnected) == 0 && time.Since(d.unconnectedSince) >= outageDuration {
		// The access link may have just returned, and the first endpoint should win then.
		d.startDial(ctx, 0, true).headStart = staggerMargin
	}
	if len(d.hasConnected) == 0 {
		d.timeout.Reset(roundTimeout)
	}
	d.hasConnected[added.index] = true
	for _, other := range d.dialing {
		if other.index == added.index { // Its node then does not have to accept it.
			other.cancel()
		}
	}
	position, _ := slices.BinarySearchFunc(d.connected, added.index, func(listed *candidate, index int) int { return listed.index - index })
	d.connected = slices.Insert(d.connected, position, added)
	d.skipAt = later(d.skipAt, d.getHandshakeTime(added).Add(staggerMargin))
}

// skipAhead dials the indexes 1, 4, 13 and 40, or the last, and then any.
func (d *staggeredDial) skipAhead(ctx context.Context) {
	if last := len(d.endpoints) - 1; d.skipIndex < last {
		d.skipIndex = min(3*d.skipIndex+1, last)
		d.dialNext(ctx, d.skipIndex, true)
	} else if index := rand.IntN(len(d.endpoints)); len(d.undialed) > 0 {
		d.dialNext(ctx, index, true)
	} else if index != d.probeIndex && !d.hasConnected[index] { // The access link may have been down.
		d.startDial(ctx, index, true)
	}
}

// dialNext dials the first undialed endpoint from minIndex on, or else the last one.
func (d *staggeredDial) dialNext(ctx context.Context, minIndex int, isProbe bool) {
	if len(d.undialed) > 0 {
		position, _ := slices.BinarySearch(d.undialed, minIndex)
		position = min(position, len(d.undialed)-1)
		d.startDial(ctx, d.undialed[position], isProbe)
		d.undialed = slices.Delete(d.undialed, position, position+1)
	}
}

func (d *staggeredDial) startDial(ctx context.Context, index int, isProbe bool) *candidate {
	// A SYN that is older than its retransmission only repeats a later one.
	d.dialing = slices.DeleteFunc(d.dialing, func(older *candidate) bool {
		isRepeat := older.index == index && older.headStart == 0 && older != d.dialing[0] && time.Since(older.startedAt) > outageDuration
		if isRepeat {
			older.cancel()
		}
		return isRepeat
	})
	dialCtx, cancel := context.WithCancel(ctx)
	started := &candidate{index: index, startedAt: time.Now(), cancel: cancel}
	request := dialRequest{path: d.path, endpoint: d.endpoints[index], token: d.token, tls: d.tls, dial: d.path.chooseDial(isProbe), roundTrip: d.roundTrip}
	d.dialing = append(d.dialing, started)
	d.startWorker(ctx, started, func() {
		defer cancel()
		started.link, started.err = dialLink(dialCtx, request)
	})
	return started
}

func (d *staggeredDial) startHandshake(ctx context.Context, now time.Time) {
	next := d.connected[0]
	isAlone := d.handshakeCount == 0 && d.avoidedRegion == ""
	d.connected, d.handshakeCount = d.connected[1:], d.handshakeCount+1
	// Overloaded nodes are slow too, so each further handshake waits longer.
	d.handshakeDeadline = now.Add(2*(next.link.roundTrip%time.Second) + time.Duration(d.handshakeCount)*staggerMargin)
	d.skipAt, next.isHandshake = d.handshakeDeadline, true
	d.startWorker(ctx, next, func() { next.err = d.completeHandshake(ctx, next.link, isAlone) })
}

func (d *staggeredDial) startWorker(ctx context.Context, subject *candidate, work func()) {
	d.workers.Go(func() {
		if work(); ctx.Err() == nil {
			select {
			case d.results <- subject:
				return
			case <-ctx.Done():
			}
		}
		if subject.link != nil {
			subject.link.close()
		}
	})
}
