package agent

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/protocol"
)

const frameInterval = 100 * time.Millisecond

// runDiscarder offers 30 s of 1 kB frames with a keyframe every 2 s, at most one per sendInterval.
// getWait returns how long the buffer stays full after elapsed.
func runDiscarder(t *testing.T, sendInterval time.Duration, getWait func(elapsed time.Duration) time.Duration) (written []media.Chunk, lines []string, err error) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		d := discarder{report: func(format string, arguments ...any) { lines = append(lines, fmt.Sprintf(format, arguments...)) }}
		d.write = func(ctx context.Context, chunk media.Chunk) error {
			if wait := getWait(time.Since(startedAt)); wait > 0 {
				select {
				case <-time.After(wait):
				case <-ctx.Done():
					return context.Cause(ctx)
				}
			}
			written = append(written, chunk)
			return nil
		}
		for index := range time.Duration(300) {
			time.Sleep(time.Until(startedAt.Add(index * sendInterval)))
			require.LessOrEqual(t, time.Since(startedAt)-index*frameInterval, maxInputDelay, "a live encoder would drop frames")
			chunk := media.Chunk{Payload: make([]byte, 1000), Timestamp: index * frameInterval}
			if index%20 == 0 {
				chunk.Flags = protocol.FlagKeyframe
			}
			require.NoError(t, d.writeChunk(chunk))
		}
		err = d.describeLoss()
	})
	return written, lines, err
}

func TestFullBufferDiscardsUpToAKeyframeAndSaysHowMuch(t *testing.T) {
	written, lines, err := runDiscarder(t, frameInterval, func(elapsed time.Duration) time.Duration {
		if elapsed < 5*time.Second {
			return 0
		}
		return 19*time.Second - elapsed
	})
	require.Len(t, written, 150)
	require.Equal(t, 20*time.Second, written[50].Timestamp)
	require.Equal(t, protocol.FlagKeyframe|protocol.FlagDiscontinuity, written[50].Flags)
	require.Len(t, lines, 2)
	require.Contains(t, lines[1], "after 15.0 s (150 kB) of input was discarded")
	require.EqualError(t, err, "discarded 15.0 s (150 kB) of input: the buffer was full")
}

func TestUplinkBelowTheBitrateHasEveryLostFrameCounted(t *testing.T) {
	written, _, err := runDiscarder(t, frameInterval, func(time.Duration) time.Duration { return 2 * frameInterval })
	require.Less(t, len(written), 300)
	require.ErrorContains(t, err, fmt.Sprintf("(%d kB)", 300-len(written)))
}

func TestInputFasterThanRealTimeWaitsForTheUplink(t *testing.T) {
	written, _, err := runDiscarder(t, 0, func(time.Duration) time.Duration { return frameInterval / 2 })
	require.NoError(t, err)
	require.Len(t, written, 300)
}

func TestFramesThatADelayedEncoderDropsAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waits := []time.Duration{0, 0, 5 * time.Second, 0}
		d := discarder{report: t.Logf, write: func(context.Context, media.Chunk) error {
			time.Sleep(waits[0])
			waits = waits[1:]
			return nil
		}}
		for _, seconds := range []time.Duration{0, 60, 60, 64} { // The first gap is not caused by the buffer.
			require.NoError(t, d.writeChunk(media.Chunk{Payload: []byte("a"), Timestamp: seconds * time.Second, Flags: protocol.FlagDiscontinuity}))
		}
		require.EqualError(t, d.describeLoss(), "the encoder dropped 4.0 s of input: the buffer was full")
	})
}

// newHandlerWithOutage returns a handler whose buffer is full for an hour at each chunk with timestamp.
func newHandlerWithOutage(t *testing.T, timestamp time.Duration) *handler {
	return &handler{discarder: discarder{report: t.Logf, write: func(ctx context.Context, chunk media.Chunk) error {
		if chunk.Timestamp != timestamp {
			return nil
		}
		select {
		case <-time.After(time.Hour):
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}}}
}

// sendFrames sends the frames from start to end on one connection, and returns the loss of all connections.
// It alternately adds jitter to a timestamp and subtracts it.
func sendFrames(t *testing.T, h *handler, start, end, sendInterval, jitter time.Duration) error {
	sink, err := h.OpenSink(t.Context(), media.Request{Disconnect: func(error) {}})
	require.NoError(t, err)
	flags := protocol.FlagKeyframe | protocol.FlagDiscontinuity
	for timestamp := start; timestamp < end; timestamp, flags = timestamp+frameInterval, protocol.FlagKeyframe {
		time.Sleep(sendInterval)
		require.NoError(t, sink.WriteChunk(media.Chunk{Payload: []byte("a"), Timestamp: timestamp + jitter, Flags: flags}))
		jitter = -jitter
	}
	require.NoError(t, sink.Close(nil))
	return h.describeLoss()
}

func TestUnpacedEncoderIsPausedForAWholeOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHandlerWithOutage(t, 10*time.Minute)
		require.NoError(t, sendFrames(t, h, 0, 11*time.Minute, frameInterval/5, 0))
		require.ErrorIs(t, sendFrames(t, h, 0, 11*time.Minute, frameInterval*98/100, 0), ErrInputDiscarded, "the next encoder is live, with a fast clock")
	})
}

func TestFilesThatFollowAnotherIntoAFullBufferArePaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHandlerWithOutage(t, time.Minute)
		require.NoError(t, sendFrames(t, h, 0, time.Minute, time.Millisecond, 0))
		for range 2 {
			require.NoError(t, sendFrames(t, h, time.Minute, time.Minute+5*time.Second, time.Millisecond, 0))
		}
	})
}

func TestEncoderWithTimestampJitterIsLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHandlerWithOutage(t, time.Minute)
		require.ErrorIs(t, sendFrames(t, h, 0, 2*time.Minute, frameInterval, frameInterval), ErrInputDiscarded)
	})
}

func TestKnownIssueFileThatStartsAtAFullBufferIsDiscarded(t *testing.T) {
	knownissue.ExpectFailure(t, "K370", "the buffer was full")
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, sendFrames(t, newHandlerWithOutage(t, time.Second), 0, time.Minute, time.Millisecond, 0))
	})
}
