package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// raceTimeout covers TCP, TLS and the upgrade at a round trip of 1.5 s. With waveInterval and
	// redialWaveSize it bounds a race to one dial per endpoint and about 100 redials.
	raceTimeout = 5 * time.Second
	// lagFactor times the lateness of the race's own events extends every deadline. An overloaded
	// host would otherwise take its own delay for dead nodes, and add to its load with more dials.
	lagFactor = 4
	// maxLag keeps one long stall from postponing every later step of the race.
	maxLag = 150 * time.Millisecond
	// preferenceMargin is how much longer the round trip to an earlier endpoint may be than that
	// to a later one. It exceeds the longest round trip between sites, 120 ms.
	preferenceMargin = 150 * time.Millisecond
	// handshakeMargin covers a busy node's scheduling delay. After a lost connection, any node
	// soon is better than the nearest one later.
	handshakeMargin          = 100 * time.Millisecond
	reconnectHandshakeMargin = 40 * time.Millisecond
	// probesPerStall handshakes start for each stalled one: 1, 3, 9, then 27 in total. Overloaded
	// nodes stall too, so faster growth would amplify a storm.
	probesPerStall = 2
	// avoidedRegionDelay is how long a node in the avoided region waits for a better one.
	avoidedRegionDelay = 500 * time.Millisecond
)

// handshakeFunc makes one request on a link and reads the response. isExclusive is set if no
// other handshake is pending, so that this link is expected to win.
type handshakeFunc func(ctx context.Context, link *link, isExclusive bool) error

type candidateState int

const (
	stateDialing candidateState = iota
	stateConnected
	stateHandshaking
	stateReady
	stateAvoided // Ready, but in the avoided region.
	stateFailed
)

// candidate is one dial of one endpoint.
type candidate struct {
	index      int // In race.endpoints.
	wave       int
	state      candidateState
	enteredAt  time.Time
	link       *link
	cancelDial context.CancelFunc
}

// abandon ends the pending dial or handshake. The race ignores its result.
func (c *candidate) abandon() {
	c.state = stateFailed
	c.cancelDial()
	if c.link != nil {
		_ = c.link.transport.Close()
	}
}

type transition struct {
	candidate *candidate
	link      *link
	err       error
	sentAt    time.Time
}

// race finds the first listed endpoint that answers. TCP connections, which cost a node little,
// are opened in waves. Handshakes run one at a time until one stalls, as on a paused node.
type race struct {
	connector *connector
	endpoints []Endpoint
	handshake handshakeFunc
	// firstStagger separates the first wave from the second, and waveStagger the later ones.
	firstStagger, waveStagger time.Duration
	handshakeMargin           time.Duration
	// isAfterSilence says that the previous connection timed out.
	isAfterSilence bool
	// isAfterOutage says that the previous race found no node, as when the access link is down.
	isAfterOutage bool
	avoidedRegion string
	// failover is dialed at the start, but joins candidates only in switchToFailover. It may be nil.
	failover *candidate

	startedAt  time.Time
	candidates []*candidate // Sorted by index, then by wave.
	undialed   []int
	// queued holds the endpoints of the current wave that are not dialed yet.
	queued []int
	// dialCredit counts the queued dials that failures have released.
	dialCredit  int
	nextDialAt  time.Time
	redialIndex int
	waveCount   int
	nextWaveAt  time.Time
	wakeAt      time.Time
	lag         time.Duration // The highest lateness of an event so far.
	// dialError and handshakeError are the first of their kind.
	dialError, handshakeError error

	transitions chan transition
	workers     sync.WaitGroup
}

func (r *race) run(ctx context.Context) (winner *link, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		r.closeLosers(winner)
	}()
	r.startedAt, r.transitions = time.Now(), make(chan transition)
	for index := 1; index < len(r.endpoints); index++ {
		r.undialed = append(r.undialed, index)
	}
	r.startWave(ctx, r.startedAt)
	if r.failover != nil {
		r.startDial(ctx, r.failover)
	}
	deadline := r.startedAt.Add(raceTimeout)
	timer := time.NewTimer(raceTimeout)
	defer timer.Stop()
	for now := r.startedAt; now.Before(deadline); now = time.Now() {
		r.wakeAt = deadline
		if winner := r.advance(ctx, now); winner != nil {
			return winner.link, nil
		}
		if r.countCandidates(stateFailed) == len(r.candidates) && len(r.queued) == 0 {
			break
		}
		timer.Reset(time.Until(r.wakeAt))
		select {
		case transition := <-r.transitions:
			r.lag = min(max(r.lag, time.Since(transition.sentAt)), maxLag)
			isAbandoned := transition.candidate.state == stateFailed
			r.applyTransition(transition)
			if !isAbandoned && protocol.GetCode(transition.err) == protocol.CodeRedirected {
				r.connector.recordAlternatives(transition.link, transition.link.alternatives)
				if !r.hasFailover() {
					return nil, transition.err
				}
				r.switchToFailover(time.Now())
			}
		case <-timer.C:
			r.lag = min(max(r.lag, time.Since(r.wakeAt)), maxLag)
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return nil, cmp.Or(r.handshakeError, r.dialError, fmt.Errorf("none of %d addresses answered within %v", len(r.endpoints), raceTimeout))
}

func (r *race) closeLosers(winner *link) {
	if r.failover != nil {
		r.addCandidate(r.failover)
	}
	for _, candidate := range r.candidates {
		if candidate.link != nil && candidate.link != winner {
			_ = candidate.link.transport.Close() // It ends a pending handshake.
			defer candidate.link.close()
		}
	}
	r.workers.Wait()
}

// advance starts the dials and handshakes that are due, and returns the winner if there is one.
func (r *race) advance(ctx context.Context, now time.Time) *candidate {
	if ready := r.findCandidate(stateReady); ready != nil {
		if r.isOutranked(ready, now) {
			return nil
		}
		return ready
	}
	r.expireFailoverDial(now)
	r.redialAfterOutage(ctx, now)
	hasConnection := r.startHandshakes(ctx, now)
	if r.isFailoverDue(now) {
		r.switchToFailover(now)
		hasConnection = r.startHandshakes(ctx, now)
	}
	// Time releases one dial per event, so a busy host learns of a connection before it dials more.
	for len(r.queued) > 0 && (!hasConnection || r.isAfterSilence && r.candidates[0].link != nil) && r.isDialDue(now) {
		r.dialCredit = max(0, r.dialCredit-1)
		r.startQueuedDial(ctx, now)
	}
	if hasConnection || len(r.queued) > 0 {
		return nil
	}
	isDialing := r.findCandidate(stateDialing) != nil
	if avoided := r.findCandidate(stateAvoided); avoided != nil {
		if (!isDialing && len(r.undialed) == 0) || r.isDue(avoided.enteredAt.Add(avoidedRegionDelay), now) {
			return avoided
		}
	}
	if (!isDialing && len(r.undialed) > 0) || r.isDue(r.nextWaveAt, now) {
		r.startWave(ctx, now)
	}
	return nil
}

// isDue reports whether deadline, extended for lag, has passed. If not, the race advances then.
func (r *race) isDue(deadline, now time.Time) bool {
	return r.hasPassed(deadline.Add(lagFactor*r.lag), now)
}

// isDialDeadlineDue is isDue without the extension after a silence, when most dials never complete.
func (r *race) isDialDeadlineDue(deadline, now time.Time) bool {
	if r.isAfterSilence {
		return r.hasPassed(deadline, now)
	}
	return r.isDue(deadline, now)
}

func (r *race) hasPassed(deadline, now time.Time) bool {
	if now.Before(deadline) {
		r.scheduleAdvance(deadline)
	}
	return !now.Before(deadline)
}

func (r *race) scheduleAdvance(at time.Time) {
	if at.Before(r.wakeAt) {
		r.wakeAt = at
	}
}

// isOutranked reports whether an earlier endpoint can still reach the state of later in time.
func (r *race) isOutranked(later *candidate, now time.Time) bool {
	return slices.ContainsFunc(r.candidates, func(earlier *candidate) bool {
		switch {
		case earlier.index >= later.index:
			return false
		case later.state == stateReady:
			return earlier.state == stateHandshaking && !r.isDue(r.getHandshakeDeadline(earlier), now)
		default:
			return earlier.state == stateDialing && earlier.wave <= later.wave &&
				!r.isDialDeadlineDue(earlier.enteredAt.Add(later.link.roundTrip+preferenceMargin), now)
		}
	})
}

func (r *race) getHandshakeDeadline(c *candidate) time.Time {
	allowed := 2*c.link.roundTrip + r.handshakeMargin
	if c.link.server.Scheme == "https" {
		allowed += c.link.roundTrip
	}
	return c.enteredAt.Add(allowed)
}

// startHandshakes reports whether a connection that has not stalled exists.
func (r *race) startHandshakes(ctx context.Context, now time.Time) bool {
	for {
		activeCount, probeLimit := r.countHandshakes(now)
		next := r.findCandidate(stateConnected)
		if next == nil {
			return activeCount > 0
		}
		if activeCount >= max(1, probeLimit) || r.isOutranked(next, now) {
			return true
		}
		r.startHandshake(ctx, next, now, probeLimit == 0 && r.avoidedRegion == "")
		if activeCount+1 >= probeLimit && r.avoidedRegion == "" && !r.isSuspect(next) {
			r.cancelDialsAfter(next.index)
		}
	}
}

// countHandshakes returns the number of pending handshakes that have not stalled, and how many of
// them the stalled ones justify. A failover node replaces those probes.
func (r *race) countHandshakes(now time.Time) (activeCount, probeLimit int) {
	for _, candidate := range r.candidates {
		switch {
		case candidate.state == stateAvoided:
			probeLimit += probesPerStall
		case candidate.state != stateHandshaking:
		case r.isSuspect(candidate):
			probeLimit += maxWaveSize
		case !r.hasFailover() && r.isDue(r.getHandshakeDeadline(candidate), now):
			probeLimit += probesPerStall
		default:
			activeCount++
		}
	}
	return activeCount, probeLimit
}

// isSuspect reports whether candidate counts as stalled from the start. After a timeout, the first
// endpoint is the silent node or its neighbor: if it accepts a connection at once, it is probably
// paused. If only a redial succeeds, the access link was down.
func (r *race) isSuspect(candidate *candidate) bool { return r.isAfterSilence && candidate.wave == 0 }

func (r *race) startHandshake(ctx context.Context, candidate *candidate, now time.Time, isExclusive bool) {
	candidate.state, candidate.enteredAt = stateHandshaking, now
	r.scheduleAdvance(r.getHandshakeDeadline(candidate))
	link := candidate.link
	r.workers.Go(func() {
		var err error
		if link.server.Scheme == "https" {
			err = link.startTLS(ctx, r.connector.config.TLS)
		}
		if err == nil {
			err = r.handshake(ctx, link, isExclusive)
		}
		select {
		case r.transitions <- transition{candidate, link, err, time.Now()}:
		case <-ctx.Done():
		}
	})
}

func (r *race) applyTransition(transition transition) {
	candidate := transition.candidate
	if candidate.state == stateFailed { // It was abandoned.
		if transition.err == nil {
			transition.link.close()
		}
		return
	}
	candidate.link, candidate.enteredAt = transition.link, time.Now()
	switch {
	case transition.err != nil && candidate.state == stateDialing:
		candidate.state, r.dialError = stateFailed, cmp.Or(r.dialError, transition.err)
		if r.lag > dialSpacing {
			r.dialCredit = min(laggingDialLimit-r.countCandidates(stateDialing), len(r.queued))
		}
	case transition.err != nil:
		candidate.state, r.handshakeError = stateFailed, cmp.Or(r.handshakeError, candidate.link.explainError(transition.err))
		candidate.link.close()
	case candidate.state == stateDialing:
		candidate.state = stateConnected
		if r.isAfterSilence && r.candidates[0].link == nil && candidate != r.failover {
			r.cancelDialsAfter(candidate.index)
		}
	case r.avoidedRegion != "" && candidate.link.region == r.avoidedRegion:
		candidate.state = stateAvoided
	default:
		candidate.state = stateReady
	}
}

func (r *race) addCandidate(added *candidate) *candidate {
	r.candidates = append(r.candidates, added)
	slices.SortStableFunc(r.candidates, func(a, b *candidate) int { return a.index - b.index })
	return added
}

// findCandidate returns the earliest listed candidate in state, or nil.
func (r *race) findCandidate(state candidateState) *candidate {
	for _, candidate := range r.candidates {
		if candidate.state == state {
			return candidate
		}
	}
	return nil
}

func (r *race) countCandidates(state candidateState) (count int) {
	for _, candidate := range r.candidates {
		if candidate.state == state {
			count++
		}
	}
	return count
}
