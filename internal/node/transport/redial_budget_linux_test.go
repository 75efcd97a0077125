package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/packetnet"
)

func TestIdleLaneToRecoveredPeerOpensItsConnectionsOneByOne(t *testing.T) {
	t.Parallel()
	sender, receiver := newPacketPair(t, "reno", packetnet.Path{Delay: testDelay})
	startWithOneDialer(sender, receiver)
	sender.waitForConnections(receiver, env.LaneControl, 1)
	sender.mutex.Lock()
	sender.getPeer(receiver.entry.ID).failureTime = time.Now().Add(time.Hour)
	sender.mutex.Unlock()
	startTime := time.Now()
	sender.sendMessage(receiver, env.LaneMedia, 0, nil)
	sender.waitForConnections(receiver, env.LaneMedia, stripeCount)
	require.Greater(t, time.Since(startTime), (stripeCount-2)*redialSpacing)
}
