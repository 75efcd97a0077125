package repair

import (
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/covey-live/baton/internal/core/cluster/clock"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease"
	"github.com/covey-live/baton/internal/core/lease/record"
)

const (
	// uptimeValueName is no valid stream name. Its coordinator advances the counter.
	uptimeValueName = "/uptime"
	// A step is 1/uptimeStepDivisor of MaxAge, within these limits. An expiry is up to four steps late.
	uptimeStepDivisor            = 512
	minUptimeStep, maxUptimeStep = 500 * time.Millisecond, time.Minute
	// uptimeReadSpacing, times the number of nodes, separates the reads of one node. Every confirmation needs a read,
	// so the counter's acceptors would otherwise get those of the whole cluster. They now get 500 per second at most.
	uptimeReadSpacing = 2 * time.Millisecond
)

// uptimeValue is one version of the counter, in milliseconds. The next version has Count + Step.
type uptimeValue struct {
	version uint64
	Count   int64 `cbor:"1,keyasint"`
	Step    int64 `cbor:"2,keyasint"`
}

// getUpperBound includes the two steps whose wait may have started before this version was read.
func (v uptimeValue) getUpperBound() int64 { return v.Count + 2*v.Step }

// uptimeCounter is a cluster-wide register that counts elapsed monotonic time. No wall clock affects it,
// except that it starts at the calendar time, so that ConfirmedAt dates the segments that precede it.
//
// Invariant: from the upper bound of a read, the count rises by no more than the time since that read.
type uptimeCounter struct {
	*nodeContext
	monitor *conditionMonitor

	// latest is a chosen version, or the zero value. It serves as the lower bound until staleAt.
	latest  uptimeValue
	staleAt time.Duration
	// waiting holds the callers of the next read, since the running one may have replies that precede them.
	waiting   []func(uptimeValue, error)
	isReading bool
}

// isEnabled waits for release 5, because release 4 drops record.Descriptor.ConfirmedUptime.
func (u *uptimeCounter) isEnabled() bool {
	return u.options.Retention.MaxAge > 0 && u.env.HasMinRelease(topology.Release5)
}

func (u *uptimeCounter) computeStep() int64 {
	return min(max(u.options.Retention.MaxAge/uptimeStepDivisor, minUptimeStep), maxUptimeStep).Milliseconds()
}

// needsConfirmationTime includes a segment that was confirmed without MaxAge, while the counter was stopped.
// Its ConfirmedAt would delay its expiry by the length of that stop.
func (u *uptimeCounter) needsConfirmationTime(sealed record.Descriptor) bool {
	return sealed.ConfirmedAt == 0 || sealed.ConfirmedUptime == 0 && u.latest.version > 0 && sealed.ConfirmedAt > u.latest.getUpperBound()
}

// readLowerBound returns calendarTime if the counter is disabled. It may call done at once.
func (u *uptimeCounter) readLowerBound(calendarTime time.Time, done func(time.Time, error)) {
	switch {
	case !u.isEnabled():
		done(calendarTime, nil)
	case u.env.Now() < u.staleAt:
		done(time.UnixMilli(u.latest.Count), nil)
	default:
		u.readValue(func(value uptimeValue, err error) { done(time.UnixMilli(value.Count), err) })
	}
}

// readUpperBound returns 0 if the counter is disabled. It may call done at once.
func (u *uptimeCounter) readUpperBound(done func(int64, error)) {
	if !u.isEnabled() {
		done(0, nil)
		return
	}
	u.readValue(func(value uptimeValue, err error) { done(value.getUpperBound(), err) })
}

// readValue returns the zero value with an error. Concurrent calls share a read.
func (u *uptimeCounter) readValue(done func(uptimeValue, error)) {
	u.waiting = append(u.waiting, done)
	if !u.isReading {
		u.startRead()
	}
}

func (u *uptimeCounter) startRead() {
	callers, nextReadAt := u.waiting, u.env.Now()+time.Duration(len(u.env.Topology.Map().Nodes))*uptimeReadSpacing
	u.waiting, u.isReading = nil, true
	u.readOrCreateValue(func(value uptimeValue, err error) {
		if err != nil {
			value = uptimeValue{}
		} else {
			u.latest, u.staleAt = value, u.env.Now()+time.Duration(value.Step)*time.Millisecond
		}
		for _, done := range callers {
			done(value, err)
		}
		u.env.AfterElapsed(max(nextReadAt-u.env.Now(), 0), func() {
			u.isReading = false
			if len(u.waiting) > 0 {
				u.startRead()
			}
		})
	})
}

func (u *uptimeCounter) readOrCreateValue(done func(uptimeValue, error)) {
	u.node.Lease.ReadValue(uptimeValueName, func(stored lease.ClusterValue, err error) {
		value := uptimeValue{version: stored.Version}
		switch {
		case err != nil:
			done(value, err)
		case stored.Version > 0:
			err := cbor.Unmarshal(stored.Data, &value)
			done(value, err)
		default:
			u.node.Clock.ReadBounds(func(bounds clock.Bounds, err error) {
				first := uptimeValue{1, bounds.Earliest.UnixMilli(), u.computeStep()}
				finish := func(err error) { done(first, err) }
				continueWith(finish, func() { u.swapValue(first, finish) })(err)
			})
		}
	})
}

func (u *uptimeCounter) swapValue(next uptimeValue, done func(error)) {
	u.node.Lease.SwapValue(uptimeValueName, next.version-1, lease.ClusterValue{Version: next.version, Data: encodeValue(uptimeValueName, next)}, done)
}

func (u *uptimeCounter) shouldAdvance() bool {
	return u.isEnabled() && u.monitor.findCoordinator(uptimeValueName) == u.env.Self
}

// startAdvancing runs for the rest of the boot. Several coordinators only defeat each other's swaps.
func (u *uptimeCounter) startAdvancing() {
	u.env.AfterFunc(tickInterval, func() {
		if !u.shouldAdvance() {
			u.startAdvancing()
			return
		}
		u.readValue(func(value uptimeValue, err error) {
			if err != nil {
				u.startAdvancing()
			} else {
				u.advanceValue(value, 0)
			}
		})
	})
}

// advanceValue proposes the successor of chosen once its step has passed, of which elapsed has already.
func (u *uptimeCounter) advanceValue(chosen uptimeValue, elapsed time.Duration) {
	u.env.AfterElapsed(max(time.Duration(chosen.Step)*time.Millisecond-elapsed, 0), func() {
		if !u.shouldAdvance() {
			u.startAdvancing()
			return
		}
		next, proposedAt := uptimeValue{chosen.version + 1, chosen.Count + chosen.Step, u.computeStep()}, u.env.Now()
		u.swapValue(next, func(err error) {
			switch {
			case err != nil:
				u.startAdvancing()
			case next.Step == chosen.Step: // The duration of the swap counts too, or the counter would fall behind.
				u.advanceValue(next, u.env.Now()-proposedAt)
			default:
				u.advanceValue(next, 0)
			}
		})
	})
}
