package rtmp

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/media/mediatest"
)

// serveSlowInput serves a publisher that sends one of parts every 5 s, and then closes.
func serveSlowInput(t *testing.T, parts [][]byte) (err error) {
	synctest.Test(t, func(t *testing.T) {
		recorder := &mediatest.Recorder{Closed: make(chan error, 1)}
		client, server := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, client) }()
		go listener{}.serveConnection(t.Context(), server, recorder)
		for _, part := range append([][]byte{slices.Concat(clientHandshake, encodePublishCommands(t))}, parts...) {
			_, _ = client.Write(part)
			time.Sleep(5 * time.Second)
		}
		client.Close()
		err = <-recorder.Closed
	})
	return err
}

func TestOnlyMediaPreventsTheIdleTimeout(t *testing.T) {
	ping := encodeMessage(t, message.TypeUserControl, 0, []byte{0, byte(message.UserControlTypePingRequest), 0, 0, 0, 0})
	require.ErrorIs(t, serveSlowInput(t, slices.Repeat([][]byte{ping}, 10)), media.ErrIdle)
	require.NoError(t, serveSlowInput(t, slices.Collect(slices.Chunk(encodeMessage(t, message.TypeVideo, 0, h264Configuration), 4))))
}

type queueRecorder struct {
	mediatest.Recorder
	media.NoInputLimit
	maxQueuedBytes int
}

func (r *queueRecorder) OpenSink(context.Context, media.Request) (media.Sink, error) { return r, nil }
func (r *queueRecorder) SetQueuedBytes(byteCount int) {
	r.maxQueuedBytes = max(r.maxQueuedBytes, byteCount)
}

func TestFramesThatWaitForASequenceHeaderAreReportedToTheLimiter(t *testing.T) {
	const frameCount, tagHeaderBytes = 3, 5
	recorder := &queueRecorder{Recorder: mediatest.Recorder{Closed: make(chan error, 1)}}
	input := slices.Concat(clientHandshake, encodePublishCommands(t), slices.Repeat(encodeMessage(t, message.TypeVideo, 0, h264Keyframe), frameCount))
	client, server := net.Pipe()
	go func() { _, _ = io.Copy(io.Discard, client) }()
	go func() {
		_, _ = client.Write(input)
		client.Close()
	}()
	listener{}.serveConnection(t.Context(), server, recorder)
	require.Equal(t, frameCount*(len(h264Keyframe)-tagHeaderBytes), recorder.maxQueuedBytes)
}
