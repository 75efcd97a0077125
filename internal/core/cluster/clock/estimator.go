package clock

import (
	"time"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/env"
)

const (
	// estimateInterval bounds how long a jump of the monotonic clock affects an estimate.
	estimateInterval = 10 * time.Second
	// maxSkew covers the age of the readings of one round.
	maxSkew = 2 * readTimeout
)

// Estimator dates events without a round trip. It extrapolates Bounds, so no deletion may depend on it.
type Estimator struct {
	service *Service
	// reference is the time at readAt. It is the zero value until another clock has confirmed one.
	reference time.Time
	readAt    time.Duration
	// OnUncertainty, if not nil, receives after each reading how far the true time may be ahead of GetTime.
	// That is 0 unless two clocks differ and neither node has a reference.
	OnUncertainty func(time.Duration)
}

// NewEstimator starts reading the clocks periodically. Until it has a reference, it also asks each
// peer that becomes reachable, which takes fewer round trips than any takeover.
func NewEstimator(service *Service) *Estimator {
	e := &Estimator{service: service}
	service.estimator = e
	reachable := map[topology.NodeID]bool{}
	service.peers.OnChange(func(node topology.NodeID, status peers.Status) {
		if !e.reference.IsZero() || reachable[node] == status.IsReachable {
			return
		}
		if reachable[node] = status.IsReachable; status.IsReachable {
			e.requestEstimate(node)
		}
	})
	e.refreshBounds()
	return e
}

func (e *Estimator) requestEstimate(node topology.NodeID) {
	environment := e.service.env
	startedAt := environment.Now()
	env.Call(environment.Router, node, &timeRequest{}, readTimeout, func(_ env.Sender, reply *timeReply, err error) {
		if err != nil || !e.reference.IsZero() || environment.Now()-startedAt > readTimeout {
			return
		}
		if reply.EstimateMicroseconds != 0 {
			e.reference, e.readAt = time.UnixMicro(reply.EstimateMicroseconds), environment.Now()
		}
		// The node can have its quorum before the next round.
		if latest := time.UnixMicro(reply.UnixMicroseconds); !e.reference.IsZero() || latest.Sub(e.GetTime()) > maxSkew {
			e.reportUncertainty(Bounds{Latest: latest})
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
// so a node without a reference then takes the one that the other confirmed earlier. Both medians
// of more clocks lie among the correct ones, so any time between them is confirmed.
func (e *Estimator) readReference(done func(isConfirmed bool)) {
	startedAt := e.service.env.Now()
	e.service.ReadBounds(func(bounds Bounds, err error) {
		now := e.service.env.Now()
		isValid := err == nil && now-startedAt <= maxSkew // A pause of this process ages the readings.
		hasAgreement := isValid && bounds.Latest.Sub(bounds.Earliest) <= maxSkew
		if hasAgreement {
			e.reference, e.readAt = bounds.Latest, now
		} else if isValid && e.reference.IsZero() {
			e.reference, e.readAt = bounds.estimate, now
		}
		isBounded := isValid && bounds.excludesOutliers
		if isBounded && !hasAgreement {
			e.reference, e.readAt = bounds.clampTime(e.GetTime()), now
		}
		if isValid || !e.reference.IsZero() {
			e.reportUncertainty(bounds)
		}
		done(hasAgreement || isBounded)
	})
}

func (e *Estimator) reportUncertainty(bounds Bounds) {
	var uncertainty time.Duration
	if e.reference.IsZero() {
		uncertainty = max(bounds.Latest.Sub(e.GetTime()), 0)
	}
	if e.OnUncertainty != nil {
		e.OnUncertainty(uncertainty)
	}
}

func (b Bounds) clampTime(at time.Time) time.Time {
	return time.UnixMicro(min(max(at.UnixMicro(), b.Earliest.UnixMicro()), b.Latest.UnixMicro()))
}

// GetTime returns this node's wall clock, unless the clocks of other sites contradict it.
func (e *Estimator) GetTime() time.Time {
	local, estimate := e.service.env.WallTime(), e.reference.Add(e.service.env.Now()-e.readAt)
	if e.reference.IsZero() || local.Sub(estimate).Abs() <= maxSkew {
		return local
	}
	return estimate
}
