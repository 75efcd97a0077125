package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/ingest"
)

func (c *liveCluster) requireEnd() {
	result := errNoReply
	c.endStream(c.Nodes[1], c.stream, 0, func(err error) { result = err })
	c.waitUntil("the end completes", func() bool { return !errors.Is(result, errNoReply) })
	require.NoError(c.t, result)
}

func TestUnprovenAckedOffsetRaisesNoAlert(t *testing.T) {
	c := startLiveCluster(t)
	first := c.startSession(0, 0)
	first.sendChunks(0, 0, 2)
	c.RunFor(time.Second)
	m := &manualEncoder{liveCluster: c, node: c.Nodes[1]}
	hello := ingest.Hello{Stream: "s", State: first.state, Attempt: first.state.Attempt + 1, AckedOffset: 10 * liveChunkBytes}
	c.runOnEngine(m.node, func(e *engine.Engine) { m.session = e.Ingest.ConnectLiveFirst(hello, m) })
	c.waitUntil("the node refuses the Hello", func() bool { return m.isClosed })
	require.Zero(t, c.ListCounters()["baton_data_loss_refusals_total"])
	require.Equal(t, 1, c.ListCounters()["baton_unproven_ack_refusals_total"])
}
