package rtmp

import (
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
)

func TestCodecChangeHasNoUnmarkedCounterJump(t *testing.T) {
	recorder, err := serveInput(t, slices.Concat(encodePublishCommands(t),
		encodeMessage(t, message.TypeVideo, 0, h264Configuration),
		encodeMessage(t, message.TypeVideo, 0, h264Keyframe),
		encodeMessage(t, message.TypeVideo, time.Second, h264Keyframe),
		encodeMessage(t, message.TypeVideo, 2*time.Second, h265Keyframe)), false)
	require.NoError(t, err)
	require.Len(t, recorder.Chunks, 3)
	require.Empty(t, mediatest.ListCounterJumps(mediatest.JoinPayloads(recorder.Chunks), true))
}
