package standby_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/segment"
	"github.com/covey-live/baton/internal/core/standby"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

// regionWatcher is b/1, which is the standby of sessions on two sites of region a, and on c/1.
type regionWatcher struct {
	*testCluster
	// publisherStates and readerStates are the notices about a/1.
	publisherStates *[]protocol.OwnerState
	readerStates    []protocol.OwnerState
}

func startRegionWatcher(t *testing.T) *regionWatcher {
	nodes := []topology.Node{world.DescribeNode("a", 1), world.DescribeNode("a", 2), world.DescribeNode("b", 1), world.DescribeNode("c", 1)}
	nodes[1].Site = "a2"
	w := &regionWatcher{testCluster: &testCluster{engines: map[topology.NodeID]*engine.Engine{}}}
	w.World = world.New(world.Config{Seed: 1, Map: topology.NewMap(nodes, 1), OnStart: w.startEngine})
	w.RunFor(3 * time.Second)
	for _, owner := range []topology.NodeID{"a/1", "a/2", "c/1"} {
		publisher := &idlePublisher{replicas: []topology.NodeID{owner, "b/1"}}
		w.GetNode(owner).Run(func() { w.engines[owner].Standby.OpenSession(publisher, func(standby.Advice) {}) })
	}
	w.RunFor(time.Second)
	w.publisherStates = w.recordNotices(t, "b/1", "a/1")
	w.recordNotices(t, "b/1", "a/2")
	w.GetNode("b/1").Run(func() {
		recordState := func(state protocol.OwnerState) { w.readerStates = append(w.readerStates, state) }
		_, err := w.engines["b/1"].Standby.WatchReaderNode("a/1", 1, recordState, func(topology.NodeID) {})
		require.NoError(t, err)
	})
	w.RunFor(time.Second)
	return w
}

// pauseNodes returns once the watcher has heard the nodes again.
func (w *regionWatcher) pauseNodes(duration time.Duration, nodes ...topology.NodeID) {
	for _, id := range nodes {
		w.GetNode(id).Pause()
		w.AfterFunc(duration, w.GetNode(id).Resume)
	}
	w.RunFor(duration + 500*time.Millisecond)
}

// shortPause contains a whole tick, and is too short to make one owner silent.
const shortPause = 100 * time.Millisecond

func TestShortSilenceOfARegionIsReportedOnlyToPublishers(t *testing.T) {
	w := startRegionWatcher(t)
	w.pauseNodes(shortPause, "a/1", "a/2")
	require.Equal(t, []protocol.OwnerState{protocol.OwnerSilent, protocol.OwnerAlive}, *w.publisherStates)
	require.Empty(t, w.readerStates)
}

func TestShortSilenceOfOneNodeOrOfAllRegionsIsNotReported(t *testing.T) {
	w := startRegionWatcher(t)
	w.pauseNodes(shortPause, "a/1")
	w.pauseNodes(shortPause, "a/1", "a/2", "c/1")
	require.Empty(t, *w.publisherStates)
}

func TestSilenceThatHasEndedDelaysTheNextSuspicionForALimitedTime(t *testing.T) {
	w := startRegionWatcher(t)
	w.pauseNodes(shortPause+50*time.Millisecond, "a/1", "a/2")
	*w.publisherStates = nil
	w.pauseNodes(shortPause, "a/1", "a/2")
	require.Empty(t, *w.publisherStates)
	w.RunFor(30 * time.Second)
	w.pauseNodes(shortPause, "a/1", "a/2")
	require.Contains(t, *w.publisherStates, protocol.OwnerSilent)
}

func TestRegionIsNotSuspectedWhileTheOthersHaveLostMostOfTheirRate(t *testing.T) {
	w := startRegionWatcher(t)
	sender, isSending := w.GetNode("c/1"), true
	sender.Run(func() {
		sender.Env.RunPeriodically(5*time.Millisecond, func() {
			if isSending {
				sender.Env.Router.Send("b/1", &segment.ReleaseFenced{})
			}
		})
	})
	w.RunFor(3 * time.Second)
	isSending = false
	w.pauseNodes(shortPause, "a/1", "a/2")
	require.Empty(t, *w.publisherStates)
}
