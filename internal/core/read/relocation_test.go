package read_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/engine"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/node/archive/fakearchive"
	"github.com/covey-live/baton/internal/testkit/sim"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

func TestStaleDescriptorWithAnUnresponsiveReplicaDoesNotDelayARead(t *testing.T) {
	for _, fault := range []string{"crash a", "crash c", "pause b", "isolate c"} {
		t.Run(fault, func(t *testing.T) {
			config := sim.ClusterConfig{Seed: 1, Map: world.NewMap(5, 1, 1), Options: engine.DefaultOptions(), HasArchive: true, EncodeMessages: true}
			config.Options.Repair.ArchiveSurvivesSiteLoss = true
			config.Options.Repair.AuditDelay = time.Second
			require.NoError(t, sim.RunScript(config, `
				connect a => resumed=0
				append a => acked=100
				connect a as=second => resumed=100
				append second => acked=200
				disconnect second
				run 6s # Archiving starts after 8 s.
				follow e => [0, 100) # e caches the descriptors of both segments.
				stored within=4s => 0
				`+fault+`
				follow e offset=100 wait=1s => [100, 200)
			`))
		})
	}
}

func TestTrimmedSegmentWithAnUnresponsiveReplicaDoesNotDelayARead(t *testing.T) {
	for request, expected := range map[string]string{"trim a offset=200": "offset_trimmed", "delete a": "not_found"} {
		t.Run(request, func(t *testing.T) {
			config := sim.ClusterConfig{Seed: 1, Map: world.NewMap(5, 1, 1), Options: engine.DefaultOptions(), EncodeMessages: true}
			config.Options.Repair.AuditDelay, config.Options.Repair.SweepInterval = 200*time.Millisecond, time.Second
			require.NoError(t, sim.RunScript(config, `
				connect a => resumed=0
				append a => acked=100
				connect a as=second => resumed=100
				append second => acked=200
				finish second => ended
				run 1s
				follow e offset=100 => [100, 200) # e caches the record for 5 s.
				`+request+`
				stored within=4s => 0
				crash c
				follow e wait=1s => `+expected+`
			`))
		})
	}
}

func TestStaleDescriptorWithAnUnresponsiveReplicaDoesNotDelayMarks(t *testing.T) {
	var store fakearchive.Store
	c := startClusterWithOptions(t, 1, func(node *world.Node) engine.Options {
		options := engine.DefaultOptions()
		options.Archive, options.Repair.ArchiveSurvivesSiteLoss = store.NewArchive(node.Env, node.Chunks), true
		return options
	})
	stale := c.recordStream(1)[0]
	require.False(t, stale.Archived)
	for _, replica := range stale.Replicas {
		require.True(t, c.RunUntil(5*time.Minute, func() bool { return len(c.GetNode(replica.Node).Disk.ListSegments()) == 0 }))
	}
	c.GetNode(stale.Replicas[0].Node).Crash()
	startedAt := c.Now()
	marks, err := awaitResult(c, c.findSiteWithoutReplica(&stale)[0], func(e *engine.Engine, done func([]protocol.ChunkHeader, error)) {
		e.Reads.FetchMarks(read.SegmentRange{Stream: streamName, Segment: stale, End: stale.End}, done)
	})
	require.NoError(t, err)
	require.Equal(t, stale.End, marks[len(marks)-1].End())
	require.Less(t, c.Now()-startedAt, time.Second)
}
