package segment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSyncIsDeferredOnlyOffTheCommitPath(t *testing.T) {
	const quorumRoundTrip = 20 * time.Millisecond
	for roundTripMilliseconds, expectedMilliseconds := range map[time.Duration]time.Duration{0: 15, 20: 0, 21: 4, 120: 40} {
		require.Equal(t, expectedMilliseconds*time.Millisecond, computeSyncDelay(roundTripMilliseconds*time.Millisecond, quorumRoundTrip))
	}
}

func TestSyncIsNotDeferredDuringATakeoverOrAfterAFailure(t *testing.T) {
	s := openTestSegment()
	s.writeKeyframe(100)
	require.Zero(t, s.writer.replicas[0].syncDelay)
	s.writer.MarkChosen(s)
	s.writeKeyframe(100)
	require.Positive(t, s.writer.replicas[0].syncDelay)
	s.writer.handleAck("b/1", &AppendAck{Status: AppendFailed})
	s.writeKeyframe(100)
	require.Zero(t, s.writer.replicas[0].syncDelay)
}
