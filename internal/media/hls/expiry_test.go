package hls

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func newSharedSelection(kind Kind, tokenExpiresAt time.Time) Selection {
	selection := Selection{Stream: "news", Kind: kind}
	selection.ListSharedURLs(tokenExpiresAt)
	return selection
}

func TestLiveViewersOfASegmentGetOneSharedURL(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		recordedAt := time.Unix(1_800_000_000, 0).Add(drawDuration(random, 24*time.Hour)).Truncate(time.Millisecond)
		phase, recentAge, now := ComputePhase(recordedAt), drawDuration(random, 50*time.Minute)-10*time.Minute, recordedAt.Add(drawDuration(random, 1000*time.Hour))
		expected := recordedAt.Truncate(10 * time.Minute).Add(110 * time.Minute) // Release 4 lists this expiry.
		require.Equal(t, expected, phase.ComputeExpiry(recordedAt.Add(recentAge)), "age=%v", recentAge)
		require.Equal(t, expected, newExpiryPolicy(recordedAt.Add(recentAge), newSharedSelection(Live, now), false, nil)(Segment{Time: recordedAt.UnixMilli()}))
		require.WithinRange(t, phase.ComputeExpiry(now), now.Add(time.Hour), now.Add(2*time.Hour))
	}
}

func TestSharedURLOfAFinishedReplayOutlastsItsPlayback(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		now := time.Unix(1_800_000_000, 0).Add(drawDuration(random, 24*time.Hour))
		segment := Segment{Time: now.Add(-finishedAge - drawDuration(random, 1000*time.Hour)).UnixMilli(), Duration: drawDuration(random, time.Hour<<random.IntN(10))}
		selection := newSharedSelection(Replay, now.Add(drawDuration(random, 10_000*time.Hour)))
		expiresAt := newExpiryPolicy(now, selection, true, slices.Values([]Segment{segment}))(segment)
		require.WithinRange(t, expiresAt, now.Add(segment.Duration+30*time.Minute), now.Add(segment.Duration+150*time.Minute))
	}
}

func formatExpiringURL(segment Segment, expiresAt time.Time) string {
	return fmt.Sprintf("%d?expires=%d", segment.Start, expiresAt.Unix())
}

// RFC 8216, section 6.3.4: a client compares the URI of each segment with that in the previous reload.
func TestGrowingReplayKeepsItsSegmentURLs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reloadInterval = 5 * time.Minute
		log, tokenExpiresAt := new(memoryLog).apply("D"), time.Now().Add(30*time.Hour)
		service := NewService(log)
		var previous []string
		log.chunks[0].Time = time.Now().UnixMilli()
		for time.Now().Before(tokenExpiresAt) {
			time.Sleep(reloadInterval)
			log.timestamp += reloadInterval
			log.apply([]string{"K|", "K|", "K|", "KE"}[len(previous)%4])
			log.chunks[len(log.chunks)-1].Time = time.Now().UnixMilli()
			playlist, err := service.BuildPlaylist(t.Context(), newSharedSelection(Replay, tokenExpiresAt), formatExpiringURL)
			require.NoError(t, err)
			urls := slices.DeleteFunc(strings.Fields(string(slices.Concat(playlist.pages...))), func(line string) bool { return line[0] == '#' })
			require.True(t, slices.Equal(previous, urls[:len(previous)]), "a URL has changed %v before the token expires", time.Until(tokenExpiresAt))
			previous = urls
		}
		require.Greater(t, len(previous), pageSegmentCount)
	})
}

func TestCachedPagesAreRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentCount = 8 * pageSegmentCount
		service := NewService(new(memoryLog).apply("D" + strings.Repeat("K.", segmentCount) + "E"))
		for range 30 {
			playlist, err := service.BuildPlaylist(t.Context(), newSharedSelection(Replay, time.Time{}), func(_ Segment, expiresAt time.Time) string {
				return fmt.Sprint("expires=", expiresAt.Unix())
			})
			require.NoError(t, err)
			parts, _ := playlist.Encode(0)
			matches := regexp.MustCompile(`expires=(\d+)`).FindAllSubmatch(slices.Concat(parts...), -1)
			require.GreaterOrEqual(t, len(matches), segmentCount-1)
			for _, match := range matches {
				seconds, _ := strconv.ParseInt(string(match[1]), 10, 64)
				require.Greater(t, time.Until(time.Unix(seconds, 0)), 2*time.Hour, "the replay lasts over 30 minutes")
			}
			time.Sleep(5 * time.Minute)
		}
	})
}
