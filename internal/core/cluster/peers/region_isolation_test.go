package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIsolatedRegionHasNoWriteQuorum(t *testing.T) {
	c := startCluster(3, 2)
	for _, node := range c.Nodes[2:] {
		c.Network.Isolate(node.ID)
	}
	c.RunFor(2 * time.Second)
	c.Network.Heal() // Lease rounds succeed from now on, but no heartbeat has shown that yet.
	require.False(t, c.monitors["a0"].CanReachWriteQuorum())
	c.RunFor(time.Second)
	require.Equal(t, []string{"a0", "b0", "c0"}, c.chooseNodes("a0"))
}
