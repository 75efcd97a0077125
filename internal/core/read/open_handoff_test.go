package read_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadThatOpensDuringATakeoverDoesNotWaitForTheFailedOwner(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 300*time.Millisecond; delay += 30 * time.Millisecond {
		c := startSeededCluster(t, 1, 2, getDefaultOptions)
		p := c.startPublisher("a/1", streamName)
		c.RunFor(time.Second)
		c.Network.Isolate("a/1")
		var r *reader
		from := p.acked
		c.AfterFunc(delay, func() { r = c.startReader("e/2", from, true) })
		p.connectTo("c/1")
		require.True(t, c.RunUntil(10*maxLatency, func() bool { return r != nil && r.offset > from }), "delay=%v", delay)
	}
}
