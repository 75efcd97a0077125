package mp4_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/testkit/knownissue"
)

// Chromium decodes a track with its first sample description.
func TestKnownIssueAudioHasOneSampleRate(t *testing.T) {
	const message = "the count of audio sample descriptions"
	knownissue.ExpectFailure(t, "K1601", message)
	file := convertChunks(t, mediatest.SplitLog(t, mediatest.Samples["new-sample-rate"].Encode(t)), false)
	require.Equal(t, 1, bytes.Count(file, []byte("mp4a")), message)
}

func TestKnownIssueClientFindsParameterSetsBeforeItsRange(t *testing.T) {
	const message = "the count of tracks"
	knownissue.ExpectFailure(t, "K1607", message)
	file := convertChunks(t, mediatest.SplitLog(t, mediatest.Samples["h264-sets-once"].Encode(t))[50:], false)
	require.Equal(t, 2, len(mediatest.HashDecodedFrames(t, file)), message)
}
