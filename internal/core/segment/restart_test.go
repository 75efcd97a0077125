package segment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClosedSegmentFreesTheLinkToARestartedReplica(t *testing.T) {
	s := openChosenSegment()
	s.writeKeyframe(4<<20, "c/1")
	link := s.writer.findReplica("c/1").link
	s.RunFor(300 * time.Millisecond)
	s.GetNode("a/1").Run(func() { s.writer.Close() })
	require.True(t, link.IsSilent())
	s.GetNode("c/1").Restart()
	require.True(t, s.RunUntil(time.Second, func() bool { return !link.IsSilent() }))
}

func TestIgnoredReplicaIsNoCopyOfALongerLateReply(t *testing.T) {
	s := openTestSegment()
	s.writeKeyframe(100, "c/1")
	s.writeKeyframe(100, "b/1", "c/1")
	s.Network.Block("d/1", "a/1")
	node := s.GetNode("d/1")
	var recovery *Recovery
	var result Recovered
	awaitResult := func() {
		node.Run(func() { recovery.Await(func(recovered Recovered, _ error) { result = recovered }) })
		s.RunFor(100 * time.Millisecond)
	}
	node.Run(func() { recovery = StartRecovery(node.Env, testStream, s.descriptor, FenceSender{}) })
	awaitResult()
	require.EqualValues(t, 100, result.End)
	s.Network.Heal()
	node.Run(recovery.sendMissingFences)
	s.RunFor(100 * time.Millisecond)
	require.True(t, recovery.DropUnackedTail())
	awaitResult()
	require.EqualValues(t, 100, result.Cut)
}
