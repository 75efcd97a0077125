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

	"github.com/covey-live/baton/protocol"
)

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func newViewerSelection(kind Kind, tokenExpiresAt time.Time) Selection {
	selection := Selection{Stream: "news", Kind: kind}
	selection.SetViewer("key", tokenExpiresAt)
	return selection
}

func TestLiveURLIsConstantAndThatOfRelease3(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		recordedAt := time.Unix(1_800_000_000, 0).Add(drawDuration(random, 24*time.Hour))
		segment, viewer := Segment{Time: recordedAt.UnixMilli()}, newViewerSelection(Live, recordedAt.Add(drawDuration(random, 1000*time.Hour)))
		getExpiry := func(selection Selection, isEnded bool, age time.Duration) time.Time {
			return newExpiryPolicy(recordedAt.Add(age), selection, isEnded, nil)(segment)
		}
		expected, recentAge, age := getExpiry(viewer, false, 0), drawDuration(random, 50*time.Minute)-10*time.Minute, drawDuration(random, 1000*time.Hour)
		require.WithinRange(t, expected, recordedAt.Add(time.Hour), recordedAt.Add(2*time.Hour))
		require.True(t, expected.Equal(getExpiry(viewer, false, age)), "an open playlist has changed the URL at age=%v", age)
		require.True(t, expected.Equal(getExpiry(viewer, false, recentAge)))
		require.True(t, expected.Equal(getExpiry(viewer, true, recentAge)), "the end has changed the URL at age=%v", recentAge)
		require.True(t, expected.Equal(getExpiry(Selection{Kind: Live}, false, recentAge)), "the upgrade has changed the URL at age=%v", recentAge)

		now := recordedAt.Add(age)
		require.WithinRange(t, getExpiry(viewer, true, age), now.Add(time.Hour), now.Add(2*time.Hour))
		require.False(t, getExpiry(viewer, false, -age).After(recordedAt.Add(2*time.Hour-age)), "a future date has extended the URL")
	}
}

func TestLiveSegmentOfRelease3KeepsTheActiveKey(t *testing.T) {
	log := new(memoryLog).apply("D.K.K.E")
	for index := 2; index < len(log.chunks); index++ {
		log.chunks[index].Time = 1
	}
	for kind, expected := range map[Kind]string{Live: "<><key><key>", Replay: "<key><key><key>"} {
		selection := newViewerSelection(kind, time.Now())
		playlist, err := NewService(log).BuildPlaylist(t.Context(), selection, func(segment Segment, _ time.Time) string { return "<" + selection.GetKeyID(segment) + ">" })
		require.NoError(t, err)
		require.Equal(t, expected, strings.Join(regexp.MustCompile(`<\w*>`).FindAllString(string(slices.Concat(playlist.pages...)), -1), ""))
	}
}

func TestFinishedReplayHasTheURLsOfRelease3(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		now := time.Unix(1_800_000_000, 0).Add(drawDuration(random, 24*time.Hour))
		segment := Segment{Time: now.Add(-finishedAge - drawDuration(random, 1000*time.Hour)).UnixMilli(), Duration: drawDuration(random, time.Hour<<random.IntN(10))}
		expiresAt := newExpiryPolicy(now, Selection{Kind: Replay}, true, slices.Values([]Segment{segment}))(segment)
		viewer := newViewerSelection(Replay, now.Add(drawDuration(random, 10_000*time.Hour)))
		require.True(t, expiresAt.Equal(newExpiryPolicy(now, viewer, true, slices.Values([]Segment{segment}))(segment)))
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
			playlist, err := service.BuildPlaylist(t.Context(), newViewerSelection(Replay, tokenExpiresAt), formatExpiringURL)
			require.NoError(t, err)
			urls := slices.DeleteFunc(strings.Fields(string(slices.Concat(playlist.pages...))), func(line string) bool { return line[0] == '#' })
			require.True(t, slices.Equal(previous, urls[:len(previous)]), "a URL has changed %v before the token expires", time.Until(tokenExpiresAt))
			previous = urls
		}
		require.Greater(t, len(previous), pageSegmentCount)
	})
}

func TestReplayURLOutlastsItsTokenAndIsShared(t *testing.T) {
	expiries := map[int64]bool{}
	for minute := range 24 * 60 {
		tokenExpiresAt := time.Date(2027, 1, 1, 0, minute, 0, 0, time.UTC)
		expiresAt := newExpiryPolicy(time.Time{}, newViewerSelection(Replay, tokenExpiresAt), false, nil)(Segment{})
		require.WithinRange(t, expiresAt, tokenExpiresAt.Add(12*time.Hour), tokenExpiresAt.Add(24*time.Hour))
		expiries[expiresAt.Unix()] = true
	}
	require.Len(t, expiries, 2)
}

func TestExpiredURLIsValidOnlyAtTheEndOfAnOpenBroadcast(t *testing.T) {
	const segmentBytes, segmentCount, lookbackCount = 4 * packetBytes, 200, 150
	log := new(memoryLog).apply("D" + strings.Repeat("...K", segmentCount))
	checkSegment := func(index protocol.Offset, validity time.Duration) protocol.Code {
		return protocol.GetCode(NewService(log).CheckExpiry(t.Context(), "news", index*segmentBytes, time.Now().Add(validity)))
	}
	require.Empty(t, checkSegment(0, time.Hour))
	require.Empty(t, checkSegment(segmentCount-lookbackCount, -time.Hour))
	require.Equal(t, protocol.CodeForbidden, checkSegment(segmentCount-lookbackCount-1, -time.Hour))
	log.apply("E")
	require.Equal(t, protocol.CodeForbidden, checkSegment(segmentCount-1, -time.Hour))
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
