package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/ingest"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

func TestClusterBelowRelease4TakesNoSession(t *testing.T) {
	c := &liveCluster{Cluster: NewCluster(ClusterConfig{Map: world.NewMap(3, 1, 4).WithMinRelease(0), Options: engine.DefaultOptions()}), t: t}
	c.stream = c.oracle.GetStream("s")
	for _, release := range []topology.Release{topology.Release4, topology.Release3} { // The first lets the cluster form.
		c.Nodes[1].Release = release
		c.Nodes[1].Restart()
		c.RunFor(time.Minute)
	}
	state, err := awaitCall(c, func(e *engine.Engine, done func(ingest.ResumeState, error)) {
		e.Ingest.CreateSession("s", func(state ingest.ResumeState, _ record.Record, err error) { done(state, err) })
	})
	require.NoError(t, err)
	refused := &manualEncoder{liveCluster: c, node: c.Nodes[0]}
	c.runOnEngine(refused.node, func(e *engine.Engine) { e.Ingest.Connect(ingest.Hello{Stream: "s", State: state, Attempt: 1}, refused) })
	c.waitUntil("the session is answered", func() bool { return refused.isClosed || refused.isResumed })
	require.ErrorContains(t, refused.err, "install 0.4 on every node first")

	c.Nodes[1].Release = topology.CurrentRelease
	c.Nodes[1].Restart()
	c.RunFor(time.Minute)
	require.True(t, c.startSession(0, 0).isGranted)
}
