package srt

import (
	"context"
	"math"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mediatest"
)

func TestTransitDelayShowsABacklogUntilItHasCleared(t *testing.T) {
	var delay transitDelay
	timestamp, now := uint32(math.MaxUint32-5_000_000), time.Now()
	for index, step := range []struct {
		packetCount int
		interval    time.Duration
		hasBacklog  bool
	}{
		{1000, 10 * time.Millisecond, false},
		{2_000_000, 10010 * time.Microsecond, false},
		{1, 8 * time.Second, false},
		{1000, 14 * time.Millisecond, true},
		{1000, 10 * time.Millisecond, true},
		{1000, 6 * time.Millisecond, false},
	} {
		for range step.packetCount {
			timestamp, now = timestamp+10_000, now.Add(step.interval)
			delay.addPacket(timestamp, now)
		}
		require.Equal(t, step.hasBacklog, delay.hasBacklog(), "index=%d", index)
	}
}

// simulatePackets returns the delay of packets that were written every 10 ms for 200 s.
func simulatePackets(arrivalInterval time.Duration) *transitDelay {
	delay, startedAt := new(transitDelay), time.Now()
	for index := range uint32(20_000) {
		delay.addPacket(index*10_000, startedAt.Add(time.Duration(index)*arrivalInterval))
	}
	return delay
}

func TestDelayThatGrowsByFourPercentIsABacklog(t *testing.T) {
	require.True(t, simulatePackets(10400*time.Microsecond).hasBacklog())
}

func TestBacklogCanEndDuringASilence(t *testing.T) {
	delay := simulatePackets(11 * time.Millisecond)
	require.True(t, delay.hasBacklog())
	delay.addPacket(delay.timestamp+22_000_000, delay.receivedAt.Add(2*time.Second))
	require.False(t, delay.hasBacklog())
}

func TestSlowlyGrowingDelayIsABacklogBeforeItReachesTwoSeconds(t *testing.T) {
	for _, growth := range []time.Duration{200 * time.Microsecond, 100 * time.Microsecond, 25 * time.Microsecond} {
		delay, startedAt := new(transitDelay), time.Now()
		for index := range 2 * time.Second / growth {
			delay.addPacket(uint32(index*10_000), startedAt.Add(index*(10*time.Millisecond+growth)))
		}
		require.True(t, delay.hasBacklog(), "growth=%v in 10 ms", growth)
	}
}

// requestObserver lies between a listener and its handler, and passes on the first request.
type requestObserver struct {
	media.Listener
	media.Handler
	requests chan media.Request
}

func (o requestObserver) Serve(ctx context.Context, handler media.Handler) error {
	o.Handler = handler
	return o.Listener.Serve(ctx, o)
}

func (o requestObserver) OpenSink(ctx context.Context, request media.Request) (media.Sink, error) {
	select {
	case o.requests <- request:
	default:
	}
	return o.Handler.OpenSink(ctx, request)
}

func TestHandlerSeesAnIdleLink(t *testing.T) {
	listener, err := Listen("127.0.0.1:0", "")
	require.NoError(t, err)
	observer := requestObserver{Listener: listener, requests: make(chan media.Request, 1)}
	mediatest.StartRecorder(t, observer)
	config := gosrt.DefaultConfig()
	config.ConnectionTimeout, config.PeerIdleTimeout = time.Minute, time.Minute
	conn, err := gosrt.Dial("srt", listener.Addr().String(), config)
	require.NoError(t, err)
	defer conn.Close()
	request := <-observer.requests
	require.NotNil(t, request.IsLinkIdle)
	require.Eventually(t, request.IsLinkIdle, time.Minute, time.Millisecond)
}

func TestAckRepliesTellAStalledLinkFromAStoppedClock(t *testing.T) {
	const silence, tickCount = 4500 * time.Millisecond, 200
	for roundTrip, hasBacklog := range map[time.Duration]bool{tickInterval: false, silence: true, 20 * time.Second: true} {
		c, now := newTestConnection(), time.Now()
		c.acceptCaller()
		c.sendAck(now)
		c.handleAckReply(c.ackNumber, now)
		c.delay.addPacket(0, now)
		now = now.Add(silence)
		for index := range uint32(tickCount) {
			now, c.unchangedTickCount = now.Add(tickInterval), 0
			c.delay.addPacket((index+1)*uint32(tickInterval.Microseconds()), now)
			if replyTicks := uint32(roundTrip / tickInterval); index >= replyTicks {
				c.handleAckReply(c.ackNumber+1-replyTicks, now)
			}
			c.sendAck(now)
			if index > 0 {
				require.Equal(t, hasBacklog, c.delay.hasBacklog(), "round_trip=%v, index=%d", roundTrip, index)
			}
		}
	}
}

func TestStallLeavesABacklogThatLaterAckRepliesBypass(t *testing.T) {
	for firstRoundTrip, hasBacklog := range map[time.Duration]bool{tickInterval: false, 5 * time.Second: true} {
		var delay transitDelay
		now := time.Now()
		delay.addPacket(0, now.Add(-5*time.Second))
		delay.addPacket(10_000, now)
		delay.addAckReply(now.Add(-firstRoundTrip), now)
		delay.addAckReply(now.Add(-tickInterval), now)
		require.Equal(t, hasBacklog, delay.hasBacklog(), "first_round_trip=%v", firstRoundTrip)
	}
}

func TestStallThatClearsBeforeItsAckReplyLeavesNoBacklog(t *testing.T) {
	const stall, stalledPacketCount = 3 * time.Second, 300
	for burstPacketCount, hasBacklog := range map[uint32]bool{stalledPacketCount: false, stalledPacketCount / 2: true} {
		var delay transitDelay
		stalledAt := time.Now()
		now := stalledAt.Add(stall)
		delay.addPacket(0, stalledAt)
		for index := range burstPacketCount {
			delay.addPacket((index+1)*10_000, now)
		}
		delay.addAckReply(stalledAt, now)
		delay.addAckReply(now, now)
		require.Equal(t, hasBacklog, delay.hasBacklog(), "burst_packet_count=%d", burstPacketCount)
	}
}
