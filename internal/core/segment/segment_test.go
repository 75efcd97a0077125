package segment

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/peers"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/flow"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
	"github.com/covey-live/baton/protocol"
)

const testStream = "news"

// testSegment is a segment that a/1 writes to a/1, b/1 and c/1, and that d/1 recovers.
type testSegment struct {
	*world.World
	replicas   map[topology.NodeID]*Replica
	pools      map[topology.NodeID]*WriterPool
	descriptor record.Descriptor
	writer     *Writer
	isFenced   bool
}

func (s *testSegment) HandleProgress() {}
func (s *testSegment) HandleTick()     {}
func (s *testSegment) HandleFence()    { s.isFenced = true }

func openTestSegment() *testSegment {
	s := &testSegment{replicas: map[topology.NodeID]*Replica{}, pools: map[topology.NodeID]*WriterPool{}}
	s.World = world.New(world.Config{Map: world.NewMap(4, 1, 1), EncodeMessages: true, OnStart: func(node *world.Node) {
		controller := flow.NewController(node.Env, node.Registers, flow.Options{})
		replica := NewReplica(node.Env, node.Chunks, controller)
		s.replicas[node.ID] = replica
		s.pools[node.ID] = NewWriterPool(node.Env, peers.NewMonitor(node.Env, node.Chunks, controller, replica.CountOpenSegments), replica)
	}})
	s.RunFor(time.Second)
	s.descriptor.ID = record.SegmentID{Epoch: 1, Version: 1}
	for _, node := range s.Nodes[:3] {
		s.descriptor.Replicas = append(s.descriptor.Replicas, record.Replica{Node: node.ID, Boot: node.Env.Boot})
	}
	s.GetNode("a/1").Run(func() { s.writer = s.pools["a/1"].OpenWriter(testStream, s.descriptor, s) })
	return s
}

func openChosenSegment() *testSegment {
	s := openTestSegment()
	s.writer.MarkChosen(s)
	return s
}

// writeKeyframe writes a chunk that does not reach the excluded nodes.
func (s *testSegment) writeKeyframe(size int, excluded ...topology.NodeID) {
	for _, node := range excluded {
		s.Network.Block("a/1", node)
	}
	chunk := protocol.NewChunk(s.writer.GetWritten(), bytes.Repeat([]byte{7}, size))
	chunk.Flags = protocol.FlagKeyframe
	s.GetNode("a/1").Run(func() { s.writer.Write(chunk) })
	s.Network.Heal()
	s.RunFor(50 * time.Millisecond)
}

// recoverWithout returns nil if the recovery is still blocked after 300 ms.
func (s *testSegment) recoverWithout(excluded ...topology.NodeID) (result *Recovered, err error) {
	for _, node := range excluded {
		s.Network.Block("d/1", node)
	}
	var recovery *Recovery
	s.GetNode("d/1").Run(func() {
		recovery = StartRecovery(s.GetNode("d/1").Env, testStream, s.descriptor, FenceSender{})
		readRecoveredLog(recovery, func(recovered Recovered, recoveryError error) { result, err = &recovered, recoveryError })
	})
	s.RunFor(300 * time.Millisecond)
	recovery.Stop()
	s.Network.Heal()
	return result, err
}

// readRecoveredLog reads the whole tail, and subtracts its chunks from Recovered.Flags.
func readRecoveredLog(recovery *Recovery, done func(Recovered, error)) {
	recovery.Await(func(recovered Recovered, err error) {
		var readPage func(from protocol.Offset)
		readPage = func(from protocol.Offset) {
			if from == recovered.End {
				done(recovered, err)
				return
			}
			recovery.ReadTail(from, func(page []protocol.Chunk, err error) {
				if err != nil {
					readRecoveredLog(recovery, done)
					return
				}
				recovered.Flags = recovered.Flags.Subtract(record.CountFlags(page))
				readPage(page[len(page)-1].End())
			})
		}
		readPage(recovered.Cut)
	})
}

func requireRecovery(t *testing.T, s *testSegment, cut, end protocol.Offset, excluded ...topology.NodeID) Recovered {
	t.Helper()
	recovered, err := s.recoverWithout(excluded...)
	require.NoError(t, err)
	require.NotNil(t, recovered, "recovery is blocked")
	require.Equal(t, []protocol.Offset{cut, end}, []protocol.Offset{recovered.Cut, recovered.End})
	return *recovered
}

func requireBlockedRecovery(t *testing.T, s *testSegment, excluded ...topology.NodeID) {
	t.Helper()
	recovered, _ := s.recoverWithout(excluded...)
	require.Nil(t, recovered)
}

func TestCommitNeedsChosenRecord(t *testing.T) {
	s := openTestSegment()
	s.writeKeyframe(100)
	require.EqualValues(t, 100, s.writer.GetDurable())
	require.Zero(t, s.writer.GetCommitted())
	s.writer.MarkChosen(s)
	require.EqualValues(t, 100, s.writer.GetCommitted())
}

func TestCommitNeedsTwoContiguousCopies(t *testing.T) {
	s := openChosenSegment()
	s.writeKeyframe(100, "c/1")
	require.EqualValues(t, 100, s.writer.GetCommitted())
	s.writeKeyframe(100, "b/1")
	require.EqualValues(t, 100, s.writer.GetCommitted())
	_, failedCount := s.writer.CountReplicas()
	require.Equal(t, 1, failedCount)
}

func TestReplicaAcknowledgesNothingAfterFailedWrite(t *testing.T) {
	s := openChosenSegment()
	s.GetNode("b/1").Disk.IsFull = true
	s.writeKeyframe(100, "c/1")
	s.GetNode("b/1").Disk.IsFull = false
	s.writeKeyframe(100, "c/1")
	require.Zero(t, s.writer.GetCommitted())
}

func TestReplicaStallsOnlyOnceItsNodeAcknowledgesNoSegment(t *testing.T) {
	s := openChosenSegment()
	s.writeKeyframe(100, "c/1")
	waiting := s.writer
	s.GetNode("a/1").Run(func() { s.writer = s.pools["a/1"].OpenWriter("sport", s.descriptor, s) })
	for start := s.Now(); s.Now()-start < stallTimeout+2*SweepInterval; {
		s.writeKeyframe(100)
	}
	responsiveCount, _ := waiting.CountReplicas()
	require.Equal(t, 3, responsiveCount)

	s.RunFor(stallTimeout + 2*SweepInterval)
	responsiveCount, failedCount := waiting.CountReplicas()
	require.Equal(t, []int{2, 0}, []int{responsiveCount, failedCount})
}

func TestFencedWriterCannotCommit(t *testing.T) {
	s := openChosenSegment()
	s.writeKeyframe(100)
	requireRecovery(t, s, 100, 100, "a/1")
	s.writeKeyframe(100)
	require.EqualValues(t, 100, s.writer.GetCommitted())
	require.True(t, s.isFenced)
	require.Equal(t, 2, s.GetCounter(FencedWrites.Name))
}

func TestRecoveryReturnsTailOfLongestReplica(t *testing.T) {
	for name, chunkSize := range map[string]int{"inline": 100, "paged": TailPageBytes} {
		t.Run(name, func(t *testing.T) {
			s := openChosenSegment()
			s.writeKeyframe(100)
			s.GetNode("a/1").Disk.ChunkSyncLatency = time.Hour
			s.writeKeyframe(chunkSize, "c/1")
			s.writeKeyframe(chunkSize, "c/1")
			recovered := requireRecovery(t, s, 100, protocol.Offset(100+2*chunkSize), "a/1")
			require.Equal(t, record.FlagCounts{Keyframes: 1}, recovered.Flags)
		})
	}
}

func TestRecoveryCutsAtWatermark(t *testing.T) {
	s := openChosenSegment()
	s.writeKeyframe(100)
	s.writeKeyframe(100, "c/1")
	s.writeKeyframe(100, "c/1")
	requireRecovery(t, s, 200, 300, "a/1")
}

func TestWipedReplicaCannotCompleteRecoveryQuorum(t *testing.T) {
	s := openChosenSegment()
	s.writeKeyframe(100, "c/1")
	s.GetNode("b/1").Crash()
	s.GetNode("b/1").Disk.Wipe()
	s.GetNode("b/1").Start()
	requireBlockedRecovery(t, s, "a/1")
	requireRecovery(t, s, 100, 100)
}

func TestCorruptTailIsReportedAsVerifiedPrefix(t *testing.T) {
	s := openChosenSegment()
	s.writeKeyframe(100)
	s.writeKeyframe(100, "b/1", "c/1")
	for _, node := range s.Nodes[:3] {
		node.Restart()
	}
	require.True(t, s.GetNode("a/1").Disk.CorruptChunk(s.writer.key, 100))
	require.Equal(t, record.FlagCounts{Keyframes: 1}, requireRecovery(t, s, 100, 100).Flags)
}

func TestLostNodeCountsAsEmptyReply(t *testing.T) {
	s := openChosenSegment()
	s.writeKeyframe(100)
	s.GetNode("a/1").Crash()
	s.GetNode("b/1").Restart()
	requireBlockedRecovery(t, s)

	view := s.GetNode("d/1").Env.Topology
	nodes := slices.Clone(view.Map().Nodes)
	nodes[0].State = topology.NodeLost
	view.SetMap(topology.NewMap(nodes, 1))
	requireRecovery(t, s, 100, 100)
}

func TestReleasedSegmentIsReportedAsSuperseded(t *testing.T) {
	s := openChosenSegment()
	s.writeKeyframe(100)
	s.GetNode("a/1").Run(func() {
		s.writer.Close()
		s.pools["a/1"].ReleaseSegment(testStream, &s.descriptor, 100)
	})
	s.RunFor(50 * time.Millisecond)
	require.Zero(t, s.replicas["b/1"].CountOpenSegments())
	_, err := s.recoverWithout()
	require.ErrorIs(t, err, ErrSuperseded)
}

func TestReplicaPublishesOnlyCommittedChunks(t *testing.T) {
	s := openTestSegment()
	var published []protocol.Chunk
	s.replicas["b/1"].HasReaders = func(string) bool { return true }
	s.replicas["b/1"].OnCommit(func(_ record.SegmentKey, chunks []protocol.Chunk) { published = append(published, chunks...) })
	s.writeKeyframe(100)
	s.RunFor(10 * time.Second)
	require.Empty(t, published)
	require.Empty(t, s.replicas["b/1"].ListExpiredSegments(2*RenewalInterval), "an idle writer renews its lease")

	s.writer.MarkChosen(s)
	s.RunFor(time.Second)
	require.Len(t, published, 1)
}

func TestConcurrentFencesShareOneScan(t *testing.T) {
	s := openChosenSegment()
	s.writeKeyframe(100)
	node := s.GetNode("b/1")
	node.Restart()
	request := &Fence{Key: s.writer.key, Boot: s.descriptor.Replicas[1].GetFenceScope()}
	var replies []*FenceReply
	node.Run(func() {
		for range 2 {
			s.replicas[node.ID].reportStoredPrefix(request, func(reply *FenceReply) { replies = append(replies, reply) })
		}
	})
	require.True(t, s.RunUntil(time.Second, func() bool { return len(replies) == 2 }))
	require.Same(t, replies[0], replies[1])
	require.EqualValues(t, 100, replies[0].End)
}
