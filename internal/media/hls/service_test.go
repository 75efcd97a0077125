package hls

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func buildPlaylist(t *testing.T, service *Service, kind Kind) Playlist {
	t.Helper()
	playlist, err := service.BuildPlaylist(t.Context(), "news", kind)
	require.NoError(t, err)
	return playlist
}

// encodePlaylist names each segment by the indexes of its chunks.
func encodePlaylist(playlist Playlist) string {
	return string(playlist.Encode(DefaultTargetDuration, func(segment Segment) string {
		return fmt.Sprintf("%d-%d", segment.Start/packetBytes, segment.End/packetBytes)
	}))
}

func TestReplayPlaylistText(t *testing.T) {
	log := new(memoryLog).apply("d.K..|.K....|d.|d.K.E")
	require.Equal(t, `#EXTM3U
#EXT-X-VERSION:3
#EXT-X-TARGETDURATION:4
#EXT-X-MEDIA-SEQUENCE:0
#EXT-X-DISCONTINUITY-SEQUENCE:0
#EXT-X-START:TIME-OFFSET=0
#EXT-X-PLAYLIST-TYPE:EVENT
#EXTINF:2.000000,
2-6
#EXTINF:2.500000,
6-11
#EXT-X-DISCONTINUITY
#EXT-X-DISCONTINUITY
#EXTINF:1.000000,
15-17
#EXT-X-ENDLIST
`, encodePlaylist(buildPlaylist(t, NewService(log), Replay)))
}

func TestNumbersContinueAfterAnEndAndATrim(t *testing.T) {
	log := new(memoryLog).apply("D...K...ETK...K.|")
	require.Equal(t, `#EXTM3U
#EXT-X-VERSION:3
#EXT-X-TARGETDURATION:4
#EXT-X-MEDIA-SEQUENCE:2
#EXT-X-DISCONTINUITY-SEQUENCE:1
#EXTINF:2.000000,
8-12
`, encodePlaylist(buildPlaylist(t, NewService(log), Live)))
}

func TestNewSessionKeepsTheLastSegmentListed(t *testing.T) {
	log := new(memoryLog).apply("D...K...E")
	expected := buildPlaylist(t, NewService(log), Live).Segments
	require.Len(t, expected, 2)
	for _, script := range []string{"S", "D"} {
		require.Equal(t, expected, buildPlaylist(t, NewService(log.apply(script)), Live).Segments, "script=%s", script)
	}
}

func TestPlaylistsDependOnlyOnTheLogAndNeverGoBack(t *testing.T) {
	const steps = "........................KKKKKKss||||dDE"
	for seed := range uint64(8) {
		random, log := rand.New(rand.NewPCG(seed, 0)), new(memoryLog).apply("d")
		warm, listed := NewService(log), map[uint64]Segment{}
		var previousFirst Sequence
		for range 200 {
			for range random.IntN(8) {
				log.apply(string(steps[random.IntN(len(steps))]))
			}
			if random.IntN(100) == 0 {
				log.apply("T")
			}
			live, replay := buildPlaylist(t, warm, Live), buildPlaylist(t, NewService(log), Replay)
			require.Equal(t, encodePlaylist(buildPlaylist(t, NewService(log), Live)), encodePlaylist(live), "seed %d", seed)
			windowStart, _ := findLiveWindow(replay.Segments)
			require.Len(t, live.Segments, len(replay.Segments)-windowStart, "seed %d", seed)
			for _, segment := range append(replay.Segments, live.Segments...) {
				if earlier, found := listed[segment.Media]; found {
					require.Equal(t, earlier, segment, "seed %d", seed)
				}
				listed[segment.Media] = segment
			}
			first := live.getFirstSequence()
			require.GreaterOrEqual(t, first.Media, previousFirst.Media, "seed %d", seed)
			require.GreaterOrEqual(t, first.Discontinuity, previousFirst.Discontinuity, "seed %d", seed)
			previousFirst = first
		}
	}
}

func TestLivePlaylistCostDoesNotGrowWithTheStream(t *testing.T) {
	countRequests := func(minuteCount int) (cold, warm int64) {
		log := new(memoryLog).apply("d" + strings.Repeat("|"+strings.Repeat("K...", 30), minuteCount) + "|K...")
		service := NewService(log)
		require.Len(t, buildPlaylist(t, service, Live).Segments, 15)
		cold = log.requestCount.Swap(0)
		log.apply("K...")
		buildPlaylist(t, service, Live)
		return cold, log.requestCount.Load()
	}
	coldAfterOneMinute, _ := countRequests(1)
	coldAfterTenHours, warmAfterTenHours := countRequests(600)
	require.Equal(t, coldAfterOneMinute, coldAfterTenHours)
	require.EqualValues(t, 1, warmAfterTenHours)
}

func TestStreamWithoutKeyframesIsNotScanned(t *testing.T) {
	log := new(memoryLog).apply(strings.Repeat("d...|", 100))
	require.Empty(t, buildPlaylist(t, NewService(log), Replay).Segments)
	require.Zero(t, log.requestCount.Load())
}

func TestTargetDurationNeverChanges(t *testing.T) {
	log := new(memoryLog)
	for _, script := range []string{"D", ".K", strings.Repeat(".K", 40), ".......s", ".........K"} {
		require.Contains(t, encodePlaylist(buildPlaylist(t, NewService(log.apply(script)), Live)), "#EXT-X-TARGETDURATION:4\n")
	}
	require.Contains(t, encodePlaylist(buildPlaylist(t, NewService(log), Live)), "#EXTINF:4.000000,\n82-90\n#EXTINF:4.499000,\n90-100\n")
}
