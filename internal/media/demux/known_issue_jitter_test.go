package demux_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueAudioGridDropsNoFrameOfAudioWithJitter(t *testing.T) {
	const message = "the count of dropped frames"
	knownissue.ExpectFailure(t, "K2066", message)
	for seed := range uint64(20) {
		droppedCount, _ := countCorrections(t, generateJitteredAudio("random delays", seed, 1), new(demux.AudioGrid).AlignFrame)
		require.Zero(t, droppedCount, message)
	}
}
