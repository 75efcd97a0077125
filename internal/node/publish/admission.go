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
	// contention. Until then it has only a small reservation, and may be shed.
	probationTicks = 40

	// A node is saturated while the sessions on probation that wait for a contended window get less
	// than minShareBytes per tick each, at which a 6 Mbps stream just catches up. Only if they are
	// more than one in starvedDivisor of its streams are their bytes the likely cause.
	minShareBytes  = 80_000
	starvedDivisor = 16
	// After refusalTicks of saturation the node refuses new sessions. A roll clears sooner.
	refusalTicks = 5
	// After shedTicks, which outlast the recovery from a stall or a latency step, each tick sheds
	// shedFraction of the starving sessions, and limits those on probation to the rest.
	shedTicks    = 30
	shedFraction = 0.2
	// Each tick without contention multiplies that limit by recoveryFactor: it doubles in 400 ms.
	recoveryFactor = 1.2
)

var errSaturated = protocol.Errorf(protocol.CodeOverloaded, "the node is short of bandwidth, and serves earlier sessions first")

// admission decides which sessions the node accepts. Measured load never refuses a resuming
// session: the cluster has admitted it already, and a storm would otherwise refuse itself.
type admission struct {
	maxStreams   int
	streamCount  int
	sharedWindow sharedWindow
	// saturatedTicks rises up to shedTicks with saturation, and falls without.
	saturatedTicks tick
	// probationCount includes the sessions that probationLimit cannot refuse or shed.
	probationCount int
	probationLimit float64
}

func newAdmission(maxStreams int) admission {
	return admission{maxStreams: maxStreams, probationLimit: math.Inf(1), sharedWindow: newSharedWindow()}
}

// recordTick takes the number of starving sessions, and the bytes acked to them in the tick.
func (a *admission) recordTick(hasAcks bool, starvingCount, ackedBytes int) {
	switch {
	case !a.sharedWindow.isContended:
		a.saturatedTicks, a.probationLimit = 0, a.probationLimit*recoveryFactor
	case hasAcks && starvingCount > 1+a.streamCount/starvedDivisor && ackedBytes < starvingCount*minShareBytes:
		a.saturatedTicks = min(a.saturatedTicks+1, shedTicks)
	default:
		a.saturatedTicks = max(a.saturatedTicks-1, 0)
	}
	if a.isShedding() {
		a.probationLimit = float64(a.probationCount) - shedFraction*float64(starvingCount)
	}
}

func (a *admission) isShedding() bool { return a.saturatedTicks >= shedTicks }

func (a *admission) checkSession(isResuming bool) error {
	switch {
	case isResuming && a.streamCount < 2*a.maxStreams:
		return nil
	case a.streamCount >= a.maxStreams:
		return protocol.Errorf(protocol.CodeOverloaded, "the node has %d streams, and max_streams=%d", a.streamCount, a.maxStreams)
	case a.sharedWindow.nodeBytes >= maxNodeBytes:
		return protocol.Errorf(protocol.CodeOverloaded, "the node holds %d unacked bytes, and its limit is %d", a.sharedWindow.nodeBytes, maxNodeBytes)
	case a.saturatedTicks >= refusalTicks || float64(a.probationCount+1) > a.probationLimit:
		return errSaturated
	default:
		return nil
	}
}

// getRemainingProbation takes an admission time in Unix milliseconds, from any node's clock.
func getRemainingProbation(admittedAt int64) tick {
	return min(probationTicks, max(0, probationTicks-tick(time.Since(time.UnixMilli(admittedAt))/tickInterval)))
}

// isStarving requires the mutex.
func (c *Connection) isStarving() bool { return c.isWaiting && c.remainingProbation > 0 }

// setProbation requires the mutex.
func (c *Connection) setProbation(remaining tick) {
	c.service.admission.probationCount += int(min(remaining, 1) - min(c.remainingProbation, 1))
	c.remainingProbation = remaining
}

// updateAdmission runs at each tick, and requires the mutex.
func (s *Service) updateAdmission(roundTrip time.Duration) {
	hasAcks := s.admission.sharedWindow.recordTick(roundTrip)
	isContended, starvingCount, ackedBytes := s.admission.sharedWindow.isContended, 0, 0
	for c := range s.connections {
		if c.isStarving() {
			starvingCount, ackedBytes = starvingCount+1, ackedBytes+c.window.tickBytes
		}
		c.window.recordTick(isContended)
		if c.remainingProbation > 0 && !isContended {
			c.setProbation(c.remainingProbation - 1)
		}
	}
	if s.admission.recordTick(hasAcks, starvingCount, ackedBytes); s.admission.isShedding() {
		s.shedSessions()
	}
}

// shedSessions closes the latest starving sessions above the probation limit. It requires the mutex.
func (s *Service) shedSessions() {
	var candidates []*Connection
	for c := range s.connections {
		// An encoder without an observer speaks RTMP or SRT, and could not resend.
		if c.isStarving() && c.observe != nil {
			candidates = append(candidates, c)
		}
	}
	slices.SortFunc(candidates, func(a, b *Connection) int { return cmp.Compare(b.admittedAt, a.admittedAt) })
	excessCount := max(0, s.admission.probationCount-int(s.admission.probationLimit))
	for _, c := range candidates[:min(len(candidates), excessCount)] {
		s.workers.Go(func() { c.Close(errSaturated) })
	}
}
