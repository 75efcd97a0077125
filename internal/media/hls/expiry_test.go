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

func TestURLIsConstantWhileLiveAndOutlastsItsPlaylist(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	for range 10_000 {
		recordedAt := time.Unix(1_800_000_000, 0).Add(drawDuration(24 * time.Hour))
		segment := Segment{Time: recordedAt.UnixMilli(), Duration: drawDuration(time.Hour << random.IntN(10))}
		getExpiry := func(kind Kind, age time.Duration) time.Time {
			return newExpiryPolicy(recordedAt.Add(age), kind, slices.Values([]Segment{segment})).getExpiry(segment)
		}
		require.Equal(t, getExpiry(Live, -10*time.Minute), getExpiry(Live, 40*time.Minute-time.Millisecond))

		age := drawDuration(1000*time.Hour) - 100*time.Hour
		now := recordedAt.Add(age)
		require.WithinRange(t, getExpiry(Live, age), now.Add(time.Hour), now.Add(2*time.Hour))
		require.WithinRange(t, getExpiry(Replay, age), now.Add(segment.Duration+30*time.Minute), now.Add(segment.Duration+150*time.Minute))
	}
}

func TestCachedPagesAreRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentCount = 8 * pageSegmentCount
		service := NewService(new(memoryLog).apply("D" + strings.Repeat("K.", segmentCount)))
		for range 30 {
			playlist, err := service.BuildPlaylist(t.Context(), Selection{Stream: "news", Kind: Replay}, func(_ Segment, expiresAt time.Time) string {
				return fmt.Sprint("expires=", expiresAt.Unix())
			})
			require.NoError(t, err)
			parts, _ := playlist.Encode(DefaultTargetDuration)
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
