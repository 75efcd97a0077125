package rtmp

import (
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/knownissue"
)

// Only a chunk reaches the agent's spool, so SIGKILL loses a frame that the sink has not received.
func TestKnownIssueCompleteFrameReachesTheSinkBeforeTheNextFrame(t *testing.T) {
	const failureText = "a complete frame is only in the chunker's memory"
	knownissue.ExpectFailure(t, "K1478", failureText)
	synctest.Test(t, func(t *testing.T) {
		const frameCount, frameInterval = 100, 40 * time.Millisecond
		recorder := &mediatest.Recorder{Closed: make(chan error, 1)}
		client, server := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, client) }()
		go listener{}.serveConnection(t.Context(), server, recorder)
		_, err := client.Write(slices.Concat(clientHandshake, encodePublishCommands(t), encodeMessage(t, message.TypeVideo, 0, h264Configuration)))
		require.NoError(t, err)
		for index := range frameCount {
			_, err = client.Write(encodeMessage(t, message.TypeVideo, time.Duration(index)*frameInterval, h264Keyframe))
			require.NoError(t, err)
			time.Sleep(frameInterval)
		}
		synctest.Wait()
		chunkCount := len(recorder.Chunks)
		client.Close()
		<-recorder.Closed
		require.Len(t, recorder.Chunks, frameCount)
		require.Equal(t, frameCount, chunkCount, failureText)
	})
}
