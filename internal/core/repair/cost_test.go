package repair_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestHealthySealCostsOnlyReportsAndAudits(t *testing.T) {
	c := newCluster(t)
	c.publishSegments(1)
	repairCount, quorumReadCount := 0, 0
	c.Network.Filter = func(packet world.Packet) world.Action {
		if strings.HasPrefix(fmt.Sprintf("%T", packet.Message), "*repair.") {
			repairCount++
		} else if hasType(packet, "*lease.readRequest") || hasType(packet, "*lease.listRequest") {
			quorumReadCount++
		}
		return world.Deliver
	}
	c.RunFor(9 * time.Second)
	earlyCount := repairCount
	c.RunFor(20 * time.Minute)
	require.Zero(t, quorumReadCount, "repair_count=%d", repairCount)
	require.Contains(t, []int{2 * 2, 2 * 3}, earlyCount, "an audit of each remote replica for the count")
	require.Equal(t, 2*4+earlyCount, repairCount-earlyCount, "four reports, and another audit of each remote replica")
}
