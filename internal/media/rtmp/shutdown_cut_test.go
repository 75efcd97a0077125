package rtmp

import (
	"bytes"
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

// sendAfterShutdown sends frameCount frames in real time to a listener that has stopped.
func sendAfterShutdown(t *testing.T, frameCount int) (deliveredCount, storedCount int, err error) {
	const frameInterval = 40 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		recorder, done := &mediatest.Recorder{Closed: make(chan error, 1)}, make(chan struct{})
		client, server := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, client) }()
		go func() {
			defer close(done)
			defer client.Close()
			_, _ = client.Write(slices.Concat(clientHandshake, encodePublishCommands(t), encodeMessage(t, message.TypeVideo, 0, h264Configuration)))
			for ; deliveredCount < frameCount; deliveredCount++ {
				time.Sleep(frameInterval)
				if len(recorder.Closed) > 0 {
					return
				}
				_, err := client.Write(encodeMessage(t, message.TypeVideo, time.Duration(deliveredCount)*frameInterval, h264Keyframe))
				if err != nil {
					return
				}
			}
		}()
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		listener{}.serveConnection(ctx, server, recorder)
		<-done
		storedCount, err = len(recorder.Chunks), <-recorder.Closed
	})
	return deliveredCount, storedCount, err
}

func TestShutdownKeepsEveryFrameThatAConnectedEncoderDelivered(t *testing.T) {
	deliveredCount, storedCount, err := sendAfterShutdown(t, 100_000)
	require.ErrorIs(t, err, media.ErrShutdown)
	require.GreaterOrEqual(t, deliveredCount, 50)
	require.Equal(t, deliveredCount, storedCount)
}

type discardRecorder struct {
	*mediatest.Recorder
	byteCount int64
}

func (r *discardRecorder) ReportDiscard(_ media.Request, byteCount int64) { r.byteCount += byteCount }

func TestIncompleteLastMessageIsReportedWithItsSize(t *testing.T) {
	frame := encodeMessage(t, message.TypeVideo, 0, h264Keyframe)
	for _, incompleteBytes := range []int{0, 5, len(frame) - 1} {
		synctest.Test(t, func(t *testing.T) {
			recorder := &discardRecorder{Recorder: &mediatest.Recorder{Closed: make(chan error, 1)}}
			client, server := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, client) }()
			go func() {
				defer client.Close()
				_, _ = client.Write(slices.Concat(clientHandshake, encodePublishCommands(t), encodeMessage(t, message.TypeVideo, 0, h264Configuration), frame, frame[:incompleteBytes]))
			}()
			listener{}.serveConnection(t.Context(), server, recorder)
			require.Len(t, recorder.Chunks, 1)
			require.EqualValues(t, incompleteBytes, recorder.byteCount)
		})
	}
}

func TestFramesSentBeforeTheEncoderReadsTheDrainErrorAreStored(t *testing.T) {
	const frameCount, frameInterval = 10, 40 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		recorder := &discardRecorder{Recorder: &mediatest.Recorder{Closed: make(chan error, 1)}}
		client, server := net.Pipe()
		errorReceived := make(chan struct{})
		go func() {
			for buffer := make([]byte, 1<<16); ; {
				count, err := client.Read(buffer)
				if err != nil {
					return
				}
				if bytes.Contains(buffer[:count], []byte("NetStream.Failed")) {
					close(errorReceived)
				}
			}
		}()
		go func() {
			defer client.Close()
			_, _ = client.Write(slices.Concat(clientHandshake, encodePublishCommands(t), encodeMessage(t, message.TypeVideo, 0, h264Configuration)))
			<-errorReceived
			for index := range frameCount {
				time.Sleep(frameInterval)
				_, _ = client.Write(encodeMessage(t, message.TypeVideo, time.Duration(index)*frameInterval, h264Keyframe))
			}
		}()
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		listener{}.serveConnection(ctx, server, recorder)
		require.ErrorIs(t, <-recorder.Closed, media.ErrShutdown)
		require.Len(t, recorder.Chunks, frameCount)
		require.Zero(t, recorder.byteCount)
	})
}
