package peers

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeOfAnEarlierReleaseIsAnOlderPeerEvenIfUnreachable(t *testing.T) {
	unheard := new(peer)
	monitor := &Monitor{peers: []*peer{{status: Status{Boot: 1, release: currentRelease}}, {status: Status{Boot: 1, release: currentRelease + 1}}, unheard}}
	require.False(t, monitor.HasOlderPeer())
	unheard.status.Boot = 1
	require.True(t, monitor.HasOlderPeer())
}
