package revocation

import (
	"testing"

	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// requireFreshnessWithoutTheListsQuorum stops site c, and reboots an acceptor of the list in site b.
// If isUpgrading, only site a knows copyRequest.
func requireFreshnessWithoutTheListsQuorum(t *testing.T, isUpgrading bool) {
	c := newClusterWithMap(t, 1, world.NewMap(3, 2, testShardCount))
	c.Network.Filter = func(packet world.Packet) world.Action {
		if _, isRequest := packet.Message.(*copyRequest); isRequest && isUpgrading && c.GetNode(packet.To).Site != "a" {
			return world.Drop
		}
		return world.Deliver
	}
	crashNodes(c.Nodes[4:])
	for _, acceptor := range c.Nodes[0].InitialMap.GetAcceptors(rootName) {
		if node := c.GetNode(acceptor); node.Site == "b" {
			node.Restart()
		}
	}
	c.requireFreshFor(2*freshnessTimeout, c.Nodes[:2])
}

func TestOutageAndRebootKeepTokensValid(t *testing.T) {
	requireFreshnessWithoutTheListsQuorum(t, false)
}

func TestKnownIssueOutageAndRebootDuringAnUpgradeInvalidateTokens(t *testing.T) {
	knownissue.ExpectFailure(t, "K831", "a node refuses tokens")
	requireFreshnessWithoutTheListsQuorum(t, true)
}
