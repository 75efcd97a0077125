package hls

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/core/lease/record"
	"github.com/covey-live/baton/internal/core/read"
	"github.com/covey-live/baton/internal/media"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// requestPlaylist names each segment by its offsets, divided by unitBytes.
func requestPlaylist(t *testing.T, service *Service, selection Selection, unitBytes protocol.Offset) (string, error) {
	selection.Stream = "news"
	playlist, err := service.BuildPlaylist(t.Context(), selection, func(segment Segment, _ time.Time) string {
		return fmt.Sprintf("%d-%d", segment.Start/unitBytes, segment.End/unitBytes)
	})
	if err != nil {
		return "", err
	}
	parts, byteCount := playlist.Encode(0)
	text := string(slices.Concat(parts...))
	require.Equal(t, byteCount, len(text))
	return text, nil
}

// buildPlaylist names each segment by the indexes of its chunks.
func buildPlaylist(t *testing.T, service *Service, kind Kind) string {
	t.Helper()
	text, err := requestPlaylist(t, service, Selection{Kind: kind}, packetBytes)
	require.NoError(t, err)
	return text
}

// parsePlaylist also checks that no segment exceeds the target duration.
func parsePlaylist(t *testing.T, text string) (segments []Segment, target time.Duration) {
	var next Segment
	_, err := fmt.Sscanf(text, "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:%d\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d", &target, &next.Media, &next.Discontinuity)
	require.NoError(t, err)
	for line := range strings.FieldsSeq(text) {
		switch seconds, isDuration := strings.CutPrefix(line, "#EXTINF:"); {
		case isDuration:
			next.Duration, err = time.ParseDuration(strings.Replace(seconds, ",", "s", 1))
		case line == "#EXT-X-DISCONTINUITY":
			next.Discontinuity++
		case line[0] != '#':
			_, err = fmt.Sscanf(line, "%d-%d", &next.Start, &next.End)
			segments = append(segments, next)
			next.Media++
		}
		require.NoError(t, err)
	}
	require.LessOrEqual(t, findLongestDuration(segments).Round(time.Second), target*time.Second)
	return segments, target * time.Second
}

func listSegments(t *testing.T, service *Service, kind Kind) []Segment {
	segments, _ := parsePlaylist(t, buildPlaylist(t, service, kind))
	return segments
}

func sumDurations(segments []Segment) (total time.Duration) {
	for _, segment := range segments {
		total += segment.Duration
	}
	return total
}

func TestReplayPlaylistText(t *testing.T) {
	log := new(memoryLog).apply("d.K..|.K....|d.|d.K.E")
	require.Equal(t, `#EXTM3U
#EXT-X-VERSION:3
#EXT-X-TARGETDURATION:4
#EXT-X-MEDIA-SEQUENCE:0
#EXT-X-DISCONTINUITY-SEQUENCE:0
#EXT-X-START:TIME-OFFSET=0
#EXTINF:2.000000,
2-6
#EXTINF:2.500000,
6-11
#EXT-X-DISCONTINUITY
#EXT-X-DISCONTINUITY
#EXTINF:1.000000,
15-17
#EXT-X-ENDLIST
`, buildPlaylist(t, NewService(log), Replay))
}

func TestLastSegmentOfATimelineIncludesTheDurationOfItsLastFrame(t *testing.T) {
	const gopFrameCount = 2
	for seed := range uint64(200) {
		random, log := rand.New(rand.NewPCG(seed, 0)), new(memoryLog)
		var expected []time.Duration
		for range 3 {
			frameCount := 2 + random.IntN(4)
			for frameIndex := range frameCount {
				script := "."
				if frameIndex%gopFrameCount == 0 {
					script, expected = "K", append(expected, time.Duration(min(frameCount-frameIndex, gopFrameCount))*frameDuration)
				}
				if frameIndex == 0 {
					script = "D"
				}
				log.apply(script)
				// The further chunks of a frame have its timestamp.
				for range random.IntN(2) * random.IntN(2*scanPageSize) {
					log.timestamp -= frameDuration
					log.apply(".")
					if frameIndex%gopFrameCount == 0 && random.IntN(10) == 0 {
						log.apply("|")
					}
				}
			}
		}
		var durations []time.Duration
		for _, segment := range listSegments(t, NewService(log.apply("E")), Replay) {
			durations = append(durations, segment.Duration)
		}
		require.Equal(t, expected, durations, "seed=%d", seed)
	}
}

func TestMarksOfAnEarlierReleaseDoNotLengthenTheLastSegment(t *testing.T) {
	marks := []protocol.ChunkHeader{{Length: 1, Flags: protocol.FlagKeyframe}, {Offset: 8, Length: 1, Timestamp: time.Second}, {Offset: 9, Length: 1, Timestamp: time.Second}}
	require.Equal(t, []Segment{{End: 10, Duration: time.Second}}, slices.Collect(splitSegments([]index{{marks: marks}}, true)))
}

func TestTrimKeepsTheDurationOfASegmentWithOneFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := new(memoryLog).apply("D.|KD.K")
		expected := listSegments(t, NewService(log), Replay)[1:]
		require.Equal(t, expected, listSegments(t, NewService(log.apply("T")), Replay))
	})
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
`, buildPlaylist(t, NewService(log), Live))
}

func TestNewSessionKeepsTheLastSegmentListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := new(memoryLog).apply("D...K...E")
		expected := listSegments(t, NewService(log), Live)
		require.Len(t, expected, 2)
		for _, script := range []string{"S", "D"} {
			require.Equal(t, expected, listSegments(t, NewService(log.apply(script)), Live), "script=%s", script)
		}
	})
}

func TestPlaylistsDependOnlyOnTheLogAndNeverGoBack(t *testing.T) {
	testenv.SkipSlowTest(t)
	synctest.Test(t, func(t *testing.T) {
		const steps = "........................KKKKKKss||||dDE"
		for seed := range uint64(8) {
			random, log := rand.New(rand.NewPCG(seed, 0)), new(memoryLog).apply("dKK")
			warm, listed := NewService(log), map[uint64]Segment{}
			var previousFirst Segment
			for range 200 {
				for range random.IntN(8) {
					log.apply(string(steps[random.IntN(len(steps))]))
				}
				switch random.IntN(200) {
				case 0:
					log.apply("|TKK")
				case 1, 2, 3, 4, 5, 6, 7, 8:
					log.apply(strings.Repeat(".", random.IntN(80)))
				}
				liveText, replay := buildPlaylist(t, warm, Live), listSegments(t, NewService(log), Replay)
				require.Equal(t, buildPlaylist(t, NewService(log), Live), liveText, "seed %d", seed)
				live, target := parsePlaylist(t, liveText)
				require.Equal(t, replay[len(replay)-len(live):], live, "seed %d", seed)
				for _, segment := range replay {
					if earlier, found := listed[segment.Media]; found && earlier != segment {
						require.Equal(t, earlier, segment, "seed %d", seed)
					}
					listed[segment.Media] = segment
				}
				require.GreaterOrEqual(t, live[0].Media, previousFirst.Media, "seed %d", seed)
				require.GreaterOrEqual(t, live[0].Discontinuity, previousFirst.Discontinuity, "seed %d", seed)
				if len(live) < len(replay) {
					require.GreaterOrEqual(t, sumDurations(live), windowTargetCount*min(target, MaxTargetDuration), "seed %d", seed)
				}
				previousFirst = live[0]
			}
		}
	})
}

func TestLivePlaylistCostDoesNotGrowWithTheStream(t *testing.T) {
	countRequests := func(minuteCount int) (cold, warm int64) {
		log := new(memoryLog).apply("d" + strings.Repeat("|"+strings.Repeat("K...", 30), minuteCount) + "|K...")
		service := NewService(log)
		require.Len(t, listSegments(t, service, Live), 15)
		cold = log.requestCount.Swap(0)
		log.apply("K...")
		buildPlaylist(t, service, Live)
		return cold, log.requestCount.Load()
	}
	coldAfterOneHour, _ := countRequests(60)
	coldAfterTenHours, warmAfterTenHours := countRequests(600)
	require.Equal(t, coldAfterOneHour, coldAfterTenHours)
	require.EqualValues(t, 1, warmAfterTenHours)
}

func TestStreamWithoutKeyframesIsNotScanned(t *testing.T) {
	log := new(memoryLog).apply(strings.Repeat("d...|", 100))
	_, err := requestPlaylist(t, NewService(log), Selection{Kind: Replay}, 1)
	require.ErrorContains(t, err, "has no keyframe")
	require.Zero(t, log.requestCount.Load())
}

func TestPlaylistWithoutSegmentsIsAnErrorThatNamesTheCause(t *testing.T) {
	for script, expected := range map[string]string{
		"d...E":   `bad_request: stream "news" has no keyframe in offsets [0, 752)`,
		"d...":    `unavailable: stream "news" has no keyframe`,
		"D...|":   `unavailable: stream "news" has no complete HLS segment`,
		"D...":    `unavailable: stream "news" has no complete HLS segment`,
		"E":       `bad_request: stream "news" has no media`,
		"D.|T..E": `offset_trimmed: retention has removed`,
		"D.K.ET":  `offset_trimmed: retention has removed`,
	} {
		synctest.Test(t, func(t *testing.T) {
			for _, kind := range []Kind{Live, Replay} {
				_, err := requestPlaylist(t, NewService(new(memoryLog).apply(script)), Selection{Kind: kind}, 1)
				require.ErrorContains(t, err, expected, "script=%s", script)
			}
		})
	}
}

// growingLog applies one script before each snapshot.
type growingLog struct {
	*memoryLog
	scripts []string
}

func (l *growingLog) ResolveSnapshot(ctx context.Context, stream string) (read.Snapshot, error) {
	l.memoryLog, l.scripts = l.apply(l.scripts[0]), l.scripts[1:]
	return l.memoryLog.ResolveSnapshot(ctx, stream)
}

func TestRequestWaitsForThreeSegments(t *testing.T) {
	for _, test := range []struct {
		name          string
		scripts       []string
		expectedCount int
		expectedDelay time.Duration
	}{
		{"third segment", []string{"D", "........", ".......", "K", ".K", ".K"}, 3, 5 * startPollInterval},
		{"end", []string{"D.K", ".E"}, 2, startPollInterval},
		{"disconnection", []string{"D.K", ".|"}, 1, startPollInterval},
		{"idle publisher", append([]string{"D.K"}, make([]string, 100)...), 1, startIdleTimeout},
		{"long segment", append([]string{"D.K"}, slices.Repeat([]string{"."}, 100)...), 1, startTimeout},
	} {
		for _, kind := range []Kind{Live, Replay} {
			synctest.Test(t, func(t *testing.T) {
				startedAt := time.Now()
				require.Len(t, listSegments(t, NewService(&growingLog{new(memoryLog), test.scripts}), kind), test.expectedCount, test.name)
				require.Equal(t, test.expectedDelay, time.Since(startedAt), test.name)
			})
		}
	}
}

// Chromium reloads once per target duration, and skips all but the last three of the new segments.
func TestDefaultTargetDurationSpansAtMostThreeSegments(t *testing.T) {
	for duration := media.MinMarkInterval; duration <= defaultTargetDuration; duration += 10 * time.Millisecond {
		require.LessOrEqual(t, selectDefaultTarget(duration), 3*duration)
	}
	for script, expected := range map[string]time.Duration{"K.": 2 * time.Second, "K..": 4 * time.Second} {
		for _, kind := range []Kind{Live, Replay} {
			_, target := parsePlaylist(t, buildPlaylist(t, NewService(new(memoryLog).apply("d"+strings.Repeat(script, 10))), kind))
			require.Equal(t, expected, target, "script=%s", script)
		}
	}
}

// A later keyframe interval is unknown, so only the requested minimum keeps the target constant.
func TestRequestedTargetDurationIsConstantWhileItCoversEverySegment(t *testing.T) {
	log := new(memoryLog).apply("D.K.K.K")
	for _, script := range []string{"", strings.Repeat(".", 16) + "K"} {
		playlist, err := NewService(log.apply(script)).BuildPlaylist(t.Context(), Selection{Stream: "news"}, func(Segment, time.Time) string { return "0-1" })
		require.NoError(t, err)
		parts, _ := playlist.Encode(MaxTargetDuration)
		require.Contains(t, string(parts[0]), "TARGETDURATION:10\n")
	}
}

func TestOnlyThePlaylistOfOneBroadcastStaysEnded(t *testing.T) {
	log, selection := new(memoryLog).apply("D.K.E"), Selection{Kind: Replay}
	selection.LimitToBroadcast(record.Broadcast{End: log.getEnd()})
	expected := buildPlaylist(t, NewService(log), Replay)
	require.Contains(t, expected, "#EXT-X-ENDLIST")
	log.apply("D.K")
	require.NotContains(t, buildPlaylist(t, NewService(log), Replay), "#EXT-X-ENDLIST")
	actual, err := requestPlaylist(t, NewService(log), selection, packetBytes)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// trimmingLog trims its first log segment after the first snapshot.
type trimmingLog struct{ *memoryLog }

func (l trimmingLog) ResolveSnapshot(ctx context.Context, stream string) (read.Snapshot, error) {
	defer l.record.Trim(l.sealed[0].End)
	return l.memoryLog.ResolveSnapshot(ctx, stream)
}

func TestPlaylistSurvivesATrimDuringItsBuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, kind := range []Kind{Live, Replay} {
			log := new(memoryLog).apply("D.K.D.|.K.K.|K.")
			expected := listSegments(t, NewService(log), kind)[3:]
			require.Equal(t, expected, listSegments(t, NewService(trimmingLog{log}), kind))
		}
	})
}

func TestTargetDurationCoversRecentSegments(t *testing.T) {
	log := new(memoryLog).apply("D" + strings.Repeat("...K", 30))
	for _, step := range []struct {
		script                       string
		targetSeconds, windowSeconds float64
	}{
		{"", 4, 30},
		{strings.Repeat(".", 43) + "K", 22, 52},
		{strings.Repeat("...K", 7), 22, 66},
		{strings.Repeat("...K", 140), 22, 66},
		{strings.Repeat("...K", 3), 4, 30},
	} {
		segments, target := parsePlaylist(t, buildPlaylist(t, NewService(log.apply(step.script)), Live))
		require.Equal(t, step.targetSeconds, target.Seconds())
		require.Equal(t, step.windowSeconds, sumDurations(segments).Seconds())
	}
}

func TestPlaylistOfAnOffsetRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := NewService(new(memoryLog).apply("D.K.|K.ED.K.|K.K."))
		for _, test := range []struct {
			start, end protocol.Offset
			expected   string
		}{
			{0, 6, "SEQUENCE:0 SEQUENCE:0 0-2 2-4 4-6 ENDLIST"},
			{1, 9, "SEQUENCE:1 SEQUENCE:0 2-4 4-6 6-8 ENDLIST"},
			{6, 0, "SEQUENCE:3 SEQUENCE:1 6-8 8-10 10-12"},
			{8, 14, "SEQUENCE:4 SEQUENCE:1 8-10 10-12"},
		} {
			text, err := requestPlaylist(t, service, Selection{Kind: Replay, Start: test.start * packetBytes, End: test.end * packetBytes}, packetBytes)
			require.NoError(t, err)
			require.Equal(t, test.expected, strings.Join(regexp.MustCompile(`SEQUENCE:\d+|\d+-\d+|ENDLIST`).FindAllString(text, -1), " "))
		}
	})
}

func TestReplayOfManyReconnectsIsScannedAndEncodedOnce(t *testing.T) {
	const reconnectCount = 5100
	log := new(memoryLog).apply(strings.Repeat("D.K.|", reconnectCount))
	service, urlCount, key := NewService(log), 0, "old"
	requestText := func() string {
		playlist, err := service.BuildPlaylist(t.Context(), Selection{Stream: "news", Kind: Replay}, func(segment Segment, _ time.Time) string {
			urlCount++
			return fmt.Sprint(segment.Start, key)
		})
		require.NoError(t, err)
		parts, _ := playlist.Encode(0)
		return string(slices.Concat(parts...))
	}
	first := requestText()
	require.Equal(t, reconnectCount-1, strings.Count(first, "#EXT-X-DISCONTINUITY\n"))
	log.apply("K.").requestCount.Store(0)
	urlCount = 0
	require.True(t, strings.HasPrefix(requestText(), first))
	require.EqualValues(t, 1, log.requestCount.Load())
	require.Less(t, urlCount, 2*pageSegmentCount)
	key = "new"
	require.NotContains(t, requestText(), "old")
}

func TestRepliesWithOneSelectionShareOneReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, news, sport := NewService(new(memoryLog)), Selection{Stream: "news", Kind: Replay}, Selection{Stream: "sport", Kind: Replay}
		var releases []func()
		for range 3 {
			release, err := service.ReserveText(news, maxTextBytes)
			require.NoError(t, err)
			releases = append(releases, release)
		}
		for _, release := range releases {
			_, err := service.ReserveText(sport, 1)
			require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err))
			release()
		}
		_, err := service.ReserveText(sport, 1)
		require.NoError(t, err)
	})
}
