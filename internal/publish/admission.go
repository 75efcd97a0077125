package publish

import (
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// DefaultMaxStreams bounds memory and file descriptors. At usual bitrates the commit delay
	// refuses new sessions long before it.
	DefaultMaxStreams = 5000

	// A stream is delayed if its oldest unacked chunk is delayedTicks old. That exceeds the longest
	// round trip between sites plus two syncs of a slow disk, so the rest is time in a queue.
	delayedTicks tick = 7
	// The node is overloaded once most busy streams were delayed for overloadTicks in a row.
	// A roll or a storm's backlog clears sooner.
	overloadTicks = 3
)

// delaySample classifies the streams that have unacked chunks at one tick.
type delaySample struct{ busyCount, delayedCount int }

func (s *delaySample) addStream(oldestChunkAge tick) {
	s.busyCount++
	if oldestChunkAge >= delayedTicks {
		s.delayedCount++
	}
}

// admission decides which sessions the node accepts. Measured load never refuses a resuming
// session: the cluster has admitted it already, and a storm would otherwise refuse itself.
type admission struct {
	maxStreams  int
	streamCount int
	// unackedBytes is the sum over all windows.
	unackedBytes int
	// delayedSampleCount counts the consecutive samples in which most streams were delayed.
	delayedSampleCount int
}

func (a *admission) recordSample(sample delaySample) {
	if 2*sample.delayedCount > sample.busyCount {
		a.delayedSampleCount++
	} else {
		a.delayedSampleCount = 0
	}
}

func (a *admission) checkSession(isResuming bool) error {
	switch {
	case isResuming && a.streamCount < 2*a.maxStreams:
		return nil
	case a.streamCount >= a.maxStreams:
		return protocol.Errorf(protocol.CodeOverloaded, "the node has %d streams, and max_streams=%d", a.streamCount, a.maxStreams)
	case a.unackedBytes >= maxNodeBytes:
		return protocol.Errorf(protocol.CodeOverloaded, "the node holds %d unacked bytes, and its limit is %d", a.unackedBytes, maxNodeBytes)
	case a.delayedSampleCount >= overloadTicks:
		return protocol.Errorf(protocol.CodeOverloaded, "most commits on the node take more than %v", time.Duration(delayedTicks-1)*tickInterval)
	default:
		return nil
	}
}
