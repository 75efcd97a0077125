package transport

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/env"
	"github.com/covey-live/baton/internal/testkit/packetnet"
)

// No further connection can be added, as behind a firewall, and the control link keeps working. Only the longer delay has a striper.
func TestLinkWhoseConnectionsAreAllStalledIsRedialed(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, testDelay} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			t.Parallel()
			sender, receiver := newPacketPair(t, "reno", packetnet.Path{Delay: delay})
			sender.maxAdditionalCount = 0
			startWithOneDialer(sender, receiver)
			sender.sendMessage(receiver, env.LaneRead, 0, nil)
			receiver.requireMessage(sender, 0)
			first, stalledAt := sender.waitForConnections(receiver, env.LaneRead, 1), time.Now()
			receiver.stallFirstConnection(sender, env.LaneRead)
			waitUntil(sender, func() (isRetired bool) {
				sender.sendMessage(receiver, env.LaneRead, 1, nil)
				sender.mutex.Lock()
				defer sender.mutex.Unlock()
				return first.isRetired
			})
			require.Less(t, time.Since(stalledAt), dataUserTimeout*3/4)
			sender.sendMessage(receiver, env.LaneRead, 1, nil)
			receiver.requireMessage(sender, 1)
		})
	}
}
