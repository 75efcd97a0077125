package ratecontrol

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const (
	linkMegabits, liveMegabits = 10, 6
	// A disturbance of the link ends at recoveryTime.
	disturbanceTime, recoveryTime = 6 * second, 12 * second
)

// disturbance is the history of a link, which is the same as a link without it from recoveryTime on.
type disturbance struct {
	name  string
	apply func(link *modelLink, elapsed time.Duration)
}

func listDisturbances() []disturbance {
	disturbances := []disturbance{
		{"fade", func(link *modelLink, elapsed time.Duration) {
			if elapsed >= disturbanceTime {
				link.megabits, link.queueDelay = 0.05, second
			}
		}},
		{"heavy loss", func(link *modelLink, elapsed time.Duration) {
			if elapsed >= disturbanceTime {
				link.lossRate = 0.4
			}
		}},
		{"outage", func(link *modelLink, elapsed time.Duration) {
			if elapsed >= disturbanceTime {
				link.lossRate = 1
			}
		}},
	}
	for _, roundTrip := range []time.Duration{20 * ms, 150 * ms, 750 * ms} {
		disturbances = append(disturbances, disturbance{fmt.Sprint("step from ", roundTrip), func(link *modelLink, _ time.Duration) { link.roundTrip = roundTrip }})
	}
	return disturbances
}

// runDisturbedModel takes the bitrate at each second from getBitrate.
func runDisturbedModel(link modelLink, d disturbance, duration time.Duration, getBitrate func(elapsed time.Duration) float64) *model {
	link.updateModel = func(m *model, elapsed time.Duration) {
		m.modelLink, m.mediaMegabits = link, getBitrate(elapsed)
		if elapsed < recoveryTime {
			d.apply(&m.modelLink, elapsed)
		}
	}
	first := link
	d.apply(&first, 0)
	return runModel(1, 0, duration, first)
}

func forEachDisturbance(t *testing.T, test func(t *testing.T, link modelLink, d disturbance)) {
	for _, roundTrip := range []time.Duration{20 * ms, 80 * ms, 200 * ms, 400 * ms, 750 * ms} {
		for name, link := range map[string]modelLink{"clean": {}, "lossy": {lossRate: 0.01}, "jitter": {jitter: 30 * ms}} {
			link.megabits, link.roundTrip, link.queueDelay = linkMegabits, roundTrip, 250*ms
			for _, d := range listDisturbances() {
				t.Run(fmt.Sprintf("%v,%s,%s", roundTrip, name, d.name), func(t *testing.T) {
					t.Parallel()
					test(t, link, d)
				})
			}
		}
	}
}

var noDisturbance = disturbance{apply: func(*modelLink, time.Duration) {}}

// The sender has little or nothing to send after the disturbance, so that its traffic corrects no estimate.
func TestPastDisturbanceDoesNotDelayAHigherBitrate(t *testing.T) {
	const riseTime = recoveryTime + 14*second
	forEachDisturbance(t, func(t *testing.T, link modelLink, d disturbance) {
		for _, lowMegabits := range []float64{0, 0.3} {
			getMaxDelay := func(d disturbance) time.Duration {
				m := runDisturbedModel(link, d, riseTime+10*second, func(elapsed time.Duration) float64 {
					switch {
					case elapsed >= riseTime:
						return liveMegabits
					case elapsed < disturbanceTime+2*second:
						return 0.5
					default:
						return lowMegabits
					}
				})
				return slices.Max(m.delays[riseTime/modelFrameInterval:])
			}
			margin := link.roundTrip + 100*ms
			if lowMegabits > 0 {
				margin = link.roundTrip + maxKeyframeDuration
			}
			assert.Less(t, getMaxDelay(d), getMaxDelay(noDisturbance)+margin, "low_megabits=%v", lowMegabits)
		}
	})
}

// A backlog clears within twice its size divided by the spare rate.
func TestBacklogClearsAfterADisturbance(t *testing.T) {
	const backlogMegabits = 60
	forEachDisturbance(t, func(t *testing.T, link modelLink, d disturbance) {
		spareMegabits := link.megabits*(1-link.lossRate)*modelPayloadBytes/modelWireBytes - liveMegabits
		clearTime := recoveryTime + time.Duration(2*backlogMegabits/spareMegabits)*second
		m := runDisturbedModel(link, d, clearTime+4*second, func(elapsed time.Duration) float64 {
			switch {
			case elapsed == recoveryTime-2*second || elapsed == recoveryTime-second:
				return backlogMegabits / 2
			case elapsed >= disturbanceTime && elapsed < recoveryTime:
				return 0.5
			default:
				return liveMegabits
			}
		})
		assert.Less(t, slices.Min(m.delays[clearTime/modelFrameInterval:][:60]), 3*link.roundTrip/2+200*ms)
	})
}
