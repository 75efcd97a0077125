package direct

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

// watchSlowEncoder starts a watch 6 s after an encoder, whose link carries two thirds of its bitrate.
func watchSlowEncoder(limits watchLimits, inputDuration time.Duration) publisherState {
	var progress inputProgress
	watch := inputWatch{limits: limits}
	for startTime := time.Now(); ; time.Sleep(probeInterval) {
		elapsed := time.Since(startTime)
		progress.addChunk(protocol.ChunkHeader{Offset: protocol.Offset(elapsed.Milliseconds()), Length: 1, Timestamp: elapsed * 2 / 3})
		reply := progress.buildReply()
		reply.HasSession, reply.InputWait = reply.MediaTime < inputDuration, elapsed
		if elapsed < 6*time.Second {
			continue
		}
		if state, isDecided := watch.addReply(reply); isDecided {
			return state
		}
	}
}

func TestBacklogOfAClosedEncoderIsNotTakenForACompetitor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, limits := range []watchLimits{handoverLimits, protectedLimits, endLimits} {
			require.Equal(t, publisherClosed, watchSlowEncoder(limits, 6*time.Second))
			require.Equal(t, publisherSending, watchSlowEncoder(limits, 9*time.Second))
		}
	})
}
