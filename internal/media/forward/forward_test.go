package forward

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/rtmp"
	"github.com/covey-live/baton/protocol"
)

// refusingServer accepts the publish command, and then refuses the first chunk.
type refusingServer struct{ mediatest.Recorder }

func (s *refusingServer) OpenSink(context.Context, media.Request) (media.Sink, error) { return s, nil }

func (*refusingServer) WriteChunk(media.Chunk) error { return errors.New("wrong password") }

// pacedSource returns one chunk per frameInterval, and then the result of waitForEnd.
type pacedSource struct {
	chunks        []protocol.Chunk
	frameInterval time.Duration
	waitForEnd    func() error
}

func (s *pacedSource) ReadChunks(context.Context) (chunks []protocol.Chunk, err error) {
	if len(s.chunks) == 0 {
		return nil, s.waitForEnd()
	}
	time.Sleep(s.frameInterval)
	chunks, s.chunks = s.chunks[:1], s.chunks[1:]
	return chunks, nil
}

// Close follows the result of the feed, and in virtual time lets the senders end first.
func (s *pacedSource) Close() { time.Sleep(s.frameInterval) }

func TestRunFailsIfATargetRefusesAllMedia(t *testing.T) {
	listener, err := rtmp.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	mediatest.ServeListener(t, listener, new(refusingServer))
	targets, err := ParseTargets([]string{"rtmp://" + listener.Addr().String() + "/live/news"})
	require.NoError(t, err)
	ended := make(chan struct{})
	endSource := sync.OnceFunc(func() { close(ended) })
	source := &pacedSource{chunks: mediatest.SplitLog(t, mediatest.Samples["video-only"].Encode(t)), waitForEnd: func() error {
		<-ended
		return io.EOF
	}}
	require.ErrorIs(t, Run(t.Context(), source, targets, func(text string) {
		if strings.Contains(text, "retrying") {
			endSource()
		}
	}), rtmp.ErrRefused)
}

// fakeConnection discards its frames, and fails when timer fires.
type fakeConnection struct{ timer *time.Timer }

func (fakeConnection) WriteFrames([]*demux.Frame) error { return nil }
func (fakeConnection) Finish(context.Context)           {}
func (c fakeConnection) Close()                         { c.timer.Stop() }

// newFakeTarget closes each connection after the next of lifetimes, of which the last repeats.
func newFakeTarget(lifetimes ...time.Duration) Target {
	return Target{"target", func(_ context.Context, onFailure func(error), _ func(string)) (connection, error) {
		lifetime := lifetimes[0]
		lifetimes = lifetimes[min(1, len(lifetimes)-1):]
		return fakeConnection{time.AfterFunc(lifetime, func() { onFailure(errors.New("closed")) })}, nil
	}}
}

func runBroadcast(t *testing.T, seconds int, endErr error, targets ...Target) error {
	chunks := mediatest.SplitLog(t, mediatest.MuxFrames(t, mediatest.GenerateFrames(0, 25*seconds, 25)))
	return Run(t.Context(), &pacedSource{chunks: chunks, frameInterval: time.Second / 25, waitForEnd: func() error { return endErr }}, targets, func(string) {})
}

func TestRunFailsOnlyIfATargetKeepsNoConnection(t *testing.T) {
	const refusalDelay = 6 * time.Second
	for seconds := 7; seconds < 30; seconds++ {
		synctest.Test(t, func(t *testing.T) {
			require.EqualError(t, runBroadcast(t, seconds, io.EOF, newFakeTarget(time.Hour), newFakeTarget(refusalDelay)), "target has ended every connection within 8s: closed", seconds)
			require.NoError(t, runBroadcast(t, seconds, io.EOF, newFakeTarget(time.Second, time.Hour)), "a target that restarts")
			require.NoError(t, runBroadcast(t, seconds, io.EOF, newFakeTarget(acceptanceDuration+time.Second, time.Second)), "a target that fails later")
		})
	}
}

func TestRunReportsAFailedReadIfItsSendersEndFirst(t *testing.T) {
	for _, expected := range []error{protocol.Errorf(protocol.CodeIncomplete, "timed out"), protocol.Errorf(protocol.CodeNotFound, "deleted")} {
		synctest.Test(t, func(t *testing.T) { require.Equal(t, expected, runBroadcast(t, 1, expected, newFakeTarget(time.Hour))) })
	}
}
