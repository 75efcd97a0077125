package llhls

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/demux"
	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/internal/media/hls"
	"github.com/covey-live/baton/internal/media/mediatest"
	"github.com/covey-live/baton/internal/media/mpegts"
	"github.com/covey-live/baton/internal/testkit/knownissue"
)

func TestKnownIssueSmallAudioGapsDoNotAddUp(t *testing.T) {
	const message = "the count of audio frames"
	knownissue.ExpectFailure(t, "K1602", message)
	countAudioFrames := func(input []byte) (frameCount int) {
		for _, listed := range packageChunks(t, mediatest.SplitLog(t, input), hls.Sequence{}) {
			for _, track := range listTrackFragments(t, listed, demux.FirstAudioTrack) {
				frameCount += len(track.Samples)
			}
		}
		return frameCount
	}
	input := mediatest.Samples["regular"].Encode(t)
	edited := mediatest.EditFrames(t, input, demux.FirstAudioTrack, func(index int, payload *mpegts.Payload) {
		if index%20 == 10 {
			payload.Data = nil
		}
	})
	require.InDelta(t, countAudioFrames(input), countAudioFrames(edited), 2, message)
}

func TestKnownIssuePartTargetIsConstant(t *testing.T) {
	const message = "the part target before and after dropped pictures"
	knownissue.ExpectFailure(t, "K1614", message)
	input := mediatest.EditFrames(t, mediatest.Samples["video-only"].Encode(t), demux.VideoTrack, func(index int, payload *mpegts.Payload) {
		if index >= 64 && index < 67 {
			payload.Data = nil
		}
	})
	segments := packageChunks(t, mediatest.SplitLog(t, input), hls.Sequence{})
	getPartTarget := func(segmentCount int) string {
		text := (&Playlist{segments: segments[:segmentCount]}).encodeText(func(File, time.Time) string { return "signature" })
		return regexp.MustCompile(`PART-TARGET=.*`).FindString(string(text))
	}
	require.Equal(t, getPartTarget(1), getPartTarget(2), message)
}

func TestKnownIssuePausedStreamWithAShortGOPHasAPlaylist(t *testing.T) {
	knownissue.ExpectFailure(t, "K1615", "has no complete HLS segment")
	// Every second keyframe has a flag, and the last one has none.
	chunks := mediatest.SplitLog(t, mediatest.RunReference(t, strings.Fields("-f lavfi -i color=size=64x36:rate=20 -t 4.9 -c:v libx264 -bf 0 -g 10 -f mpegts -")...))
	first := packageChunks(t, chunks, hls.Sequence{})[0]
	synctest.Test(t, func(t *testing.T) {
		service := startTrimmedService(t, chunks, first)
		_, release, err := service.Hub.Subscribe(t.Context(), "news") // As an RTMP reader does.
		require.NoError(t, err)
		defer release()
		synctest.Wait()
		_, err = service.GetPlaylist(t.Context(), "news", nil)
		require.NoError(t, err)
	})
}

func TestKnownIssueBlockingReloadWaitsWhileTheStreamAdvances(t *testing.T) {
	const message = "the playlist lacks the requested segment"
	knownissue.ExpectFailure(t, "K1618", message)
	synctest.Test(t, func(t *testing.T) {
		service := NewService(Config{Budget: new(feed.Budget)})
		defer service.Close()
		w := newWindow(service, windowKey{stream: "news"})
		service.windows[w.windowKey] = w
		first := segment{parts: make([]part, 10), isComplete: true}
		w.setState(&Playlist{segments: []segment{first}}, nil)
		go func() {
			for partCount := 1; partCount <= 10; partCount++ {
				time.Sleep(200 * time.Millisecond)
				w.setState(&Playlist{segments: []segment{first, {Sequence: hls.Sequence{Media: 1}, parts: slices.Clone(first.parts[:partCount]), isComplete: partCount == 10}}}, nil)
			}
		}()
		defer time.Sleep(2 * time.Second) // The goroutine must exit within the bubble.
		playlist, err := service.GetPlaylist(t.Context(), "news", &Position{Segment: 1})
		require.NoError(t, err)
		require.True(t, playlist.HasPosition(Position{Segment: 1}), message)
	})
}
