package llhls

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/feed"
)

func TestLastPartIsListedBeforeTheEnd(t *testing.T) {
	for name, hasPlayers := range map[string]bool{"live": true, "already ended": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWindow(&Service{Config: Config{Budget: new(feed.Budget)}}, windowKey{stream: "news"})
				first := segment{parts: make([]part, 5), isComplete: true}
				last := first
				last.Media++
				if hasPlayers {
					w.setState(&Playlist{segments: []segment{first, {Sequence: last.Sequence, parts: last.parts[:4]}}}, nil)
				}
				go w.publishEnd(t.Context(), []segment{first, last})
				synctest.Wait()
				playlist := w.state.Load().playlist
				require.Len(t, playlist.segments[1].parts, 5)
				require.Equal(t, []bool{!hasPlayers, !hasPlayers}, []bool{playlist.IsEnded(), playlist.segments[1].isComplete})
				time.Sleep(endListDelay)
				synctest.Wait()
				require.True(t, w.state.Load().playlist.IsEnded())
			})
		})
	}
}

func TestFirstPlaylistWaitsUntilAPlayerStartsAfterTheFirstSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := NewService(Config{Budget: new(feed.Budget)})
		defer service.Close()
		w := newWindow(service, windowKey{stream: "news"})
		service.windows[w.windowKey] = w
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
