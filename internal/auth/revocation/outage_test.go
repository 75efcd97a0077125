package revocation

import (
	"testing"

	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// Site c stops, and an acceptor of the list in site b reboots.
func TestOutageAndRebootKeepTokensValid(t *testing.T) {
	c := newClusterWithMap(t, 1, world.NewMap(3, 2, testShardCount))
	crashNodes(c.Nodes[4:])
	for _, acceptor := range c.Nodes[0].InitialMap.GetAcceptors(rootName) {
		if node := c.GetNode(acceptor); node.Site == "b" {
			node.Restart()
		}
	}
	c.requireFreshFor(2*freshnessTimeout, c.Nodes[:2])
}
