package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestReplicasConnectToAStandbyOncePerBoot(t *testing.T) {
	c := startCluster(4, 1)
	replicas := c.chooseNodes("a0")[1:]
	listSenders := func() (senders []string) {
		c.Network.Filter = func(packet world.Packet) world.Action {
			if _, isOpen := packet.Message.(*openReadLane); isOpen && packet.To == "d0" {
				senders = append(senders, string(packet.From.Node))
			}
			return world.Deliver
		}
		c.GetNode("a0").Run(func() { c.monitors["a0"].ConnectReplicas("d0") })
		c.RunFor(time.Second)
		c.Network.Filter = nil
		return senders
	}
	require.ElementsMatch(t, replicas, listSenders())
	require.Empty(t, listSenders())
	c.GetNode("d0").Crash()
	c.GetNode("d0").Start()
	c.RunFor(3 * time.Second)
	require.ElementsMatch(t, replicas, listSenders())
}
