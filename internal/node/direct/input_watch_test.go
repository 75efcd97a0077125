package direct

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/directinput"
	"github.com/covey-live/baton/protocol"
)

var encoderHost, otherHost = []byte{192, 0, 2, 1}, []byte{192, 0, 2, 2}

// watchSlowEncoder starts a watch 6 s after an encoder that delivers two thirds of real time.
func watchSlowEncoder(limits directinput.Limits, inputDuration time.Duration, isBetweenMessages bool) directinput.PublisherState {
	var progress inputProgress
	watch := directinput.Watch{Limits: limits}
	for startTime := time.Now(); ; time.Sleep(directinput.ProbeInterval) {
		elapsed := time.Since(startTime)
		progress.addChunk(protocol.ChunkHeader{Offset: protocol.Offset(elapsed.Milliseconds()), Length: 1, Timestamp: elapsed * 2 / 3})
		reply := progress.buildReply()
		reply.HasSession, reply.InputWait, reply.Host = reply.MediaTime < inputDuration, elapsed, encoderHost
		reply.IsBetweenMessages = isBetweenMessages
		if elapsed < 6*time.Second {
			continue
		}
		state, isDecided := watch.AddReply(reply)
		if isDecided {
			return state
		}
	}
}

func TestBacklogOfAClosedEncoderIsNotTakenForACompetitor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, limits := range []directinput.Limits{directinput.HandoverLimits, directinput.ProtectedLimits, directinput.EndLimits} {
			for _, isBetweenMessages := range []bool{false, true} {
				require.Equal(t, directinput.PublisherClosed, watchSlowEncoder(limits, 6*time.Second, isBetweenMessages))
				require.Equal(t, directinput.PublisherSending, watchSlowEncoder(limits, 9*time.Second, isBetweenMessages))
			}
		}
	})
}

func TestSRTCallerWaitsForABusyLinkButNotForASlowEncoder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := directinput.HandoverLimits
		limits.CallerHost, limits.IsSRTCaller = encoderHost, true
		require.Equal(t, directinput.PublisherClosed, watchSlowEncoder(limits, 6*time.Second, false))
		startTime := time.Now()
		require.Equal(t, directinput.PublisherSending, watchSlowEncoder(limits, time.Hour, true))
		require.Less(t, time.Since(startTime), 7*time.Second)
	})
}

func TestCallerFromAnotherHostDoesNotWaitForASlowEncoder(t *testing.T) {
	for name, test := range map[string]struct {
		callerHost                          []byte
		isSRTCaller, isLinkIdle, shouldWait bool
	}{
		"RTMP, same host, idle link":  {encoderHost, false, true, true},
		"RTMP, other host, idle link": {otherHost, false, true, false},
		"RTMP, other host, busy link": {otherHost, false, false, true},
		"SRT, other host, busy link":  {otherHost, true, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			limits, startTime := directinput.HandoverLimits, time.Now()
			limits.CallerHost, limits.IsSRTCaller = test.callerHost, test.isSRTCaller
			require.Equal(t, directinput.PublisherSending, watchSlowEncoder(limits, time.Hour, test.isLinkIdle), name)
			require.Equal(t, test.shouldWait, time.Since(startTime) > 7*time.Second, name)
		})
	}
}
