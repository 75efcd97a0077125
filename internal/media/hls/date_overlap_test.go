package hls

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/testkit/knownissue"
	"github.com/covey-live/baton/internal/testkit/testenv"
)

// datedSegment has the date of a tag, or else the zero value.
type datedSegment struct {
	url      string
	date     time.Time
	duration time.Duration
}

func parseDates(t *testing.T, playlist string) (segments []datedSegment) {
	var next datedSegment
	for line := range strings.Lines(playlist) {
		switch tag, value, _ := strings.Cut(strings.TrimSpace(line), ":"); {
		case tag == "#EXT-X-PROGRAM-DATE-TIME":
			date, err := time.Parse(time.RFC3339, value)
			require.NoError(t, err)
			next.date = date
		case tag == "#EXTINF":
			seconds, err := strconv.ParseFloat(strings.TrimSuffix(value, ","), 64)
			require.NoError(t, err)
			next.duration = time.Duration(seconds * float64(time.Second))
		case !strings.HasPrefix(tag, "#"):
			next.url = strings.TrimSpace(line)
			segments, next = append(segments, next), datedSegment{}
		}
	}
	return segments
}

// deriveDates gives a segment without a tag the end of the previous one, as players do. It requires that no tag overlaps that.
func deriveDates(t *testing.T, segments []datedSegment) (derived []datedSegment) {
	var end time.Time
	for _, segment := range segments {
		if segment.date.IsZero() {
			segment.date = end
		}
		require.False(t, segment.date.Before(end.Add(-maxDateOverlap)), "segment %s overlaps the previous date", segment.url)
		if !segment.date.IsZero() {
			end = segment.date.Add(segment.duration)
		}
		derived = append(derived, segment)
	}
	return derived
}

// applyWithTimes is like apply, and gives each chunk the time of the previous one plus step.
func (l *memoryLog) applyWithTimes(script string, step time.Duration) *memoryLog {
	for _, character := range script {
		count, previous := len(l.chunks), int64(1_800_000_000_000)
		if count > 0 {
			previous = l.chunks[count-1].Time
		}
		l.apply(string(character))
		if len(l.chunks) > count {
			l.chunks[count].Time = previous + step.Milliseconds()
		}
	}
	return l
}

func countDates(segments []datedSegment) (count int) {
	for _, segment := range segments {
		if !segment.date.IsZero() {
			count++
		}
	}
	return count
}

func TestPlaylistsHaveTheTimesOfTheirChunks(t *testing.T) {
	log := new(memoryLog).applyWithTimes("D...K.|..K...", frameDuration).applyWithTimes("K", time.Minute).applyWithTimes("...K", frameDuration)
	for kind, expectedCount := range map[Kind]int{Live: 4, Replay: 2} {
		segments := parseDates(t, buildPlaylist(t, NewService(log), kind))
		require.Equal(t, expectedCount, countDates(segments))
		for index, segment := range deriveDates(t, segments) {
			require.Equal(t, log.chunks[4*index].Time, segment.date.UnixMilli())
		}
	}
}

func TestUploadHasOnlyItsFirstDate(t *testing.T) {
	log := new(memoryLog).applyWithTimes("D..."+strings.Repeat("K...", 2*pageSegmentCount), time.Millisecond)
	require.Equal(t, 1, countDates(parseDates(t, buildPlaylist(t, NewService(log), Replay))))
	require.Zero(t, countDates(parseDates(t, buildPlaylist(t, NewService(log), Live))))
	log.applyWithTimes("D", time.Hour).applyWithTimes("...K", frameDuration)
	require.Equal(t, 2, countDates(parseDates(t, buildPlaylist(t, NewService(log), Replay))))
	require.Equal(t, 1, countDates(parseDates(t, buildPlaylist(t, NewService(log), Live))))
}

func TestLivePlaylistKeepsADateAfterAShortBurst(t *testing.T) {
	log := new(memoryLog).applyWithTimes("D.", 0).applyWithTimes("..K...K...K...K", frameDuration)
	for range 40 {
		require.Positive(t, countDates(parseDates(t, buildPlaylist(t, NewService(log), Live))))
		log.applyWithTimes("...K", frameDuration)
	}
	segments := parseDates(t, buildPlaylist(t, NewService(log), Live))
	require.Len(t, segments, countDates(segments))
}

func TestListedDatesNeitherOverlapNorChange(t *testing.T) {
	testenv.SkipSlowTest(t)
	for seed := range uint64(20) {
		random, group := rand.New(rand.NewPCG(seed, 0)), strings.Repeat(".", 1+int(seed%4))+"K"
		log := new(memoryLog).applyWithTimes("D"+strings.Repeat(group, 8), frameDuration)
		service, listed := NewService(log), map[Kind]map[string]time.Time{Live: {}, Replay: {}}
		var previous []datedSegment
		for reloadCount := range 120 {
			step := frameDuration
			if random.IntN(12) == 0 {
				step = []time.Duration{0, frameDuration * 9 / 10, 4 * frameDuration}[random.IntN(3)]
			}
			log.applyWithTimes(group+[]string{"", "", "", "|"}[random.IntN(4)], step)
			for kind, dates := range listed {
				playlist := buildPlaylist(t, service, kind)
				if reloadCount%20 == 19 {
					require.Equal(t, playlist, buildPlaylist(t, NewService(log), kind), "seed=%d: the playlist of another node", seed)
				}
				segments := parseDates(t, playlist)
				for _, segment := range segments {
					if date, found := dates[segment.url]; found {
						require.Equal(t, date, segment.date, "seed=%d, segment=%s", seed, segment.url)
					}
					dates[segment.url] = segment.date
				}
				if derived := deriveDates(t, segments); kind == Live {
					requireMatchingDates(t, previous, derived)
					previous = derived
				}
			}
		}
		require.Greater(t, countDates(parseDates(t, buildPlaylist(t, service, Replay))), 0)
	}
}

// requireMatchingDates requires that a player which seeks the date of one of the last segments of before finds no other in after.
func requireMatchingDates(t *testing.T, before, after []datedSegment) {
	for _, next := range before[max(len(before)-3, 0):] {
		nearest, nearestDistance := next, dateMatchDistance
		for _, segment := range after {
			if distance := segment.date.Sub(next.date).Abs(); !segment.date.IsZero() && distance < nearestDistance {
				nearest, nearestDistance = segment, distance
			}
		}
		require.Equal(t, next.url, nearest.url, "the segment with the date %v", next.date)
	}
}

func TestLastSegmentOfOneFrameHasTheDurationOfThePrecedingFrame(t *testing.T) {
	log := new(memoryLog).applyWithTimes("D.|KE", frameDuration)
	segments := listSegments(t, NewService(log), Replay)
	require.Len(t, segments, 2)
	require.Equal(t, frameDuration, segments[1].Duration)
	log.record.Trim(log.sealed[0].End)
	require.Equal(t, segments[1:], listSegments(t, NewService(log), Replay))
}

// A clip is selected by the chunks' times, so a player must derive the same dates.
func TestDatesEqualChunkTimesAfterAnInitialBurst(t *testing.T) {
	for _, separator := range []string{"", "|", "S"} {
		log := new(memoryLog)
		for range 2 {
			log.apply(separator).applyWithTimes("D", time.Minute).applyWithTimes(".", 0).applyWithTimes("..K...K...", frameDuration)
		}
		segments := deriveDates(t, parseDates(t, buildPlaylist(t, NewService(log.apply("E")), Replay)))
		require.Len(t, segments, 6)
		for index, segment := range segments {
			expected := log.chunks[4*index].Time
			if index%3 == 0 {
				expected -= frameDuration.Milliseconds()
			}
			require.Equal(t, expected, segment.date.UnixMilli(), "separator=%q, index=%d", separator, index)
		}
	}
}

// An earlier date would select the previous session's last keyframe.
func TestBurstDatesNoSegmentWithinThePreviousSession(t *testing.T) {
	log := new(memoryLog).applyWithTimes("D...", frameDuration).applyWithTimes("D", time.Second).applyWithTimes(".", 0).applyWithTimes("..K...", frameDuration)
	segments := parseDates(t, buildPlaylist(t, NewService(log.apply("E")), Replay))
	require.Equal(t, log.chunks[4].Time, segments[1].date.UnixMilli())
}

func TestKnownIssueDatesEqualChunkTimesAfterALaterBurst(t *testing.T) {
	const message = "the date that a player derives"
	knownissue.ExpectFailure(t, "K1625", message)
	log := new(memoryLog).applyWithTimes("D...K", frameDuration).applyWithTimes(".", 0).applyWithTimes("..K...", frameDuration)
	for index, segment := range deriveDates(t, parseDates(t, buildPlaylist(t, NewService(log.apply("E")), Replay))) {
		require.Equal(t, log.chunks[4*index].Time, segment.date.UnixMilli(), message)
	}
}
