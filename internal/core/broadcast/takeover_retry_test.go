package broadcast_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func TestRetriedTakeoverSendsOneResumption(t *testing.T) {
	for _, isChosen := range []bool{false, true} {
		for _, hasEarlyData := range []bool{false, true} {
			for index := range 20 {
				t.Run(fmt.Sprintf("is_chosen=%t,has_early_data=%t,index=%d", isChosen, hasEarlyData, index), func(t *testing.T) {
					checkRetriedTakeover(t, isChosen, hasEarlyData, index)
				})
			}
		}
	}
}

// checkRetriedTakeover loses the replies to the first proposal if isChosen, and otherwise its requests.
// index selects the proposer, and the time relative to the sweeps for undelivered events.
func checkRetriedTakeover(t *testing.T, isChosen, hasEarlyData bool, index int) {
	c := newCluster(t, 3, true)
	epochs := map[protocol.EventType]map[protocol.Epoch]bool{protocol.EventBroadcastStarted: {}, protocol.EventBroadcastInterrupted: {}, protocol.EventBroadcastResumed: {}}
	c.answerEvent = func(event protocol.Event) (time.Duration, error) {
		epochs[event.Type][event.Data.Epoch] = true
		return time.Millisecond, nil
	}
	encoder, proposer := c.newEncoder("news"), c.Nodes[index%len(c.Nodes)]
	encoder.connect(c.Nodes[0])
	c.RunFor(10*time.Second + time.Duration(index)*100*time.Millisecond)

	hasProposed := false
	c.Network.Filter = func(packet world.Packet) world.Action {
		switch kind := fmt.Sprintf("%T", packet.Message); {
		case kind == "*lease.acceptRequest":
			if hasProposed = true; !isChosen {
				return world.Drop
			}
		case kind == "*lease.roundReply" && hasProposed && packet.To == proposer.ID:
			return world.Drop
		case kind == "*lease.prepareRequest" && hasProposed:
			c.Network.Filter = nil
		}
		return world.Deliver
	}
	if encoder.connect(proposer); hasEarlyData {
		proposer.Run(func() { encoder.owner.Write(protocol.NewChunk(100, make([]byte, 100))) })
	}
	c.waitUntil(func() bool { return encoder.ackedAt != 0 })
	c.RunFor(10 * time.Second)
	require.Nil(t, c.Network.Filter, "the takeover was not retried")
	require.Equal(t, map[protocol.Epoch]bool{1: true}, epochs[protocol.EventBroadcastInterrupted])
	require.Equal(t, map[protocol.Epoch]bool{encoder.hello.State.Epoch: true}, epochs[protocol.EventBroadcastResumed])
}
