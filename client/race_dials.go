package client

import (
	"context"
	"slices"
	"time"
)

const (
	// waveInterval, plus the last round trip, separates waves while no node answers.
	waveInterval = 100 * time.Millisecond
	// The second wave dials the first denseSampleCount endpoints and, without a failover node, every
	// sampleStride-th up to lastSampleIndex or the last one. A DNS answer holds up to 4 nodes of a
	// site and a region has up to 6 sites, so this wave reaches past a failed region.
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
	// connectedRedialDelay keeps redials from filling the listen queue of a paused node.
	connectedRedialDelay = time.Second
)

// cancelDialsAfter returns the pending dials of later endpoints to the undialed ones.
func (r *race) cancelDialsAfter(index int) {
	for _, candidate := range r.candidates {
		if candidate.state == stateDialing && candidate.index > index {
			candidate.abandon()
			r.undialed = append(r.undialed, candidate.index)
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
	return index < denseSampleCount || (!r.hasFailover() && index <= lastSampleIndex && (index%sampleStride == 0 || index == len(r.endpoints)-1))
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
			r.startDial(ctx, r.addCandidate(&candidate{enteredAt: now}))
		}
	}
}

func (r *race) startQueuedDial(ctx context.Context, now time.Time) {
	r.startDial(ctx, r.addCandidate(&candidate{index: r.queued[0], wave: r.waveCount - 1, enteredAt: now}))
	if r.queued, r.nextDialAt = r.queued[1:], now.Add(dialSpacing); len(r.queued) > 0 {
		r.scheduleAdvance(r.nextDialAt)
	}
}

func (r *race) isDialDue(now time.Time) bool {
	return r.dialCredit > 0 || r.isDialDeadlineDue(r.nextDialAt, now)
}

func (r *race) startDial(ctx context.Context, dialed *candidate) {
	dialCtx, cancelDial := context.WithCancel(ctx)
	dialed.cancelDial = cancelDial
	r.workers.Go(func() {
		link, err := dialLink(dialCtx, r.connector.config, r.endpoints[dialed.index], r.connector.token, anyPath)
		select {
		case r.transitions <- transition{dialed, link, err, time.Now()}:
		case <-ctx.Done():
			if err == nil {
				link.close()
			}
		}
	})
}
