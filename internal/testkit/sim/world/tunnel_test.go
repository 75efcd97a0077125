package world_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestTunnelQueuesBothDirectionsBehindAStall(t *testing.T) {
	w, a, b, c := newTriangle()
	w.Network.HasConnections = true
	a.Tunnel = &world.Tunnel{Bandwidth: world.Bandwidth{BytesPerSecond: megabyte}}
	w.StallTunnel(a.Tunnel, 100*time.Millisecond)
	sent, received, unrelated := sendBytes(a, b, env.LaneControl, 0), sendBytes(c, a, env.LaneControl, 0), sendBytes(b, c, env.LaneControl, 0)
	w.RunFor(time.Second)
	require.InDelta(t, 112*time.Millisecond, sent.arrivedAt, float64(time.Millisecond))
	require.InDelta(t, 124*time.Millisecond, received.arrivedAt, float64(time.Millisecond))
	require.Less(t, unrelated.arrivedAt, time.Millisecond)
}
