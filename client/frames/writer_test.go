package frames

import (
	"bytes"
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
)

// e2e/frames_test.go publishes to a cluster.

const (
	startCode                = "\x00\x00\x00\x01"
	firstSets, secondSets    = startCode + "\x67\x42\x00\x0a\xf8\x41\xa2" + startCode + "\x68\xce\x38\x80", startCode + "\x67\x42\x00\x0b\xf8\x41\xa2" + startCode + "\x68\xce\x38\x80"
	keyframe, predictedFrame = startCode + "\x65\x88\x84", startCode + "\x41\x9a\x24"
)

// runOffline passes a function that returns what the Writer has given to its publisher.
func runOffline(t *testing.T, options WriterOptions, test func(t *testing.T, writer *Writer, readOutput func() []byte)) {
	synctest.Test(t, func(t *testing.T) {
		publisher, err := client.NewPublisher(client.Config{
			Token:   "token",
			Resolve: func(context.Context) ([]client.Endpoint, error) { return nil, net.ErrClosed },
		}, "news", client.PublisherOptions{})
		require.NoError(t, err)
		defer publisher.Close()
		writer, err := NewWriter(publisher, options)
		require.NoError(t, err)
		defer writer.Close()
		test(t, writer, func() []byte {
			synctest.Wait()
			return slices.Concat(publisher.ListUnackedPayloads()...)
		})
	})
}

func TestFirstFramesAreHeldForAtMostASecond(t *testing.T) {
	runOffline(t, WriterOptions{VideoCodec: H264, AudioCodec: AAC}, func(t *testing.T, writer *Writer, readOutput func() []byte) {
		time.Sleep(time.Minute)
		require.NoError(t, writer.WriteVideo(Frame{Data: []byte(firstSets + keyframe)}))
		time.Sleep(time.Second / 2)
		require.NoError(t, writer.WriteVideo(Frame{Data: []byte(predictedFrame), PresentationTime: 40 * time.Millisecond}))
		require.Empty(t, readOutput())
		time.Sleep(time.Second / 2)
		require.True(t, bytes.HasSuffix(readOutput(), []byte(predictedFrame[1:])))
	})
}

func TestLaterConfigurationAppliesAtTheNextKeyframe(t *testing.T) {
	runOffline(t, WriterOptions{VideoCodec: H264}, func(t *testing.T, writer *Writer, readOutput func() []byte) {
		require.NoError(t, writer.ConfigureVideo([]byte(firstSets)))
		require.NoError(t, writer.WriteVideo(Frame{Data: []byte(keyframe)}))
		require.NoError(t, writer.ConfigureVideo([]byte(secondSets)))
		require.NoError(t, writer.WriteVideo(Frame{Data: []byte(predictedFrame), PresentationTime: time.Second}))
		require.Contains(t, string(readOutput()), predictedFrame[1:])
		require.NotContains(t, string(readOutput()), secondSets[1:8])
		require.NoError(t, writer.WriteVideo(Frame{Data: []byte(keyframe), PresentationTime: 2 * time.Second}))
		require.Contains(t, string(readOutput()), secondSets[1:8])
	})
}
