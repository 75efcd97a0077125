package agent

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/protocol"
)

const frameInterval = 100 * time.Millisecond

// testAgent is a handler whose buffer is full for an outage at each chunk with one timestamp.
type testAgent struct {
	handler
	chunkCount int
	lines      []string
}

func newAgentWithOutage(timestamp, outage time.Duration) *testAgent {
	a := &testAgent{}
	a.report = func(format string, arguments ...any) { a.lines = append(a.lines, fmt.Sprintf(format, arguments...)) }
	a.write = func(chunk media.Chunk) error {
		a.chunkCount++
		if chunk.Timestamp == timestamp {
			time.Sleep(outage)
		}
		return nil
	}
	return a
}

// testEncoder produces a frame per sendInterval.
type testEncoder struct {
	sendInterval time.Duration
	// queueDuration, if not 0, is the age at which it drops a frame. The next one has gapFlags.
	queueDuration time.Duration
	gapFlags      protocol.ChunkFlags
	// jitter is alternately added to a timestamp and subtracted.
	jitter time.Duration
	// The source has no frames from gapStart to gapEnd.
	gapStart, gapEnd time.Duration
	closeCause       error
}

// sendFrames sends duration of media on one connection, and returns the drops of all connections.
func (e testEncoder) sendFrames(t *testing.T, a *testAgent, duration time.Duration) error {
	sink, err := a.OpenSink(t.Context(), media.Request{Disconnect: func(error) {}})
	require.NoError(t, err)
	flags, dueTime, jitter := protocol.FlagKeyframe|protocol.FlagDiscontinuity, time.Now(), e.jitter
	for timestamp := time.Duration(0); timestamp < duration; timestamp, dueTime = timestamp+frameInterval, dueTime.Add(e.sendInterval) {
		time.Sleep(time.Until(dueTime))
		if e.queueDuration > 0 && time.Since(dueTime) > e.queueDuration || timestamp >= e.gapStart && timestamp < e.gapEnd {
			flags = e.gapFlags
			continue
		}
		require.NoError(t, sink.WriteChunk(media.Chunk{Payload: []byte("a"), Timestamp: timestamp + jitter, Flags: flags}))
		flags, jitter = 0, -jitter
	}
	require.NoError(t, sink.Close(e.closeCause))
	return a.describeDrops()
}

func TestFileAtAnySpeedIsPausedForAWholeOutage(t *testing.T) {
	for _, sendInterval := range []time.Duration{0, frameInterval / 5, frameInterval, 2 * frameInterval} {
		for _, outageStart := range []time.Duration{0, time.Second, 50 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				a := newAgentWithOutage(outageStart, time.Hour)
				for range 2 {
					require.NoError(t, testEncoder{sendInterval: sendInterval}.sendFrames(t, a, time.Minute))
				}
				require.Equal(t, 1200, a.chunkCount)
				require.Contains(t, a.lines, "the input was paused for 3600.0 s; a live encoder may have dropped that much")
			})
		}
	}
}

func TestFramesThatADelayedEncoderDropsAreCounted(t *testing.T) {
	for _, gapFlags := range []protocol.ChunkFlags{0, protocol.FlagKeyframe | protocol.FlagDiscontinuity} {
		for _, outage := range []time.Duration{6 * time.Second, 5 * time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				a := newAgentWithOutage(time.Minute, outage)
				err := testEncoder{sendInterval: frameInterval, queueDuration: 2 * time.Second, gapFlags: gapFlags}.sendFrames(t, a, 10*time.Minute)
				require.ErrorIs(t, err, ErrInputLost)
				require.ErrorContains(t, err, fmt.Sprintf("dropped %.1f s", float64(6000-a.chunkCount)*frameInterval.Seconds()))
			})
		}
	}
}

func TestGapThatTheBufferDidNotCauseIsNotCounted(t *testing.T) {
	for sendInterval, outage := range map[time.Duration]time.Duration{frameInterval: 5 * time.Second, 0: time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			encoder := testEncoder{sendInterval: sendInterval, gapStart: 70 * time.Second, gapEnd: 80 * time.Second}
			require.NoError(t, encoder.sendFrames(t, newAgentWithOutage(time.Minute, outage), 2*time.Minute))
		})
	}
}

func TestDelayOfAFailedConnectionIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encoder := testEncoder{sendInterval: frameInterval, closeCause: io.ErrUnexpectedEOF}
		require.ErrorContains(t, encoder.sendFrames(t, newAgentWithOutage(time.Second, 30*time.Second), 6*time.Second+frameInterval), "dropped 25.0 s")
	})
}

func TestEncoderWithTimestampJitterIsLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encoder := testEncoder{sendInterval: frameInterval, queueDuration: time.Second, jitter: frameInterval}
		require.ErrorIs(t, encoder.sendFrames(t, newAgentWithOutage(time.Minute, 30*time.Second), 2*time.Minute), ErrInputLost)
	})
}
