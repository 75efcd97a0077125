package ratecontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueLongerRouteOfAnIdleLinkIsNoQueue(t *testing.T) {
	const message = "the base round trip 30 s after the route has changed"
	knownissue.ExpectFailure(t, "K1655", message)
	const interval, lagPacketCount = 25 * ms, 8 // About 0.4 Mbps, at a round trip of 200 ms.
	c := New(0, 50*ms)
	for number := range int64(30 * second / interval) {
		now := time.Duration(number) * interval
		c.RecordSend(now, number, packetBytes)
		if number >= lagPacketCount {
			c.RecordAck(now, number-lagPacketCount, packetBytes)
		}
	}
	require.Equal(t, lagPacketCount*interval, c.sampler.baseRoundTrip, message)
}
