package segment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/protocol"
)

// writeBacklog writes chunks of 1 MiB in one event, as a roll does.
func (s *testSegment) writeBacklog(chunkCount int) {
	chunk := protocol.NewChunk(0, make([]byte, 1<<20))
	s.GetNode("a/1").Run(func() {
		for range chunkCount {
			chunk.Offset = s.writer.GetWritten()
			s.writer.Write(chunk)
		}
	})
}

func TestBacklogStaysWithinTheWindowAndFailsNoSlowReplica(t *testing.T) {
	s := openChosenSegment()
	for _, node := range s.Nodes {
		node.Disk.ChunkSyncLatency = ackTimeout / 2
	}
	s.writeBacklog(32)
	require.True(t, s.RunUntil(time.Minute, func() bool {
		for _, replica := range s.replicas {
			if stored, found := replica.segments.Get(s.writer.key); found {
				require.LessOrEqual(t, int(stored.written-stored.synced), replicaWindowBytes)
			}
		}
		return s.writer.GetCommitted() == 32<<20
	}))
	_, failedCount := s.writer.CountReplicas()
	require.Zero(t, failedCount)
}

func TestAppendsToAnEarlierBootDoNotOccupyTheLink(t *testing.T) {
	s := openChosenSegment()
	owner, restarted := s.GetNode("a/1"), s.GetNode("b/1")
	s.descriptor.Replicas = s.descriptor.Replicas[:2]
	rollSegment := func() {
		s.descriptor.ID.Version++
		s.descriptor.Replicas[1].Boot = restarted.Env.Boot
		owner.Run(func() {
			s.writer.Close()
			s.writer = s.pools[owner.ID].OpenWriter(testStream, s.descriptor, s)
		})
	}
	rollSegment()
	s.writeKeyframe(protocol.MaxPayloadBytes, restarted.ID)
	restarted.Restart()
	s.RunFor(300 * time.Millisecond)
	rollSegment()
	s.writeKeyframe(100)
	require.True(t, s.RunUntil(ackTimeout/6, func() bool { return s.writer.GetDurable() == 100 }))
}

func TestUnchosenSegmentRetainsBoundedChunks(t *testing.T) {
	s := openTestSegment()
	s.Network.Block("a/1", "c/1")
	s.writeBacklog(24)
	s.RunFor(time.Second)
	s.writer.ReleaseDurableChunks()
	require.Empty(t, s.writer.uncommitted)
	stored, _ := s.replicas["b/1"].segments.Get(s.writer.key)
	require.Equal(t, maxRetainedBytes, protocol.CountPayloadBytes(stored.uncommitted))

	s.Network.Latency = time.Millisecond
	requireRecovery(t, s, 0, 24<<20, "a/1") // The store supplies the rest.
}

func TestReplicaLimitsItsTailReservations(t *testing.T) {
	s := openTestSegment()
	replica := s.replicas["b/1"]
	reserve := func(stream string, tailBytes protocol.Offset, recoveryID uint64) bool {
		return replica.reserveTail("c/1", &ReadTail{Key: record.SegmentKey{Stream: stream, ID: s.descriptor.ID}, End: tailBytes, RecoveryID: recoveryID})
	}
	const largeTailBytes = 100 << 20
	for _, stream := range []string{"first", "second", "third"} {
		require.True(t, reserve(stream, largeTailBytes, 1))
	}
	require.False(t, reserve("first", largeTailBytes, 2))
	require.False(t, reserve("fourth", largeTailBytes, 1))
	require.True(t, reserve("backlog", maxCopyBytes, 1))
	require.False(t, reserve("other-backlog", maxCopyBytes, 1))
	require.True(t, reserve("keyframe", maxUnreservedTailBytes, 0))
	replica.ReleaseSegment(record.SegmentKey{Stream: "first", ID: s.descriptor.ID})
	require.True(t, reserve("other-backlog", maxCopyBytes, 1))
	s.RunFor(tailReservationLifetime)
	require.True(t, reserve("second", largeTailBytes, 2))
}

func TestReplicaLetsTwoCopiesOvertakeASlowNode(t *testing.T) {
	s := openTestSegment()
	reserveTail := func(node topology.NodeID, stream string, from protocol.Offset, recoveryID uint64) bool {
		key := record.SegmentKey{Stream: stream, ID: s.descriptor.ID}
		return s.replicas["b/1"].reserveTail(node, &ReadTail{Key: key, From: from, End: 2 * TailPageBytes, RecoveryID: recoveryID})
	}
	renewReservations := func() {
		for _, stream := range []string{"first", "second", "third"} {
			require.True(t, reserveTail("c/1", stream, 0, 1))
		}
	}
	renewReservations()
	require.True(t, reserveTail("c/1", "second", TailPageBytes, 1))
	s.RunFor(slowPageDuration)
	renewReservations()
	require.False(t, reserveTail("a/1", "first", 0, 2), "another copy of c/1 makes progress")
	s.RunFor(slowPageDuration)
	renewReservations()
	require.False(t, reserveTail("c/1", "first", 0, 3), "a node does not overtake itself")
	require.True(t, reserveTail("a/1", "first", 0, 2))
	s.RunFor(slowPageDuration)
	require.True(t, reserveTail("c/1", "first", 0, 1))
	require.True(t, reserveTail("a/1", "first", 0, 2))
	require.True(t, reserveTail("b/1", "first", 0, 4))
	s.RunFor(slowPageDuration)
	require.True(t, reserveTail("d/1", "first", 0, 5))
	probe := &ReadTail{Key: record.SegmentKey{Stream: "first", ID: s.descriptor.ID}, RecoveryID: 5}
	require.Equal(t, probePageBytes, s.replicas["b/1"].getPageBytes(probe), "the tail has three copies")
	s.RunFor(maxProbeDuration)
	require.False(t, reserveTail("d/1", "first", probePageBytes, 5), "a slow probe gets no whole page")
}
