package clock

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/protocol"
)

const (
	// estimateInterval bounds how long a jump of the monotonic clock affects an estimate.
	estimateInterval = 10 * time.Second
	// maxSkew covers the age of the readings of one round.
	maxSkew = 2 * readTimeout
	// maxCorrectClockDifference is the accuracy that docs/operations.md requires of all sites but one.
	maxCorrectClockDifference = time.Minute
)

// Estimator dates events without a round trip. It extrapolates Bounds, so no deletion may depend on it.
type Estimator struct {
	service *Service
	// reference is the zero value until a clock of another site supports one, and never again.
	reference Reference
	// isConfirmed is false while reference is only this node's clock, close to one other. Peers do not get that.
	isConfirmed bool
	// conflict describes the last comparison with another site's clock that failed, or is nil.
	conflict error
	observer func(err error, isContradicted bool)
}

// NewEstimator starts reading the clocks periodically. Until its time is confirmed, it also asks each
// peer that becomes reachable, which takes fewer round trips than any takeover.
func NewEstimator(service *Service) *Estimator {
	e := &Estimator{service: service, observer: func(error, bool) {}}
	service.estimator = e
	reachable := map[topology.NodeID]bool{}
	service.peers.OnChange(func(node topology.NodeID, status peers.Status) {
		if e.isConfirmed || reachable[node] == status.IsReachable {
			return
		}
		reachable[node] = status.IsReachable
		if status.IsReachable {
			e.requestEstimate(node)
		}
	})
	e.refreshBounds()
	return e
}

// WatchStatus registers the only observer, and calls it at once and with each new Reference. err is a retryable *protocol.Error until GetTime may date chunks
// and expire credentials, and nil from then on. isContradicted tells two clocks that differ from the lack of a second one.
func (e *Estimator) WatchStatus(observer func(err error, isContradicted bool)) {
	e.observer = observer
	e.reportStatus()
}

func (e *Estimator) reportStatus() {
	switch {
	case !e.reference.origin.IsZero():
		e.observer(nil, false)
	case e.conflict != nil:
		e.observer(e.conflict, true)
	default:
		e.observer(protocol.Errorf(protocol.CodeNoQuorum, "node %s has no confirmed time: it has reached no other site since it started", e.service.env.Self), false)
	}
}

func (e *Estimator) requestEstimate(node topology.NodeID) {
	environment := e.service.env
	startedAt := environment.Now()
	env.Call(environment.Router, node, &timeRequest{}, readTimeout, func(_ env.Sender, reply *timeReply, err error) {
		self, _ := environment.Topology.Map().FindNode(environment.Self)
		peer, _ := environment.Topology.Map().FindNode(node)
		switch {
		case err != nil || e.isConfirmed || environment.Now()-startedAt > readTimeout:
		case reply.EstimateMicroseconds != 0:
			e.setReference(time.UnixMicro(reply.EstimateMicroseconds), true)
		case peer.Site != self.Site: // The next round may have more clocks, so this one must be close.
			e.compareClock(reading{node, time.UnixMicro(reply.UnixMicroseconds)}, maxSkew)
		}
	})
}

func (e *Estimator) refreshBounds() {
	e.readReference(func(isConfirmed bool) {
		delay := readTimeout / 2
		if isConfirmed {
			delay = estimateInterval
		}
		e.service.env.AfterFunc(delay, e.refreshBounds)
	})
}

// readReference takes the time on which most clocks agree. Two that differ do not show which is wrong,
// so a node without a confirmed time then takes the one that the other confirmed earlier. Both medians
// of more clocks lie among the correct ones, so any time between them is confirmed.
func (e *Estimator) readReference(done func(isConfirmed bool)) {
	startedAt := e.service.env.Now()
	e.service.ReadBounds(func(bounds Bounds, err error) {
		isValid := err == nil && e.service.env.Now()-startedAt <= maxSkew // A pause of this process ages the readings.
		hasAgreement := bounds.Latest.Sub(bounds.Earliest) <= maxSkew
		switch {
		case !isValid:
		case hasAgreement:
			e.setReference(bounds.Latest, true)
		case !e.isConfirmed && !bounds.estimate.IsZero() && !bounds.excludesOutliers:
			e.setReference(bounds.estimate, true)
		case !e.isConfirmed && !bounds.estimate.IsZero():
			e.setReference(bounds.clampTime(bounds.estimate), true)
		case bounds.excludesOutliers:
			e.setReference(bounds.clampTime(e.GetTime()), true)
		default:
			e.compareClock(bounds.lastPeerReading, maxCorrectClockDifference)
		}
		done(isValid && (hasAgreement || bounds.excludesOutliers))
	})
}

// compareClock gives a node without a reference its own time, if the clock of another site is within tolerance of that.
func (e *Estimator) compareClock(other reading, tolerance time.Duration) {
	own := e.service.env.WallTime()
	switch {
	case !e.reference.origin.IsZero():
	case own.Sub(other.time).Abs() <= tolerance:
		e.setReference(own, false)
	default:
		e.conflict = protocol.Errorf(protocol.CodeNoQuorum, "node %s has no confirmed time: its clock shows %s, and that of node %s shows %s; set the wrong one, or start a third site",
			e.service.env.Self, own.UTC().Format(time.RFC3339), other.node, other.time.UTC().Format(time.RFC3339))
		e.reportStatus()
	}
}

func (e *Estimator) setReference(reference time.Time, isConfirmed bool) {
	e.reference.origin, e.isConfirmed = reference.Add(-e.service.env.Now()), isConfirmed
	e.reportStatus()
}

func (b Bounds) clampTime(at time.Time) time.Time {
	return time.UnixMicro(min(max(at.UnixMicro(), b.Earliest.UnixMicro()), b.Latest.UnixMicro()))
}

// GetTime returns this node's wall clock, unless the clocks of other sites contradict it.
func (e *Estimator) GetTime() time.Time { return e.reference.GetTime(e.service.env) }

// GetReference returns the state on which GetTime depends.
func (e *Estimator) GetReference() Reference { return e.reference }

// Reference lets a node compute Estimator.GetTime outside events.
type Reference struct {
	// origin is the time at which the monotonic clock read 0, or the zero value.
	origin time.Time
}

// GetTime is Estimator.GetTime for the clocks of scheduler.
func (r Reference) GetTime(scheduler env.Scheduler) time.Time {
	local, estimate := scheduler.WallTime(), r.origin.Add(scheduler.Now())
	if r.origin.IsZero() || local.Sub(estimate).Abs() <= maxSkew {
		return local
	}
	return estimate
}
