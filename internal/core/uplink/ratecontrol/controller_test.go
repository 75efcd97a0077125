package ratecontrol

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const modelSeedCount = 3

// A delay ends at the node, so it lacks the commit. It includes the stream's first seconds.
func TestStreamStaysLive(t *testing.T) {
	for name, test := range map[string]struct {
		megabits float64
		link     modelLink
		maxDelay time.Duration
	}{
		"clean":               {6, modelLink{megabits: 13, roundTrip: 70 * ms}, 260 * ms},
		"fast":                {6, modelLink{megabits: 100, roundTrip: 40 * ms}, 80 * ms},
		"nearly full":         {6, modelLink{megabits: 7.5, roundTrip: 70 * ms}, 420 * ms},
		"1.5% loss":           {6, modelLink{megabits: 11, roundTrip: 90 * ms, lossRate: 0.015}, 470 * ms},
		"4% loss":             {6, modelLink{megabits: 13, roundTrip: 110 * ms, lossRate: 0.04}, 410 * ms},
		"15% loss":            {6, modelLink{megabits: 13, roundTrip: 60 * ms, lossRate: 0.15}, 1000 * ms},
		"fades":               {6, modelLink{megabits: 13, roundTrip: 70 * ms, fadeInterval: 2 * second}, 350 * ms},
		"shallow queue":       {6, modelLink{megabits: 8.5, roundTrip: 70 * ms, queueDelay: 8 * ms}, 560 * ms},
		"long round trip":     {6, modelLink{megabits: 13, roundTrip: 280 * ms, lossRate: 0.007}, 600 * ms},
		"jitter":              {6, modelLink{megabits: 13, roundTrip: 70 * ms, jitter: 50 * ms}, 400 * ms},
		"changing rate":       {6, modelLink{megabits: 3.5, maxMegabits: 21, roundTrip: 70 * ms}, 900 * ms},
		"beside an upload":    {6, modelLink{megabits: 15, roundTrip: 70 * ms, hasBulkUpload: true}, 660 * ms},
		"low bitrate":         {1, modelLink{megabits: 1.5, roundTrip: 60 * ms}, 350 * ms},
		"above initial rates": {25, modelLink{megabits: 60, roundTrip: 70 * ms}, 300 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var delays []time.Duration
			for seed := range uint64(modelSeedCount) {
				delays = append(delays, runModel(seed, test.megabits, 40*second, test.link).getDelay(0))
			}
			// A keyframe's packet that is lost repeatedly costs a run further round trips.
			slices.Sort(delays)
			assert.LessOrEqual(t, delays[len(delays)/2], test.maxDelay)
			assert.LessOrEqual(t, slices.Max(delays), test.maxDelay*5/4)
		})
	}
}

func TestBacklogFillsTheLink(t *testing.T) {
	for name, link := range map[string]modelLink{
		"slow":          {megabits: 3.5, roundTrip: 70 * ms},
		"lossy":         {megabits: 3.5, roundTrip: 70 * ms, lossRate: 0.03},
		"shallow queue": {megabits: 3.5, roundTrip: 70 * ms, queueDelay: 10 * ms},
		"fast":          {megabits: 100, roundTrip: 70 * ms, lossRate: 0.01},
		"jitter":        {megabits: 40, roundTrip: 70 * ms, jitter: 40 * ms},
	} {
		m := runModel(1, 2*link.megabits, 16*second, link)
		assert.Greater(t, getMegabits(m.orderedCounts, 3, 15), 0.9*link.megabits, name)
		assert.Less(t, m.nextNumber+m.repeatCount, m.nextUnit*12/10, name)
	}
}

func TestOutageKeepsTheRate(t *testing.T) {
	const roundTrip, start, end = 70 * ms, 2 * second, 9 * second
	m := runModel(1, 6, 13*second, modelLink{megabits: 13, roundTrip: roundTrip, outage: [2]time.Duration{start + 500*ms, end}})
	assert.Less(t, m.delays[(start+500*ms)/modelFrameInterval+1], end-start-500*ms+3*roundTrip/2+ProbeInterval+30*ms)
	assert.Greater(t, getMegabits(m.orderedCounts, 9, 12), 0.9*13)
}

func TestSenderBelowItsBitrateSharesTheLink(t *testing.T) {
	for name, link := range map[string]modelLink{
		"upload starts later":   {megabits: 3.5, roundTrip: 70 * ms, hasBulkUpload: true},
		"upload starts earlier": {megabits: 5, roundTrip: 90 * ms, hasBulkUpload: true, bulkStart: -9 * second},
	} {
		for range modelSeedCount {
			link.roundTrip += ms // The phase of the queue decides whose packets it drops.
			m := runModel(1, 6, 40*second, link)
			own, other := getMegabits(m.orderedCounts, 10, 39), getMegabits(m.bulkCounts, 10, 39)
			assert.Greater(t, own+other, 0.9*link.megabits, name)
			assert.Greater(t, min(own, other), link.megabits/5, name)
		}
	}
}

func TestLiveSenderCatchesUpBesideAnUpload(t *testing.T) {
	m := runModel(1, 6, 40*second, modelLink{megabits: 10, roundTrip: 70 * ms, hasBulkUpload: true, outage: [2]time.Duration{7 * second, 10 * second}})
	assert.Less(t, m.getDelay(25*second), 1200*ms)
}

func TestPeriodWithTheStreamStartDoesNotLowerTheMediaRate(t *testing.T) {
	c := New(0, 70*ms)
	for now := 1800 * ms; now < 8*second; now += 10 * ms {
		c.media.addBytes(now, 5000, now)
		assert.GreaterOrEqual(t, c.media.bytesPerSecond, 500_000.0)
	}
	assert.InEpsilon(t, 500_000, c.media.bytesPerSecond, 0.01)
}

func TestSpuriousLossKeepsTheRate(t *testing.T) {
	for _, isSpurious := range []bool{false, true} {
		const lag = 70 // Each packet takes 1 ms.
		c := New(0, lag*ms)
		for number := range int64(600) {
			now := time.Duration(number) * ms
			c.RecordSend(now, number, packetBytes)
			switch {
			case number < lag:
			case number%3 == 0:
				c.RecordLoss(number - lag)
			default:
				c.RecordAck(now, number-lag, packetBytes)
			}
			if isSpurious && number > 2*lag && number%3 == 0 {
				c.RecordSpuriousLoss()
			}
		}
		assert.Equal(t, isSpurious, c.IsReordering())
		assert.Equal(t, isSpurious, c.bytesPerSecond >= InitialBytesPerSecond)
	}
}

func TestSmallStreamSendsNoProbes(t *testing.T) {
	c := New(0, 70*ms)
	for number := range int64(minProbedPacketCount) {
		_, isPending := c.GetProbeTime()
		assert.False(t, isPending)
		c.RecordSend(second+time.Duration(number)*ms, number, packetBytes)
	}
	probeAt, isPending := c.GetProbeTime()
	assert.True(t, isPending)
	assert.Equal(t, second+70*ms+windowMargin, probeAt)
}
