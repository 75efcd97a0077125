package publish

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/covey-live/baton/protocol"
)

const (
	// DefaultMaxStreams bounds memory and file descriptors. At usual bitrates a lack of bandwidth
	// refuses new sessions long before it.
	DefaultMaxStreams = 5000

	// A session is on probation until the node has carried it for probationTicks without
	// contention. Until then it uses only the shared window, and may be shed.
	probationTicks tick = 40

	// A node that has been saturated for refusalTicks refuses new sessions. A roll clears sooner.
	refusalTicks = 4
	// After shedTicks, which outlast the replacement of a stalled replica, each tick multiplies the
	// limit of sessions on probation by shedFactor.
	shedTicks  = 15
	shedFactor = 0.8
	// Each tick without saturation multiplies that limit by recoveryFactor: it doubles in a second.
	recoveryFactor = 1.07
)

var errSaturated = protocol.Errorf(protocol.CodeOverloaded, "the node is short of bandwidth, and serves earlier sessions first")

// admission decides which sessions the node accepts. Measured load never refuses a resuming
// session: the cluster has admitted it already, and a storm would otherwise refuse itself.
type admission struct {
	maxStreams  int
	streamCount int
	// unackedBytes is the sum over all windows.
	unackedBytes int
	sharedWindow sharedWindow
	// probationCount includes the sessions that probationLimit cannot refuse or shed.
	probationCount int
	probationLimit float64
}

func newAdmission(maxStreams int) admission {
	return admission{maxStreams: maxStreams, probationLimit: math.Inf(1), sharedWindow: newSharedWindow()}
}

func (a *admission) recordTick(roundTrip time.Duration) {
	a.sharedWindow.recordTick(roundTrip, a.unackedBytes)
	if a.isShedding() {
		a.probationLimit = max(1, shedFactor*min(a.probationLimit, float64(a.probationCount)))
	} else if a.sharedWindow.saturatedTicks == 0 {
		a.probationLimit *= recoveryFactor
	}
}

func (a *admission) isShedding() bool { return a.sharedWindow.saturatedTicks >= shedTicks }

func (a *admission) checkSession(isResuming bool) error {
	switch {
	case isResuming && a.streamCount < 2*a.maxStreams:
		return nil
	case a.streamCount >= a.maxStreams:
		return protocol.Errorf(protocol.CodeOverloaded, "the node has %d streams, and max_streams=%d", a.streamCount, a.maxStreams)
	case a.unackedBytes >= maxNodeBytes:
		return protocol.Errorf(protocol.CodeOverloaded, "the node holds %d unacked bytes, and its limit is %d", a.unackedBytes, maxNodeBytes)
	case a.sharedWindow.saturatedTicks >= refusalTicks || float64(a.probationCount+1) > a.probationLimit:
		return errSaturated
	default:
		return nil
	}
}

// getRemainingProbation takes an admission time in Unix milliseconds, from any node's clock.
func getRemainingProbation(admittedAt int64) tick {
	return min(probationTicks, max(0, probationTicks-tick(time.Since(time.UnixMilli(admittedAt))/tickInterval)))
}

// setProbation requires the mutex.
func (c *Connection) setProbation(remaining tick) {
	c.service.admission.probationCount += int(min(remaining, 1) - min(c.remainingProbation, 1))
	c.remainingProbation = remaining
}

// shedSessions closes the latest sessions above the probation limit. It requires the mutex.
func (s *Service) shedSessions() {
	var candidates []*Connection
	for c := range s.connections {
		// An encoder without an observer speaks RTMP or SRT, and could not resend.
		if c.remainingProbation > 0 && c.observe != nil {
			candidates = append(candidates, c)
		}
	}
	slices.SortFunc(candidates, func(a, b *Connection) int { return cmp.Compare(a.admittedAt, b.admittedAt) })
	for _, c := range candidates[min(len(candidates), int(s.admission.probationLimit)):] {
		s.workers.Go(func() { c.Close(errSaturated) })
	}
}
