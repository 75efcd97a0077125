package clock

import "time"

const (
	// estimateInterval bounds how long a jump of the monotonic clock affects an estimate.
	estimateInterval = 10 * time.Second
	// maxSkew covers the age of the readings of one round.
	maxSkew = 2 * readTimeout
)

// Estimator dates events without a round trip. It extrapolates Bounds, so no deletion may depend on it.
type Estimator struct {
	service *Service
	// bounds is the zero value until the first round, which ended at readAt, succeeds.
	bounds Bounds
	readAt time.Duration
}

// NewEstimator starts reading the clocks periodically.
func NewEstimator(service *Service) *Estimator {
	e := &Estimator{service: service}
	e.refreshBounds()
	return e
}

func (e *Estimator) refreshBounds() {
	startedAt := e.service.env.Now()
	e.service.ReadBounds(func(bounds Bounds, err error) {
		delay := readTimeout / 2
		isFresh := e.service.env.Now()-startedAt <= maxSkew // A pause of this process ages the readings.
		if err == nil && isFresh && bounds.Latest.Sub(bounds.Earliest) <= maxSkew {
			e.bounds, e.readAt, delay = bounds, e.service.env.Now(), estimateInterval
		}
		e.service.env.AfterFunc(delay, e.refreshBounds)
	})
}

// GetTime returns this node's wall clock, unless the clocks of other sites contradict it.
func (e *Estimator) GetTime() time.Time {
	local, estimate := e.service.env.WallTime(), e.bounds.Latest.Add(e.service.env.Now()-e.readAt)
	if e.bounds.Latest.IsZero() || local.Sub(estimate).Abs() <= maxSkew {
		return local
	}
	return estimate
}
