package direct

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/protocol"
)

var encoderHost, otherHost = []byte{192, 0, 2, 1}, []byte{192, 0, 2, 2}

// watchSlowEncoder starts a watch 6 s after an encoder that delivers two thirds of real time.
func watchSlowEncoder(limits watchLimits, inputDuration time.Duration, isBetweenMessages bool) publisherState {
	var progress inputProgress
	watch := inputWatch{limits: limits}
	for startTime := time.Now(); ; time.Sleep(probeInterval) {
		elapsed := time.Since(startTime)
		progress.addChunk(protocol.ChunkHeader{Offset: protocol.Offset(elapsed.Milliseconds()), Length: 1, Timestamp: elapsed * 2 / 3})
		reply := progress.buildReply()
		reply.HasSession, reply.InputWait, reply.Host = reply.MediaTime < inputDuration, elapsed, encoderHost
		if reply.IsBetweenMessages = isBetweenMessages; elapsed < 6*time.Second {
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
			for _, isBetweenMessages := range []bool{false, true} {
				require.Equal(t, publisherClosed, watchSlowEncoder(limits, 6*time.Second, isBetweenMessages))
				require.Equal(t, publisherSending, watchSlowEncoder(limits, 9*time.Second, isBetweenMessages))
			}
		}
	})
}

func TestSRTCallerWaitsForABusyLinkButNotForASlowEncoder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := handoverLimits
		limits.callerHost, limits.isSRTCaller = encoderHost, true
		require.Equal(t, publisherClosed, watchSlowEncoder(limits, 6*time.Second, false))
		startTime := time.Now()
		require.Equal(t, publisherSending, watchSlowEncoder(limits, time.Hour, true))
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
			limits, startTime := handoverLimits, time.Now()
			limits.callerHost, limits.isSRTCaller = test.callerHost, test.isSRTCaller
			require.Equal(t, publisherSending, watchSlowEncoder(limits, time.Hour, test.isLinkIdle), name)
			require.Equal(t, test.shouldWait, time.Since(startTime) > 7*time.Second, name)
		})
	}
}

func TestWatchTimeoutSparesOnlyAClosedEncoderWhoseInputIsBeingCommitted(t *testing.T) {
	for name, test := range map[string]struct {
		last         inputProbeReply
		expectedCode protocol.Code
	}{
		"closed":        {inputProbeReply{HasSession: true, Received: 2, HasEncoderClosed: true}, protocol.CodeUnavailable},
		"still sending": {inputProbeReply{HasSession: true, Received: 2}, ""},
		"no progress":   {inputProbeReply{HasSession: true, Received: 1, HasEncoderClosed: true}, ""},
	} {
		watch := inputWatch{limits: endLimits}
		watch.addReply(inputProbeReply{HasSession: true, Received: 1})
		watch.addReply(test.last)
		require.Equal(t, test.expectedCode, protocol.GetCode(watch.checkTimeout()), name)
	}
}

func TestOnlyAnEndWaitsThroughAStallOfAClosedEncodersInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var progress inputProgress
		getTimeoutCode := func(limits watchLimits) protocol.Code {
			watch, reply := inputWatch{limits: limits}, progress.buildReply()
			reply.HasEncoderClosed = true
			watch.addReply(reply)
			return protocol.GetCode(watch.checkTimeout())
		}
		progress.addChunk(protocol.ChunkHeader{Length: 1})
		time.Sleep(watchTimeout)
		require.Equal(t, protocol.CodeUnavailable, getTimeoutCode(endLimits))
		require.Empty(t, getTimeoutCode(handoverLimits))
		time.Sleep(maxProgressAge)
		require.Empty(t, getTimeoutCode(endLimits))
		progress.recordCommit()
		require.Equal(t, protocol.CodeUnavailable, getTimeoutCode(endLimits))
	})
}
