package llhls

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/feed"
)

func TestFirstPlaylistWaitsUntilAPlayerStartsAfterTheFirstSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := NewService(Config{Budget: new(feed.Budget)})
		defer service.Close()
		w := newWindow(service, "news")
		service.windows["news"] = w
		setPartCount := func(partCount int) {
			w.setState(&Playlist{segments: []segment{{parts: make([]part, 10), isComplete: true}, {parts: make([]part, partCount)}}}, nil)
		}
		requirePartCount := func(expected int, expectedWait time.Duration) {
			startTime := time.Now()
			playlist, err := service.GetPlaylist(t.Context(), "news", nil)
			require.NoError(t, err)
			require.Len(t, playlist.segments[1].parts, expected)
			require.Equal(t, expectedWait, time.Since(startTime))
		}
		setPartCount(0)
		requirePartCount(0, joinTimeout)
		go func() {
			for partCount := 1; partCount <= 4; partCount++ {
				time.Sleep(200 * time.Millisecond)
				setPartCount(partCount)
			}
		}()
		requirePartCount(4, 800*time.Millisecond)
		requirePartCount(4, 0)
	})
}
