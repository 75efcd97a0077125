package segment

import (
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"
	"unsafe"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/testkit/sim/world"
)

// releaseOtherStreams makes the nodes see enough stream names to drop all their present fences.
func (s *testSegment) releaseOtherStreams(nodes ...topology.NodeID) {
	for _, node := range nodes {
		for index := range 2*fencesPerGeneration + 1 {
			s.replicas[node].ReleaseSegment(record.SegmentKey{Stream: strconv.Itoa(index), ID: s.descriptor.ID})
		}
	}
}

func TestFencesAreBounded(t *testing.T) {
	s := openTestSegment()
	s.releaseOtherStreams("d/1")
	fences := s.replicas["d/1"].fences
	require.LessOrEqual(t, len(fences.current)+len(fences.previous), 2*fencesPerGeneration)
}

func TestFenceDoesNotRetainTheRequestLine(t *testing.T) {
	s, requestLine := openTestSegment(), "weather?token="+strings.Repeat("x", 100)
	reference := weak.Make(unsafe.StringData(requestLine))
	s.replicas["d/1"].ReleaseSegment(record.SegmentKey{Stream: requestLine[:len("weather")], ID: s.descriptor.ID})
	runtime.GC()
	require.Nil(t, reference.Value())
	require.True(t, s.replicas["d/1"].IsReleased(record.SegmentKey{Stream: "weather", ID: s.descriptor.ID}))
}

func TestDroppedFenceStillRejectsASegmentThatTheReplicaHasNotSeen(t *testing.T) {
	s := openTestSegment()
	s.RunFor(time.Second)
	s.writer.Close()
	s.pools["a/1"].ReleaseSegment(testStream, &s.descriptor, 0)
	s.Network.Filter = func(packet world.Packet) world.Action {
		if _, isAppend := packet.Message.(*Append); isAppend {
			return world.Hold
		}
		return world.Deliver
	}
	s.descriptor.ID.Version++
	s.GetNode("a/1").Run(func() { s.writer = s.pools["a/1"].OpenWriter(testStream, s.descriptor, s) })
	s.writer.MarkChosen(s)
	s.writeKeyframe(100)
	requireRecovery(t, s, 0, 0, "a/1")

	s.releaseOtherStreams("b/1")
	require.Zero(t, s.replicas["b/1"].fences.getFence(testStream))
	require.Positive(t, s.Network.Release(nil))
	s.RunFor(time.Second)
	require.Zero(t, s.writer.GetCommitted())

	recovered, _ := s.recoverWithout("a/1")
	require.Nil(t, recovered, "a replica that dropped the fence answered authoritatively")
}

func TestOpenSegmentOutlivesItsFenceGeneration(t *testing.T) {
	s := openChosenSegment()
	s.writeKeyframe(100)
	s.releaseOtherStreams("b/1", "c/1")
	s.writeKeyframe(100)
	requireRecovery(t, s, 200, 200, "a/1")

	s.releaseOtherStreams("b/1")
	s.writeKeyframe(100)
	require.EqualValues(t, 200, s.writer.GetCommitted())
}
