package dial

import (
	"context"
	"slices"
	"time"

	"github.com/covey-live/baton/client/internal/clock"
)

// A client that has lost its node, and knows no standby, cannot tell how far the failure extends. Its next
// round starts with a fan-out: several dials at once. A DNS answer lists up to 4 nodes of a site and 24 of a region.
const (
	fanOutInterval = 4 * time.Millisecond
	// preferenceMargin is how much longer the round trip to an earlier endpoint may be than that to a later
	// one. It exceeds the longest round trip between sites.
	preferenceMargin = 150 * time.Millisecond
)

// FanOut says how a Round starts.
type FanOut int

const (
	FanOutNone FanOut = iota
	// FanOutSYNs follows a broken connection. The first listed node that accepts gets the only handshake.
	FanOutSYNs
	// FanOutHandshakes follows a silence. A paused node accepts too, so the next node, site and region compete.
	FanOutHandshakes
)

// startFirstDials starts the round. The results of a fan-out close their isHandled.
func (r *Round) startFirstDials(ctx context.Context) {
	var indexes []int
	switch r.FanOut {
	case FanOutNone:
		r.dialNext(ctx, 0)
	case FanOutSYNs:
		indexes = []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 12, 16, 20, 24, 48}
	case FanOutHandshakes:
		indexes = []int{0, 1, 4, 24}
	}
	var handled []chan struct{}
	for rank, minIndex := range indexes[:min(len(indexes), len(r.Endpoints))] {
		result, earlier := dialResult{index: r.takeUndialed(minIndex), isHandled: make(chan struct{})}, handled
		handled = append(handled, result.isHandled)
		r.startWorker(ctx, func() dialResult {
			result.err = clock.Wait(ctx, time.Duration(rank)*fanOutInterval)
			if result.err == nil {
				result.link, result.err = r.Dialer.DialLink(ctx, r.Endpoints[result.index], r.Token, anyPath)
			}
			if result.err == nil && r.FanOut == FanOutSYNs {
				waitForEarlierDials(ctx, earlier)
			}
			return result
		})
	}
}

func waitForEarlierDials(ctx context.Context, earlier []chan struct{}) {
	ctx, cancel := context.WithTimeout(ctx, preferenceMargin)
	defer cancel()
	for _, isHandled := range earlier {
		select {
		case <-isHandled:
		case <-ctx.Done():
		}
	}
}

// discardFanOutResult reports that result needs no further action, because other dials are under way.
func (r *Round) discardFanOutResult(result dialResult) bool {
	close(result.isHandled)
	if result.err != nil {
		if r.dialError == nil {
			r.dialError = result.err
		}
		return r.pendingCount > 0
	}
	if r.FanOut != FanOutSYNs || r.handshakeCount == 0 || result.index == 0 {
		return false
	}
	result.link.Close()
	position, _ := slices.BinarySearch(r.undialed, result.index)
	r.undialed = slices.Insert(r.undialed, position, result.index)
	return true
}
