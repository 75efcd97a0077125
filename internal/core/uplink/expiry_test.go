package uplink

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

func TestLossyLinkGetsConnectionsAfterItsRouteHasGrown(t *testing.T) {
	testenv.SkipSlowTest(t)
	for _, roundTrip := range []time.Duration{80 * ms, 200 * ms, 400 * ms} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			m := runModel(t, 1, 3e6, 45*second, modelLink{bitsPerSecond: 12e6, roundTrip: 20 * ms, updateLink: func(link *modelLink, now time.Duration) {
				if now >= 3*second {
					link.roundTrip, link.lossRate = roundTrip, 0.01
				}
			}})
			assert.Less(t, m.getDelay(35*second, 1), 2*roundTrip+400*ms)
		})
	}
}

func TestShortQueueOfAFullLinkIsNoLongerRoute(t *testing.T) {
	m := runModel(t, 1, 3e6, 20*second, modelLink{bitsPerSecond: 1e6, roundTrip: 20 * ms, queueDelay: 100 * ms})
	assert.Positive(t, m.scheduler.paths[0].route.nextTrialAt, "no trial has failed")
	assert.Less(t, m.getOverhead(), 0.15)
}

func TestPastFadeOfAModemDoesNotDelayItsUse(t *testing.T) {
	testenv.SkipSlowTest(t)
	const failureTime = 30 * second
	for _, test := range []struct {
		roundTrip, maxDelay time.Duration
		fadedBitsPerSecond  float64
	}{{40 * ms, 450 * ms, 10e3}, {40 * ms, 450 * ms, 50e3}, {80 * ms, 750 * ms, 50e3}, {300 * ms, 3 * second, 500e3}} {
		t.Run(fmt.Sprint(test.roundTrip, ",", test.fadedBitsPerSecond), func(t *testing.T) {
			t.Parallel()
			faded := modelLink{bitsPerSecond: 10e6, roundTrip: test.roundTrip, queueDelay: 3 * second, updateLink: func(link *modelLink, now time.Duration) {
				link.bitsPerSecond = 10e6
				if now >= 6700*ms && now < 14*second {
					link.bitsPerSecond = test.fadedBitsPerSecond
				}
			}}
			m := runModel(t, 1, 6e6, failureTime+12*second, faded, modelLink{bitsPerSecond: 10e6, roundTrip: test.roundTrip, outages: [][2]time.Duration{{failureTime, never}}})
			assert.Less(t, m.getDelay(failureTime-second, 1), test.maxDelay)
		})
	}
}

func TestChunkCorrectsTheRoundTripOfARepeatedSYN(t *testing.T) {
	s := NewScheduler(1)
	c := s.AddConnection(0, 0, 3*second+80*ms)
	c.MarkOpen(0)
	s.AddChunk(0, protocol.NewChunk(0, make([]byte, 1000)))
	s.TakeFrame(0)
	s.HandleReceipt(100*ms, &protocol.Receipt{AssembledOffset: 1000, Connections: []protocol.ConnectionProgress{{Connection: c.ID, FrameCount: 1}}})
	assert.Equal(t, 100*ms, s.GetPathStatus(100*ms, 0).RoundTrip)
	assert.True(t, s.IsSilent(second))
}

func TestUnusedQUICPathFollowsALongerRouteAndTakesOverAtOnce(t *testing.T) {
	const roundTrip, now = 250 * ms, 10 * second
	s := NewScheduler(2)
	unused, failed := s.AddQUICConnection(0, 0, 80*ms), s.AddQUICConnection(0, 1, 80*ms)
	unused.MarkOpen(0)
	failed.MarkOpen(0)
	for _, at := range []time.Duration{3 * second, 6 * second, now} {
		unused.SetQUICProgress(at, QUICProgress{AckedBytes: int64(at), RoundTrip: roundTrip, BaseRoundTrip: roundTrip})
		unused.path.bytesPerSecond.addSample(at, protocol.BlockBytes/roundTrip.Seconds())
	}
	assert.Equal(t, roundTrip, s.GetBaseRoundTrip(now))

	s.AddChunk(now, protocol.NewChunk(0, make([]byte, 250_000)))
	for c, _ := s.TakeFrame(now); c != nil; c, _ = s.TakeFrame(now) {
		assert.Same(t, unused, c)
	}
	assert.False(t, s.HasUnsentBytes())
}
