package broadcast_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func TestKnownIssueRetriedTakeoverSendsAnExtraResumption(t *testing.T) {
	const message = "count of broadcast.resumed events after one reconnect"
	knownissue.ExpectFailure(t, "K466", message)
	c := newCluster(t, 3, true)
	resumedIDs := map[string]bool{}
	c.answerEvent = func(event protocol.Event) (time.Duration, error) {
		if event.Type == "broadcast.resumed" {
			resumedIDs[event.ID] = true
		}
		return time.Millisecond, nil
	}
	encoder := c.newEncoder("news")
	encoder.connect(c.Nodes[0])
	c.RunFor(time.Second)

	hasProposed := false
	c.Network.Filter = func(packet world.Packet) world.Action {
		switch kind := fmt.Sprintf("%T", packet.Message); {
		case kind == "*lease.acceptRequest" && packet.From.Node != packet.To:
			hasProposed = true
			return world.Drop
		case kind == "*lease.prepareRequest" && hasProposed:
			c.Network.Filter = nil
		}
		return world.Deliver
	}
	encoder.connect(c.Nodes[1])
	c.waitUntil(func() bool { return encoder.ackedAt != 0 })
	c.RunFor(10 * time.Second)
	require.Len(t, resumedIDs, 1, message)
}
