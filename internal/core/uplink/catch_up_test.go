package uplink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

// countBacklogDials keeps a chunk waiting for a second on a connection that is heard.
func countBacklogDials(properties TCPProperties, getLag func(now time.Duration) time.Duration) (dialCount int) {
	s := NewScheduler(1)
	s.SetTCPProperties(0, properties)
	c := s.AddConnection(0, 0, 40*ms)
	c.MarkOpen(0)
	s.AddChunk(0, protocol.NewChunk(0, make([]byte, 500_000)))
	s.TakeFrame(0)
	for now := 10 * ms; now <= second; now += 10 * ms {
		s.RecordReceipt(now, c)
		s.SetLag(now, getLag(now))
		dials, _ := s.Update(now)
		dialCount += len(dials)
	}
	return dialCount
}

func TestPoolGrowsOnlyForABacklogThatOneConnectionDoesNotClear(t *testing.T) {
	reno, bbr := TCPProperties{SegmentBytes: DefaultSegmentBytes}, TCPProperties{SegmentBytes: DefaultSegmentBytes, ToleratesLoss: true}
	getFallingLag := func(now time.Duration) time.Duration { return 5*second - now/2 }
	getRisingLag := func(now time.Duration) time.Duration { return 5*second + now/2 }
	require.Zero(t, countBacklogDials(reno, getFallingLag))
	require.Positive(t, countBacklogDials(reno, getRisingLag))
	require.Zero(t, countBacklogDials(bbr, getRisingLag))
}

func TestBurstGetsConnectionsOnlyIfSlowStartIsLong(t *testing.T) {
	for properties, expectedCount := range map[TCPProperties]int{
		{SegmentBytes: DefaultSegmentBytes}: burstConnections - 1, {SegmentBytes: 9000}: 0, {SegmentBytes: DefaultSegmentBytes, ToleratesLoss: true}: 0,
	} {
		s := NewScheduler(1)
		s.SetTCPProperties(0, properties)
		s.AddConnection(0, 0, 40*ms).MarkOpen(0)
		s.ExpectBurst(0, 500_000)
		dials, _ := s.Update(0)
		require.Len(t, dials, expectedCount, "%+v", properties)
	}
}
