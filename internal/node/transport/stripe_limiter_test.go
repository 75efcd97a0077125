package transport

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/node/tcpsocket"
)

func TestStripeLimitFollowsTheCauseOfABacklog(t *testing.T) {
	const baseRoundTrip, connectionCount, sentPackets = 80 * time.Millisecond, 8, 1000
	for name, test := range map[string]struct {
		queueDelay                   time.Duration
		lostPackets                  uint32
		isReceiverFull, wasCongested bool
		packetBytes, windowBytes     int
		usesBBR                      bool
		expectedCount                int
	}{
		"small windows":                  {expectedCount: connectionCount + 32},
		"large packets":                  {packetBytes: 60_000, expectedCount: 2 * connectionCount},
		"burst within the window of BBR": {usesBBR: true, windowBytes: 2 << 20, expectedCount: connectionCount},
		"random loss":                    {lostPackets: 15, expectedCount: connectionCount + 32},
		"queue":                          {queueDelay: 40 * time.Millisecond, lostPackets: 1, expectedCount: connectionCount},
		"overflow of a long queue":       {queueDelay: 40 * time.Millisecond, lostPackets: 15, expectedCount: 6},
		"overflow of a short queue":      {lostPackets: 100, expectedCount: 6},
		"recent overflow":                {wasCongested: true, expectedCount: connectionCount + 1},
		"slow receiver":                  {isReceiverFull: true, expectedCount: connectionCount},
	} {
		now := time.Now()
		limiter := stripeLimiter{metrics: new(newMetrics(nil, false)), usesBBR: test.usesBBR, maxCount: connectionCount, baseRoundTrip: baseRoundTrip, sampleTime: now}
		if test.wasCongested {
			limiter.congestionTime = now.Add(-congestionMemory / 2)
		}
		limiter.recordPackets(sentPackets, test.lostPackets)
		limiter.addSample(slices.Repeat([]time.Duration{baseRoundTrip + test.queueDelay}, connectionCount), now)
		full := &connection{stripe: stripe{SendState: tcpsocket.SendState{PacketBytes: cmp.Or(test.packetBytes, 1448), WindowBytes: cmp.Or(test.windowBytes, 14480), IsReceiverFull: test.isReceiverFull}}}
		limiter.raiseLimit(slices.Repeat([]*connection{full}, connectionCount), 10<<20, now)
		require.Equal(t, test.expectedCount, limiter.maxCount, name)
	}
}
