package transport

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

const modelRoundTrip, modelPacketBytes = 100 * time.Millisecond, 1448

func newModelMonitor() *pathMonitor {
	return &pathMonitor{metrics: new(newMetrics(nil, false)), usesBBR: true, baseRoundTrip: modelRoundTrip, sampleTime: time.Unix(0, 0)}
}

// Four backlogged links share 40 Mbit/s with a queue of 50 ms. The windows of each link's connections would fill it alone.
func TestBackloggedLinksStopOverflowingTheirBottleneck(t *testing.T) {
	const pathBytes, queueBytes, roundCount = 500_000, 250_000, 300
	monitors := []*pathMonitor{newModelMonitor(), newModelMonitor(), newModelMonitor(), newModelMonitor()}
	var sentBytes, deliveredBytes int
	for range roundCount {
		inFlight, total := map[*pathMonitor]int{}, 0
		for _, l := range monitors {
			inFlight[l] = min(pathBytes, l.window.takeFreeBytes(0))
			l.window.takeFreeBytes(inFlight[l])
			total += inFlight[l]
		}
		delivered := min(total, pathBytes+queueBytes)
		roundTrip := modelRoundTrip * time.Duration(max(delivered, pathBytes)) / pathBytes
		for l, byteCount := range inFlight {
			l.recordPackets(uint32(byteCount/modelPacketBytes), uint32(byteCount/modelPacketBytes*(total-delivered)/total))
			l.addSample([]time.Duration{roundTrip}, l.sampleTime.Add(roundTrip))
		}
		sentBytes, deliveredBytes = sentBytes+total, deliveredBytes+delivered
	}
	require.Greater(t, 100*deliveredBytes/sentBytes, 95, "percent of the sent bytes that arrive")
	require.GreaterOrEqual(t, deliveredBytes/roundCount, pathBytes, "bytes per round trip")
}

func TestOnlyARecentOverflowLimitsALink(t *testing.T) {
	l := newModelMonitor()
	addSample := func(lostCount uint32, queueDelay, elapsed time.Duration) {
		l.window.takeFreeBytes(1000 * modelPacketBytes)
		l.recordPackets(1000, lostCount)
		l.addSample([]time.Duration{modelRoundTrip + queueDelay}, l.sampleTime.Add(elapsed))
	}
	addSample(50, 0, modelRoundTrip)
	require.False(t, l.window.isActive(), "after random loss")
	addSample(50, 40*time.Millisecond, modelRoundTrip)
	require.True(t, l.window.isActive(), "after an overflow")
	addSample(0, 0, 2*congestionMemory)
	require.False(t, l.window.isActive(), "after congestionMemory")
}

func TestLongerRouteLimitsNoLink(t *testing.T) {
	for _, lostCount := range []uint32{0, 15, 50} {
		l := newModelMonitor()
		for index := range 100 {
			l.window.takeFreeBytes(cmp.Or(l.window.sizeBytes, 1000*modelPacketBytes))
			l.recordPackets(1000, lostCount)
			if index < 3 { // The retransmissions after an outage.
				l.recordPackets(0, 500)
			}
			l.addSample([]time.Duration{modelRoundTrip + time.Duration(30+index%3)*time.Millisecond}, l.sampleTime.Add(modelRoundTrip))
			require.False(t, index >= 5 && l.window.isActive(), "lostCount=%d index=%d", lostCount, index)
		}
	}
}

// measureLongerRoute returns the percentage of the offered packets that a link sends on a route without a bottleneck. The
// route has 1.5% random loss and is 30 ms longer than before, and its round trip varies by jitter.
func measureLongerRoute(jitter time.Duration) int {
	const offeredPackets, roundCount = 1000, 100
	l, sentPackets := newModelMonitor(), 0
	for index := range roundCount {
		packetCount := min(offeredPackets, cmp.Or(l.window.sizeBytes/modelPacketBytes, offeredPackets))
		l.window.takeFreeBytes(packetCount * modelPacketBytes)
		l.recordPackets(uint32(packetCount), uint32(packetCount*15/1000))
		roundTrip := modelRoundTrip + 30*time.Millisecond + jitter*time.Duration(index%3)/2
		l.addSample([]time.Duration{roundTrip}, l.sampleTime.Add(roundTrip))
		sentPackets += packetCount
	}
	return 100 * sentPackets / (roundCount * offeredPackets)
}

func TestLongerRouteWithJitterLimitsNoLink(t *testing.T) {
	require.Greater(t, measureLongerRoute(8*time.Millisecond), 75)
}

func TestKnownIssueLongerRouteWithHighJitterLimitsNoLink(t *testing.T) {
	knownissue.ExpectFailure(t, "K890", "the window limits a link without a bottleneck")
	require.Greater(t, measureLongerRoute(14*time.Millisecond), 75, "the window limits a link without a bottleneck")
}
