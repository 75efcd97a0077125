package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/repair"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

func setShortAge(options *engine.Options) { options.Repair.Retention.MaxAge = 10 * time.Second }

func withMaxAge(age time.Duration) func(*testCluster) {
	return withOptions(func(options *repair.Options) { options.Retention.MaxAge = age })
}

// overrideNode restarts node with other options. A nil override restores those of the cluster.
func (c *testCluster) overrideNode(node *world.Node, override func(*engine.Options)) {
	c.overrides = map[topology.NodeID]func(*engine.Options){node.ID: override}
	node.Restart()
	c.RunFor(10 * time.Second)
}

func (c *testCluster) findCoordinator() *world.Node {
	return c.GetNode(c.engines[c.getRunningNode()].Repair.FindCoordinator(stream))
}

func TestSettingsOfOneNodeDeleteNothingThatTheOthersKeep(t *testing.T) {
	testenv.SkipSlowTest(t)
	for name, test := range map[string]struct {
		shared            func(*testCluster)
		override          func(*engine.Options)
		expectedCopyCount int
	}{
		"shorter age":        {withMaxAge(720 * time.Hour), setShortAge, 3},
		"only age":           {withMaxAge(0), setShortAge, 3},
		"only size":          {withMaxAge(720 * time.Hour), func(o *engine.Options) { o.Repair.Retention.MaxStreamBytes = 1 }, 3},
		"no age":             {withMaxAge(10 * time.Second), func(o *engine.Options) { o.Repair.Retention.MaxAge = 0 }, 3},
		"survives site loss": {withArchive(false), func(o *engine.Options) { o.Repair.ArchiveSurvivesSiteLoss = true }, 2},
		"other prefix":       {withArchive(true), func(o *engine.Options) { o.Repair.ArchiveLocation = "staging" }, 3},
		"no archive":         {withArchive(true), func(o *engine.Options) { o.Archive = nil }, 3},
	} {
		for index := range 3 {
			t.Run(fmt.Sprintf("%s,node_index=%d", name, index), func(t *testing.T) {
				c := newClusterWithMap(t, world.NewMap(3, 1, 2), test.shared)
				c.overrideNode(c.Nodes[index], test.override)
				c.publishSegments(2)
				c.RunFor(4 * time.Minute)
				require.Zero(t, c.readRecord().StartOffset)
				require.GreaterOrEqual(t, c.countStoredCopies(), 2*test.expectedCopyCount)
				require.Positive(t, c.sumGauge("baton_deletion_restricted"))
			})
		}
	}
}

func TestLongestAgeAppliesWhileNodesDiffer(t *testing.T) {
	c := newCluster(t, withMaxAge(maxAge))
	c.overrideNode(c.findCoordinator(), setShortAge)
	c.publishSegments(1)
	c.RunFor(maxAge)
	c.requireReadable(0)
	c.RunFor(2 * time.Minute)
	require.EqualValues(t, segmentBytes, c.readRecord().StartOffset)
}

func TestNodeThatLacksTheSettingsOfOthersDeletesNothing(t *testing.T) {
	c := newAuditedCluster(t, 1, withMaxAge(720*time.Hour))
	c.filterPackets(world.Drop, func(packet world.Packet) bool { return hasType(packet, "*settings.settingsReply") })
	c.overrideNode(c.findCoordinator(), setShortAge)
	c.RunFor(4 * time.Minute)
	c.requireReadable(0)
}

func TestDeletionStartsOnceTheLastNodeAgrees(t *testing.T) {
	testenv.SkipSlowTest(t)
	for name, shared := range map[string]func(*testCluster){"retention": withMaxAge(10 * time.Second), "archive": withArchive(true)} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, shared)
			last := c.Nodes[4]
			require.NotSame(t, c.findCoordinator(), last)
			c.overrideNode(last, func(options *engine.Options) { options.Repair.Retention.MaxAge, options.Archive = 0, nil })
			c.publishSegments(1)
			c.RunFor(10 * time.Minute)
			require.Equal(t, 3, c.countStoredCopies())
			c.overrideNode(last, nil)
			c.RunFor(30 * time.Second)
			require.Zero(t, c.countStoredCopies())
			require.Zero(t, c.sumGauge("baton_deletion_restricted"))
		})
	}
}

func TestRetentionContinuesAfterARestartWithASiteDown(t *testing.T) {
	c := newClusterWithMap(t, world.NewMap(3, 1, 2), withMaxAge(maxAge))
	c.publishSegments(1)
	c.RunFor(2 * time.Minute)
	c.Nodes[2].Crash()
	for _, node := range c.Nodes[:2] {
		node.KillProcess()
		node.Start()
	}
	c.RunFor(maxAge)
	require.EqualValues(t, segmentBytes, c.readRecord().StartOffset)
}
