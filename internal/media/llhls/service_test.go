package llhls

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/media/feed"
	"github.com/covey-live/baton/protocol"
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
					w.setState(&Playlist{segments: []segment{first, {RecentSegment: last.RecentSegment, parts: last.parts[:4]}}}, nil)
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

func TestBlockingReloadWaitsWhileTheStreamAdvances(t *testing.T) {
	chunks := encoder{seconds: 20, frameRate: 25, keyframeSeconds: 2}.encodeLog(t)
	synctest.Test(t, func(t *testing.T) {
		log := newGrowingLog(chunks)
		node, count := log.startNode(t), 3*25
		log.commitChunks(count)
		// reloadAt commits chunksPerSecond while it waits.
		reloadAt := func(number uint64, chunksPerSecond int) (playlist *Playlist, err error) {
			done := make(chan struct{})
			go func() {
				defer close(done)
				playlist, err = node.GetPlaylist(t.Context(), "news", &Position{Segment: number})
			}()
			for ; ; log.commitChunks(count) {
				select {
				case <-done:
					return playlist, err
				case <-time.After(time.Second / 5):
					count += chunksPerSecond / 5
				}
			}
		}
		playlist, err := reloadAt(2, 25)
		require.NoError(t, err)
		require.True(t, playlist.HasPosition(Position{Segment: 2}))

		// The node is behind another during a backlog.
		playlist, err = reloadAt(6, 100)
		require.NoError(t, err)
		require.True(t, playlist.HasPosition(Position{Segment: 6}))

		startTime := time.Now()
		playlist, err = reloadAt(8, 0)
		require.NoError(t, err)
		require.False(t, playlist.HasPosition(Position{Segment: 8}))
		require.Equal(t, 1200*time.Millisecond, time.Since(startTime))

		_, err = reloadAt(9, 5)
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err), err)
		_, err = reloadAt(100, 25)
		require.Equal(t, protocol.CodeBadRequest, protocol.GetCode(err), err)
	})
}

func TestWindowStopsOnceItHasNoViewer(t *testing.T) {
	chunks := encoder{seconds: 5, frameRate: 25, keyframeSeconds: 2}.encodeLog(t)
	synctest.Test(t, func(t *testing.T) {
		log := newGrowingLog(chunks)
		log.commitChunks(len(chunks))
		node := log.startNode(t)
		for range 3 {
			require.NotEmpty(t, reloadPlaylist(t, node))
			time.Sleep(idleTimeout - time.Second)
			require.Positive(t, node.Budget.GetUsedBytes())
		}
		time.Sleep(time.Second)
		synctest.Wait()
		require.Empty(t, node.windows)
		require.Zero(t, node.Budget.GetUsedBytes())
	})
}

// The budget of package playout relies on this size.
func TestWindowOf6MbpsTakes9MB(t *testing.T) {
	const frameRate = 30
	chunks := encoder{seconds: 20, frameRate: frameRate, batchSeconds: 0.02, keyframeSeconds: 2, paddingBytes: 6_000_000 / 8 / frameRate}.encodeLog(t)
	synctest.Test(t, func(t *testing.T) {
		log := newGrowingLog(chunks)
		node, sumBytes := log.startNode(t), int64(0)
		log.commitChunks(16 * frameRate)
		require.NotEmpty(t, reloadPlaylist(t, node))
		for index := range 2 * frameRate {
			log.commitChunks(16*frameRate + index)
			sumBytes += node.Budget.GetUsedBytes()
		}
		require.Less(t, sumBytes/(2*frameRate), int64(9_000_000))
	})
}

func TestFirstPlaylistHasWhatWasCommittedWhileTheNodeRead(t *testing.T) {
	chunks := encoder{seconds: 12, frameRate: 25, keyframeSeconds: 2}.encodeLog(t)
	synctest.Test(t, func(t *testing.T) {
		log := newGrowingLog(chunks)
		log.readDelay = time.Second
		log.commitChunks(9 * 25)
		node := log.startNode(t)
		require.Empty(t, reloadPlaylist(t, node))
		log.commitChunks(11 * 25)
		playlist, err := node.GetPlaylist(t.Context(), "news", nil)
		require.NoError(t, err)
		require.True(t, playlist.HasPosition(Position{Segment: 5, Part: 3, HasPart: true}))
	})
}
