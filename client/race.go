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
	// waveInterval, plus the last round trip, separates waves while no node answers.
	waveInterval = 100 * time.Millisecond
	// The second wave dials the first denseSampleCount endpoints, and every sampleStride-th up to
	// lastSampleIndex or the last one. A DNS answer holds up to 4 nodes of a site and a region has
	// up to 6 sites, so this wave reaches past a failed region.
	denseSampleCount = 8
	sampleStride     = 4
	lastSampleIndex  = 32
	// dialSpacing separates the dials of a wave, so that among equally distant nodes the first
	// connects in time to cancel the others before their nodes accept them.
	dialSpacing = 4 * time.Millisecond
	// laggingDialLimit is how many dials stay pending once lag has stretched dialSpacing.
	laggingDialLimit = 2
	// A later wave dials maxWaveSize further endpoints if no dial is pending. Otherwise the fault
	// may be this host's or its link's, and wave n dials only n*timedWaveGrowth, or redialWaveSize
	// once all were dialed.
	maxWaveSize     = 16
	timedWaveGrowth = 2
	redialWaveSize  = 3
	// lagFactor times the lateness of the race's own events extends every deadline. An overloaded
	// host would otherwise take its own delay for dead nodes, and add to its load with more dials.
	lagFactor = 4
	// maxLag keeps one long stall from postponing every later step of the race.
	maxLag = 150 * time.Millisecond
	// connectedRedialDelay keeps redials from filling the listen queue of a paused node.
	connectedRedialDelay = time.Second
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
			r.applyTransition(transition)
			if protocol.GetCode(transition.err) == protocol.CodeRedirected {
				r.connector.recordAlternatives(transition.link, transition.link.alternatives)
				return nil, transition.err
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
	r.redialAfterOutage(ctx, now)
	hasConnection := r.startHandshakes(ctx, now)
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
	if !now.Before(deadline.Add(lagFactor * r.lag)) {
		return true
	}
	r.scheduleAdvance(deadline)
	return false
}

func (r *race) scheduleAdvance(deadline time.Time) {
	if extended := deadline.Add(lagFactor * r.lag); extended.Before(r.wakeAt) {
		r.wakeAt = extended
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
				!r.isDue(r.adjustDialDeadline(earlier.enteredAt.Add(later.link.roundTrip+preferenceMargin)), now)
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
// them the stalled ones justify.
func (r *race) countHandshakes(now time.Time) (activeCount, probeLimit int) {
	for _, candidate := range r.candidates {
		switch {
		case candidate.state == stateAvoided:
			probeLimit += probesPerStall
		case candidate.state != stateHandshaking:
		case r.isSuspect(candidate):
			probeLimit += maxWaveSize
		case r.isDue(r.getHandshakeDeadline(candidate), now):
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

// cancelDialsAfter returns the pending dials of later endpoints to the undialed ones.
func (r *race) cancelDialsAfter(index int) {
	for _, candidate := range r.candidates {
		if candidate.state == stateDialing && candidate.index > index {
			candidate.cancelDial()
			candidate.state, r.undialed = stateFailed, append(r.undialed, candidate.index)
		}
	}
	slices.Sort(r.undialed)
	r.undialed = slices.Compact(r.undialed)
}

func (r *race) startWave(ctx context.Context, now time.Time) {
	// If the access link returned in the middle of a timed wave, a later endpoint would win.
	isTimedWave := r.waveCount > 1 && r.findCandidate(stateDialing) != nil
	r.queued = r.selectWave(now)
	stagger := r.waveStagger + now.Sub(r.startedAt)/20
	if r.waveCount == 0 && len(r.undialed) > 0 {
		stagger = r.firstStagger
	}
	r.waveCount++
	r.nextWaveAt = now.Add(stagger)
	r.scheduleAdvance(r.nextWaveAt)
	for isDue := true; isDue && len(r.queued) > 0; isDue = isTimedWave {
		r.startQueuedDial(ctx, now)
	}
}

// selectWave returns the indexes of the endpoints to dial now. Every wave may dial the first
// endpoint again: if the access link was down, that one should win as soon as the link is back,
// and TCP retransmits a SYN only after 1 s.
func (r *race) selectWave(now time.Time) []int {
	indexes := []int{0}
	switch {
	case r.waveCount == 0:
	case len(r.undialed) == 0:
		for range min(redialWaveSize, len(r.endpoints)-1) {
			r.redialIndex = r.redialIndex%(len(r.endpoints)-1) + 1
			indexes = append(indexes, r.redialIndex)
		}
	case slices.ContainsFunc(r.undialed, r.isSampled):
		indexes = append(indexes, r.takeUndialed(maxWaveSize, r.isSampled)...)
	default:
		size := maxWaveSize
		if r.findCandidate(stateDialing) != nil {
			size = r.waveCount * timedWaveGrowth
		}
		indexes = append(indexes, r.takeUndialed(size, func(int) bool { return true })...)
	}
	return slices.DeleteFunc(indexes, func(index int) bool {
		return slices.ContainsFunc(r.candidates, func(other *candidate) bool { return other.index == index && other.isRecent(now) })
	})
}

func (r *race) isSampled(index int) bool {
	return index < denseSampleCount || (index <= lastSampleIndex && (index%sampleStride == 0 || index == len(r.endpoints)-1))
}

// isRecent reports whether it is too early to dial the endpoint again.
func (c *candidate) isRecent(now time.Time) bool {
	if c.link != nil {
		return now.Sub(c.enteredAt) < connectedRedialDelay
	}
	return c.state == stateDialing && now.Sub(c.enteredAt) < waveInterval
}

func (r *race) takeUndialed(limit int, isSelected func(index int) bool) (taken []int) {
	remaining := r.undialed[:0]
	for _, index := range r.undialed {
		if len(taken) < limit && isSelected(index) {
			taken = append(taken, index)
		} else {
			remaining = append(remaining, index)
		}
	}
	r.undialed = remaining
	return taken
}

// redialAfterOutage repeats the dial of the first endpoint once another connects, since the access
// link may have returned between the two.
func (r *race) redialAfterOutage(ctx context.Context, now time.Time) {
	if connected := r.findCandidate(stateConnected); r.isAfterOutage && connected != nil {
		if r.isAfterOutage = false; connected.index > 0 {
			r.startDial(ctx, &candidate{enteredAt: now})
		}
	}
}

func (r *race) startQueuedDial(ctx context.Context, now time.Time) {
	r.startDial(ctx, &candidate{index: r.queued[0], wave: r.waveCount - 1, enteredAt: now})
	if r.queued, r.nextDialAt = r.queued[1:], now.Add(dialSpacing); len(r.queued) > 0 {
		r.scheduleAdvance(r.adjustDialDeadline(r.nextDialAt))
	}
}

func (r *race) isDialDue(now time.Time) bool {
	return r.dialCredit > 0 || r.isDue(r.adjustDialDeadline(r.nextDialAt), now)
}

// adjustDialDeadline cancels the extension for lag after a silence, when most dials never complete.
func (r *race) adjustDialDeadline(deadline time.Time) time.Time {
	if r.isAfterSilence {
		return deadline.Add(-lagFactor * r.lag)
	}
	return deadline
}

func (r *race) startDial(ctx context.Context, dialed *candidate) {
	dialCtx, cancelDial := context.WithCancel(ctx)
	dialed.cancelDial = cancelDial
	r.candidates = append(r.candidates, dialed)
	slices.SortStableFunc(r.candidates, func(a, b *candidate) int { return a.index - b.index })
	r.workers.Go(func() {
		link, err := r.connector.dialEndpoint(dialCtx, r.endpoints[dialed.index])
		select {
		case r.transitions <- transition{dialed, link, err, time.Now()}:
		case <-ctx.Done():
			if err == nil {
				link.close()
			}
		}
	})
}

func (r *race) applyTransition(transition transition) {
	candidate := transition.candidate
	if candidate.state == stateFailed { // Its dial was canceled.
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
		if r.isAfterSilence && r.candidates[0].link == nil {
			r.cancelDialsAfter(candidate.index)
		}
	case r.avoidedRegion != "" && candidate.link.region == r.avoidedRegion:
		candidate.state = stateAvoided
	default:
		candidate.state = stateReady
	}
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
