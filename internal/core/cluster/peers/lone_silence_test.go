package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPlacementPrefersANewCandidateToTheRegionOfASilentOne(t *testing.T) {
	c := startCluster(5, 2)
	monitor := c.monitors["a0"]
	c.GetNode("b0").Crash()
	c.GetNode("b1").Crash()
	require.True(t, c.RunUntil(3*time.Second, func() bool { return !monitor.GetStatus("b0").IsReachable && !monitor.GetStatus("b1").IsReachable }))
	c.GetNode("a0").Run(func() { monitor.ReportSilence("c0") })
	var regions string
	for _, node := range c.chooseNodes("a0") {
		regions += node[:1]
	}
	require.Equal(t, "ade", regions)
}
