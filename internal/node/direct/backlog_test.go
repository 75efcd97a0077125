package direct

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

func TestOnlyAGapThatTheDelayExplainsReducesTheBacklog(t *testing.T) {
	const stallDuration, stallBacklog = 10 * time.Second, 9900 * time.Millisecond
	for gap, expectedBacklog := range map[time.Duration]time.Duration{
		stallDuration: 0, 4 * time.Second: stallBacklog - 4*time.Second, time.Hour: stallBacklog, -time.Hour: stallBacklog,
	} {
		synctest.Test(t, func(t *testing.T) {
			var progress inputProgress
			progress.addChunk(protocol.ChunkHeader{Timestamp: time.Hour})
			time.Sleep(stallDuration)
			progress.addChunk(protocol.ChunkHeader{Timestamp: time.Hour})
			progress.addChunk(protocol.ChunkHeader{Timestamp: time.Hour + gap, Flags: protocol.FlagDiscontinuity})
			require.Equal(t, expectedBacklog, progress.buildReply().Backlog, "gap=%v", gap)
		})
	}
}
