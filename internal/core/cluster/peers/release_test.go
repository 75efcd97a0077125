package peers

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAReachableNodeOfAnEarlierReleaseIsAnOlderPeer(t *testing.T) {
	newPeer := func(release uint8, isReachable bool) *peer {
		return &peer{status: Status{IsReachable: isReachable, release: release}}
	}
	monitor := &Monitor{peers: []*peer{newPeer(currentRelease, true), newPeer(currentRelease+1, true), newPeer(0, false)}}
	require.False(t, monitor.HasOlderPeer())
	monitor.peers = append(monitor.peers, newPeer(0, true))
	require.True(t, monitor.HasOlderPeer())
}
