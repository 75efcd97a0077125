package client

import (
	"context"
	"slices"
	"time"
)

// A client that has lost its node, and knows no standby, cannot tell how far the failure extends. Its next
// round starts with a fan-out: several dials at once. A DNS answer lists up to 4 nodes of a site and 24 of a region.
const (
	fanOutInterval = 4 * time.Millisecond
	// preferenceMargin is how much longer the round trip to an earlier endpoint may be than that to a later
	// one. It exceeds the longest round trip between sites.
	preferenceMargin = 150 * time.Millisecond
)

type fanOut int

const (
	fanOutNone fanOut = iota
	// fanOutSYNs follows a broken connection. The first listed node that accepts gets the only handshake.
	fanOutSYNs
	// fanOutHandshakes follows a silence. A paused node accepts too, so the next node, site and region compete.
	fanOutHandshakes
)

// startFirstDials starts the round. The results of a fan-out close their isHandled.
func (d *staggeredDial) startFirstDials(ctx context.Context) {
	var indexes []int
	switch d.fanOut {
	case fanOutNone:
		d.dialNext(ctx, 0)
	case fanOutSYNs:
		indexes = []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 12, 16, 20, 24, 48}
	case fanOutHandshakes:
		indexes = []int{0, 1, 4, 24}
	}
	var handled []chan struct{}
	for rank, minIndex := range indexes[:min(len(indexes), len(d.endpoints))] {
		result, earlier := dialResult{index: d.takeUndialed(minIndex), isHandled: make(chan struct{})}, handled
		handled = append(handled, result.isHandled)
		d.startWorker(ctx, func() dialResult {
			if result.err = sleepFor(ctx, time.Duration(rank)*fanOutInterval); result.err == nil {
				result.link, result.err = dialLink(ctx, d.connector.config, d.endpoints[result.index], d.connector.token, anyPath)
			}
			if result.err == nil && d.fanOut == fanOutSYNs {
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
func (d *staggeredDial) discardFanOutResult(result dialResult) bool {
	close(result.isHandled)
	if result.err != nil {
		if d.dialError == nil {
			d.dialError = result.err
		}
		return d.pendingCount > 0
	}
	if d.fanOut != fanOutSYNs || d.handshakeCount == 0 || result.index == 0 {
		return false
	}
	result.link.close()
	position, _ := slices.BinarySearch(d.undialed, result.index)
	d.undialed = slices.Insert(d.undialed, position, result.index)
	return true
}
