package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/node/host"
)

// A call that waited for the loop would deadlock the bubble.
func TestClusterTimeIsAvailableDuringAnEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{loop: host.NewLoop()}
		var now time.Time
		n.loop.Run(func() { now = n.getClusterTime() })
		require.WithinDuration(t, time.Now(), now, 0)
	})
}
